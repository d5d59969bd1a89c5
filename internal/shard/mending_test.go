package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/shard"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

func (r *rig) description(subject string) *tesselv1.Description {
	return r.Query(st.Describe(subject)).GetDescription()
}

func discarding(to string, through uint64) *pb.Command {
	request := &tesselv1.DiscardMessagesRequest{Subject: job, To: to, Through: through, By: "kim", Reason: "a typo"}
	return &pb.Command{Command: &pb.Command_DiscardMessages{DiscardMessages: &pb.DiscardMessages{Request: request}}}
}

func TestADiscardTakesOnlyTheMessagesThatWereSeenAndIsSafeToRepeat(t *testing.T) {
	const typo = "nroth/job/1"
	r := newRig(t)
	r.ok(r.begin(job, runA))
	for range 3 {
		r.ok(r.step(job, &entry{Messages: []*tesselv1.Message{{To: typo, Command: "a"}, {To: other, Command: "b"}, {To: typo, Command: "c"}}}))
	}
	first := r.ok(discarding(typo, 3)).Discarded.Discarded
	require.Equal(t, []any{uint32(4), uint64(2), uint64(3), false}, []any{first.Count, first.FirstPosition, first.LastPosition, first.MayHaveArrived})
	require.Equal(t, first.String(), r.idle(discarding(typo, 3)).Discarded.Discarded.String())
	r.refused(refusal.NotFound, discarding(typo, 2))
	d := r.description(job)
	require.Equal(t, []any{uint32(5), "kim", "kim"}, []any{d.UndeliveredCount, d.DiscardedMessages[0].By, d.Inbox[0].GetDiscarded().By})
	forged := first.CloneVT()
	forged.By = "lee"
	r.refused(refusal.Invalid, r.step(job, &entry{Discarded: first}))
	r.refused(refusal.Invalid, r.step(job, &entry{Discarded: forged, Takes: d.Inbox[0].Sequence}))

	r.ok(r.lastStep())
	require.True(t, r.ok(discarding(typo, 5)).Discarded.Retired)
	require.True(t, r.ok(discarding(other, 5)).Discarded.Discarded.MayHaveArrived)
	require.Empty(t, r.fronts())
	require.Len(t, r.description(job).DiscardedMessages, 3)
}

func lateRule(drops bool) *pb.Command {
	return &pb.Command{Command: &pb.Command_LateMessageRule{LateMessageRule: &pb.LateMessageRule{Kind: "job", Drops: drops}}}
}

func TestLateMessagesAreDroppedOnceEachOrElseParkedUntilSomeoneDiscardsThem(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	r.ok(lateRule(true))
	r.mail(other, "taken", "behind the last step")
	r.ok(r.lastStep())
	delivery := r.mail(other, "late", "later")
	r.idle(delivery)
	require.Empty(t, r.stranded())
	require.EqualValues(t, 3, r.description(job).DroppedMessages)

	r.ok(lateRule(false))
	r.idle(delivery)
	r.mail(other, "kept")
	require.Equal(t, []string{"kept"}, r.stranded())
	r.ok(&pb.Command{Command: &pb.Command_Unpark{Unpark: &pb.Unpark{Subject: job, Id: r.parked()[0].Id, Discard: refusal.New(refusal.Discarded, "by kim: late")}}})
	gone := r.description(job).DiscardedParked
	require.Equal(t, []string{"kept", other, "by kim: late"}, []string{gone[0].Command, gone[0].Item.GetMessage().From, gone[0].Failure.Reason})
}

func TestTheLatestRefusalsShowOnTheirSenderInAnyOrder(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	for range limits.RefusedMessages + 2 {
		r.mail(other, "haul")
		r.ok(r.step(job, &entry{Takes: r.inbox(job)[0].Sequence, Request: &tesselv1.Handled{Command: "haul", Refusal: refusal.New("busy", "not now")}}))
		require.EqualValues(t, 1, r.last.RefusedMessages)
	}
	untold, err := shard.Untold(r.tables, nil)
	require.NoError(t, err)
	tell := func(told bool, some []*tesselv1.RefusedMessage) *pb.Command {
		return &pb.Command{Command: &pb.Command_Refusals{Refusals: &pb.Refusals{Messages: some, Told: told}}}
	}
	r.ok(tell(false, untold[5:]))
	r.ok(tell(false, untold))
	r.idle(tell(false, untold[:5]))
	shown := r.description(other).RefusedMessages
	require.Len(t, shown, limits.RefusedMessages)
	require.Equal(t, []any{uint64(3), job, "busy"}, []any{shown[0].FromPosition, shown[0].To, shown[0].Refusal.Code})
	require.Zero(t, r.description(other).InboxCount)
	r.ok(tell(true, untold))
	untold, _ = shard.Untold(r.tables, nil)
	require.Empty(t, untold)
}

func neverStarted(id string) *pb.Command {
	ruling := st.Rule(job, id, cancelled)
	ruling.GetPost().Item.GetRuling().Settlement.NotStarted = true
	return ruling
}

func TestNobodyFindsThatAnActionNeverStartedWhileItsHostMayStartIt(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	id := r.start()
	r.ok(st.Fence(runA, false))
	require.Contains(t, r.refused(refusal.WrongState, neverStarted(id)).Refusal.Reason, "may yet start")
	r.clock += 2 * barrierMS
	r.ok(neverStarted(id))
	r.idle(neverStarted(id))
	r.refused(refusal.WrongState, st.Rule(job, id, cancelled))
}

func TestARulingThatAnActionNeverStartedIsNotAppliedOnceItHas(t *testing.T) {
	ruling := neverStarted("c").GetPost().Item.GetRuling()
	ruling.ReleasedAt = 2
	doubted := func() *tesselv1.Commitment {
		return &tesselv1.Commitment{Id: "c", State: inDoubt, Doubt: "lost", OpenedAt: 2, Release: &tesselv1.Release{Position: 2}, Promise: new(tesselv1.Promise)}
	}
	require.True(t, commitment.OnRuling(doubted(), ruling).GetSettle().NotStarted)
	accepted, repeated := doubted(), doubted()
	accepted.Acceptance, repeated.Release.Position = new(tesselv1.Acceptance), 4
	require.Nil(t, commitment.OnRuling(accepted, ruling))
	require.Nil(t, commitment.OnRuling(repeated, ruling))
}
