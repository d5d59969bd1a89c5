package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/shard"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

var commandAgeMS = uint64(limits.CommandAge.Milliseconds())

func beginDecision(previous uint64) *pb.Command {
	return &pb.Command{Command: &pb.Command_BeginDecision{BeginDecision: &tesselv1.BeginDecisionRequest{Subject: job, Previous: previous}}}
}

func (r *rig) token() uint64 { return r.ok(beginDecision(0)).Token.Token }

// ordered is an operator's takeover of job, under a new token.
func (r *rig) ordered(t *pb.Takeover) *pb.Command {
	t.Subject, t.Token = job, r.token()
	return st.Takeover(t)
}

func moveUnder(token uint64, to string) *pb.Command {
	move := st.Post(job, &tesselv1.InboxItem{Item: &tesselv1.InboxItem_Move{Move: &tesselv1.MoveWish{Epoch: 1, HandOver: &tesselv1.HandOver{To: to}}}})
	move.GetPost().Token = token
	return move
}

func validFrom(ms uint64, post *pb.Command) *pb.Command {
	post.GetPost().Validity = pb.ValidFrom(0, ms)
	return post
}

func TestAPostLandsOnlyWithinItsValidity(t *testing.T) {
	for name, post := range map[string]func() *pb.Command{
		"request": func() *pb.Command { return st.Queue(job, &tesselv1.RequestID{Name: "r"}, nil) },
		"ruling":  func() *pb.Command { return st.Rule(job, "c", fulfilled) },
		"cancel":  func() *pb.Command { return st.Wish(job, "c") },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.ok(r.begin(job, runA, plain("c"), st.Release("c"), st.Doubt("c")))
			r.clock = 100 + commandAgeMS + 1
			r.refused(refusal.Unavailable, validFrom(100, post()))

			// The clock may have stood still between two leaders, for any time.
			next := st.Batch(r.clock, r.wall, validFrom(r.clock, post()))
			next.Term = 1
			require.EqualValues(t, refusal.Unavailable, r.apply(next)[0].GetRefusal().GetCode())
			require.Empty(t, r.inbox(job))

			asked := r.clock
			r.clock += commandAgeMS
			r.ok(validFrom(asked, post()))
			require.Len(t, r.inbox(job), 1)
			if request := r.inbox(job)[0].GetRequest(); request != nil {
				require.Equal(t, asked, request.QueuedMs, "its time on the way counts")
			}
		})
	}
}

func TestADecisionNeedsTheLatestTokenInTime(t *testing.T) {
	r := newRig(t)
	r.refused(refusal.NotFound, beginDecision(0))
	r.ok(r.begin(job, runA))
	fenced, lapsed := r.token(), r.token()
	r.refused(refusal.Unavailable, moveUnder(fenced, "a"))
	r.refused(refusal.Unavailable, st.Takeover(&pb.Takeover{Subject: job, Epoch: 1, Token: fenced}))
	r.refused(refusal.Unavailable, moveUnder(lapsed+1, "a"))
	r.clock += commandAgeMS + 1
	r.refused(refusal.Unavailable, moveUnder(lapsed, "a"))

	next := r.ok(beginDecision(lapsed)).Token
	require.False(t, next.PreviousUsed)
	r.ok(moveUnder(next.Token, "a"))
	for range 63 {
		r.token()
	}
	require.True(t, r.idle(beginDecision(next.Token)).Token.PreviousUsed)
	r.idle(moveUnder(next.Token, "a"))
	r.token()
	r.refused(refusal.Unknown, beginDecision(next.Token))
	r.refused(refusal.Unknown, moveUnder(next.Token, "a"))
}

func TestARepeatedTakeoverEndsNoLaterEpoch(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	first := r.ordered(&pb.Takeover{Epoch: 1, Current: true, Unnamed: 7})
	r.ok(first)
	r.ok(r.begin(job, runB))

	// The server looks the epoch up again for a repeat.
	first.GetTakeover().Epoch = 2
	r.idle(first)
	r.refused(refusal.WrongState, r.ordered(&pb.Takeover{Epoch: 2, Current: true, Unnamed: 7}))
	r.ok(r.ordered(&pb.Takeover{Epoch: 1}))
	require.EqualValues(t, runB, r.image(job).Authority.Holder.GetId())

	r.clock += uint64(limits.RequestMemory.Milliseconds())
	r.ok(r.ordered(&pb.Takeover{Epoch: 2, Current: true, Unnamed: 7}))
	require.Nil(t, r.image(job).Authority.Holder)
}

func TestTheLatestDecisionSaysWhereASubjectGoes(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	r.ok(moveUnder(r.token(), "elsewhere"))
	for _, to := range []string{"a", "b", "a"} {
		r.ok(r.ordered(&pb.Takeover{Epoch: 1, To: to}))
		require.Equal(t, to, r.image(job).Authority.PinnedTo)
	}
	require.Empty(t, r.inbox(job), "the earlier move is called off")
}

func TestTheWordThatATractorHasStoppedEndsItsWaitOrIsRefused(t *testing.T) {
	takenOver := func(t *testing.T) *rig {
		r := newRig(t)
		r.ok(r.begin(job, firstBoot, plain("c"), st.Release("c")))
		r.ok(r.ordered(&pb.Takeover{Epoch: 1}))
		require.NotZero(t, r.ok(r.begin(job, runA)).QuietMs)
		return r
	}
	for name, epoch := range map[string]uint64{"for the tractor's epoch": 1, "for the server's": 2} {
		t.Run(name, func(t *testing.T) {
			r := takenOver(t)
			r.ok(r.ordered(&pb.Takeover{Epoch: epoch, Stopped: true}))
			require.Zero(t, r.image(job).QuietMs)
		})
	}
	t.Run("the tractor begins its next epoch first", func(t *testing.T) {
		r := newRig(t)
		r.ok(r.begin(job, firstBoot))
		r.ok(r.begin(job, secondBoot, plain("c"), st.Release("c")))
		r.refused(refusal.Moving, r.ordered(&pb.Takeover{Epoch: 1, Current: true, Stopped: true}))
		r.refused(refusal.WrongState, r.ordered(&pb.Takeover{Epoch: 1, Stopped: true}))

		r.ok(r.ordered(&pb.Takeover{Epoch: 2}))
		r.ok(r.begin(job, runA))
		r.refused(refusal.WrongState, r.ordered(&pb.Takeover{Epoch: 1, Stopped: true}))
		require.NotZero(t, r.image(job).QuietMs)
	})
}

func TestASecondRulingHearsOfTheFirst(t *testing.T) {
	by := func(name string) *pb.Command {
		ruling := st.Rule(job, "c", fulfilled)
		ruling.GetPost().Item.GetRuling().Settlement.By = name
		return ruling
	}
	r := newRig(t)
	r.ok(r.begin(job, runA, plain("c"), st.Release("c"), st.Doubt("c")))
	r.ok(by("someone"))
	listed := r.Query(st.Commitments(new(tesselv1.ListCommitmentsRequest))).GetCommitments().Commitments[0]
	for _, c := range []*tesselv1.Commitment{r.commitment("c"), listed, r.Query(st.Describe(job)).GetDescription().Owes[0]} {
		require.Equal(t, "someone", c.PendingRuling.GetBy())
	}
	check := func() {
		r.idle(by("someone"))
		require.Equal(t, "someone has ruled commitment c FULFILLED already: because", r.refused(refusal.WrongState, by("another")).Refusal.Reason)
		old := st.Batch(r.clock, r.wall, by("another"))
		old.Format = shard.FirstFormat
		require.Equal(t, pb.Verdict_ACCEPTED, r.apply(old)[0].Verdict, "the first release's verdict stands")
	}
	check()
	r.ok(r.take(job, st.Settle("c", fulfilled, byRuling)))
	require.Nil(t, r.commitment("c").PendingRuling)
	check()
}

func TestALookupGivesNoOtherSubjectsReceipt(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	r.ok(r.step(job, &entry{Request: &tesselv1.Handled{Id: &tesselv1.RequestID{Name: "lane", Sequence: 5}, Command: "do"}}))
	lookUp := func(subject string) *tesselv1.Receipt {
		ask := &tesselv1.GetOutcomeRequest{Subject: subject, RequestId: "lane", Sequence: 5}
		return r.Query(&pb.Query{Query: &pb.Query_Outcome{Outcome: ask}}).GetOutcome().GetReceipt()
	}
	require.EqualValues(t, 2, lookUp(job).GetPosition())
	require.Nil(t, lookUp(other))
}

// An outbox item has no validity, because its receiver never forgets what it took.
func TestParcelsThatAreSentAgainAYearLaterChangeNothing(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA, keyed("c", "k")))
	r.ok(r.step(job, &entry{Messages: []*tesselv1.Message{{To: other, Command: "do"}}}))
	fronts := r.fronts()
	require.Len(t, fronts, 2)
	r.carry()
	r.ok(r.take(job, st.Settle("c", cancelled, unstarted)))
	r.carry()
	r.ok(r.begin(other, runA))
	r.ok(r.take(other))

	r.clock += 365 * uint64(limits.RequestMemory.Milliseconds())
	for _, front := range fronts {
		r.idle(st.Deliver(front))
	}
}
