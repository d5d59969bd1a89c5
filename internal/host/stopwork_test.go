package host_test

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/host"
	"github.com/tessel-freight/tessel/internal/host/kinds"
)

// brakes is a crane that accepts its calls, and takes stops.
type brakes struct {
	*crane
	// deaf holds the stops for the destination "deaf".
	deaf   valve
	answer atomic.Pointer[func() kind.Result]

	stopsMu sync.Mutex
	tokens  []string
}

func (s *site) brakes() *brakes {
	b := &brakes{crane: s.crane}
	s.crane.ends(kind.Accepted)
	b.answers(kind.Done)
	return b
}

func (b *brakes) answers(e kind.Ending) {
	b.answer.Store(new(func() kind.Result { return kind.Result{Ending: e, Reason: "the brakes say so"} }))
}

func (b *brakes) fit(config *host.Config) {
	long(config)
	config.Kinds[0].Performers["lift"] = b
}

func (*brakes) CanStop() bool { return true }

func (b *brakes) Stop(ctx context.Context, c *tesselv1.Commitment) kind.Result {
	b.stopsMu.Lock()
	b.tokens = append(b.tokens, commitment.TokenOf(c))
	b.stopsMu.Unlock()
	if c.Promise.Destination == "deaf" && !b.deaf.pass(ctx) {
		return kind.Result{}
	}
	return (*b.answer.Load())()
}

func (b *brakes) stops() []string {
	b.stopsMu.Lock()
	defer b.stopsMu.Unlock()
	return slices.Clone(b.tokens)
}

// accepted opens a commitment of box, and waits for the end of its call.
func (n *node) accepted(promise *tesselv1.Promise) string {
	promise.Action = "lift"
	id := n.save(box, script{Opens: []*tesselv1.Promise{promise}}).Commitments[0]
	pass(time.Millisecond)
	return id
}

func (n *node) callOff(ids ...string) {
	n.save(box, script{Cancels: ids})
	pass(time.Millisecond)
}

func (s *site) reportOn(id, token string, state tesselv1.CommitmentState) {
	_, _, parsed, err := commitment.ParseToken(token)
	require.NoError(s.t, err)
	s.post(&tesselv1.InboxItem{Item: &tesselv1.InboxItem_Report{Report: commitment.FromOutside(id, &tesselv1.OutsideReport{Token: parsed, State: state})}})
	pass(time.Millisecond)
}

func TestAStopNamesItsReleaseIsSentOnceAndSettlesNothing(t *testing.T) {
	for ending, want := range map[kind.Ending]tesselv1.Stop_Answer{kind.Done: tesselv1.Stop_HEARD, kind.Accepted: tesselv1.Stop_HEARD, kind.Failed: tesselv1.Stop_REFUSED} {
		t.Run(fmt.Sprint(ending), func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				b := s.brakes()
				b.answers(ending)
				a := s.start("a", b.fit)
				id, _ := a.accepted(new(tesselv1.Promise)), a.accepted(new(tesselv1.Promise))
				token := commitment.TokenOf(s.commitment(box, id))
				a.callOff(id)
				require.Equal(t, []string{token}, b.stops())

				s.reportOn(id, token, tesselv1.CommitmentState_OPEN)
				s.start("b", b.fit)
				s.fence(a, false)
				pass(time.Minute)
				c := s.commitment(box, id)
				require.Equal(t, []any{tesselv1.CommitmentState_OPEN, want, 1}, []any{c.State, c.Stop.GetAnswer(), len(b.stops())})
				s.reportOn(id, token, tesselv1.CommitmentState_FULFILLED)
				require.Equal(t, []string{"FULFILLED"}, s.notes(box))
			})
		})
	}
}

func TestAStopRepeatsThroughAFailoverUntilItsCommitmentIsSettled(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		b := s.brakes()
		b.answers(kind.NotSent)
		a := s.start("a", b.fit)
		id := a.accepted(new(tesselv1.Promise))
		a.callOff(id)
		pass(10 * time.Minute)
		require.GreaterOrEqual(t, len(b.stops()), 120)
		require.Less(t, len(s.journal(box)), 12, "few failures are worth a step")
		require.Equal(t, "the brakes say so", s.commitment(box, id).Stop.GetReason())
		s.reportOn(id, b.stops()[0], tesselv1.CommitmentState_OPEN)
		require.Len(t, a.Breakers(), 1)
		require.Equal(t, "its stop is unanswered: the brakes say so", a.Breakers()[0].Reason)

		a.Close()
		before := len(b.stops())
		next := s.start("b", b.fit)
		s.fence(a, false)
		pass(time.Second)
		require.Greater(t, len(b.stops()), before)
		pass(time.Minute)

		s.reportOn(id, b.stops()[0], tesselv1.CommitmentState_CANCELLED)
		before = len(b.stops())
		pass(time.Minute)
		require.Len(t, b.stops(), before)
		require.Empty(t, next.Breakers())
	})
}

func TestAStopThatPanicsHangsOrEndsItsGoroutineIsSentAgain(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		b := s.brakes()
		b.deaf.shut()
		a := s.start("a", b.fit)
		id := a.accepted(&tesselv1.Promise{Destination: "deaf"})
		a.callOff(id)
		pass(11 * time.Second)
		require.Len(t, b.stops(), 2)
		for _, fail := range []func() kind.Result{func() kind.Result { panic("as scripted") }, func() kind.Result { runtime.Goexit(); return kind.Result{} }} {
			b.answer.Store(&fail)
			b.deaf.open()
			pass(10 * time.Second)
			require.False(t, commitment.Answered(s.commitment(box, id).Stop))
		}
		b.answers(kind.Done)
		pass(6 * time.Second)
		require.True(t, commitment.Answered(s.commitment(box, id).Stop))
	})
}

func TestNoStopGoesBeforeItsCancelIsSaved(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		b := s.brakes()
		a := s.start("a", b.fit)
		id := a.accepted(new(tesselv1.Promise))
		a.commands.shut()
		lost := a.begin(script{Cancels: []string{id}}.to(box))
		pass(time.Second)
		s.start("b", b.fit)
		s.fence(a, false)
		a.commands.open()
		require.NotEqual(t, tesselv1.Status_SAVED, lost.wait(t).Status)
		pass(time.Minute)
		require.Empty(t, b.stops())
	})
}

func TestAStopWhoseAnswerWasInARefusedStepIsRecordedWithNoRepeat(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		b := s.brakes()
		b.deaf.shut()
		a := s.start("a", b.fit)
		id := a.accepted(&tesselv1.Promise{Destination: "deaf"})
		a.callOff(id)
		var refused atomic.Bool
		a.setRefuse(func(c *pb.Command) *pb.Result {
			if c.GetStep() == nil || refused.Swap(true) {
				return nil
			}
			return &pb.Result{Verdict: pb.Verdict_REFUSED, Refusal: refusal.New(refusal.Unavailable, "not now")}
		})
		b.deaf.open()
		pass(time.Minute)
		require.Equal(t, []any{true, true, 1}, []any{refused.Load(), commitment.Answered(s.commitment(box, id).Stop), len(b.stops())})
	})
}

func TestACancelDuringTheCallStopsTheWorkOnceItIsAccepted(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		b := s.brakes()
		b.busy.shut()
		a := s.start("a", b.fit)
		id := a.accepted(new(tesselv1.Promise))
		s.post(&tesselv1.InboxItem{Item: &tesselv1.InboxItem_Cancel{Cancel: &tesselv1.CancelWish{Commitment: id}}})
		pass(time.Minute)
		require.Empty(t, b.stops())
		b.busy.open()
		pass(time.Millisecond)
		require.Len(t, b.stops(), 1)
	})
}

func TestAStopInADoubtWaitsForNoLeaseAndIsSentAgainIfTheCallWasBehindIt(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		b := s.brakes()
		b.busy.shut()
		a := s.start("a", b.fit)
		id := a.accepted(new(tesselv1.Promise))
		next := s.start("b", b.fit)
		s.fence(a, false)
		pass(time.Millisecond)
		next.callOff(id)
		require.Len(t, b.stops(), 1)
		require.True(t, s.commitment(box, id).Stop.GetInDoubt())
		pass(time.Minute)
		b.busy.open()
		pass(10 * time.Second)
		c := s.commitment(box, id)
		require.Equal(t, []any{tesselv1.CommitmentState_OPEN, false, 2}, []any{c.State, c.Stop.GetInDoubt(), len(b.stops())})
	})
}

func TestAStopWaitsForNoCallsAndForNoOtherDestinationsStops(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		b := s.brakes()
		b.deaf.shut()
		a := s.start("a", b.fit, func(c *host.Config) { c.Kinds[0].Limits = map[string]kind.Limits{"lift": {MaxCalls: 1}} })
		var unheard []string
		for range kinds.StopsAtOnce + 1 {
			unheard = append(unheard, a.accepted(&tesselv1.Promise{Destination: "deaf"}))
		}
		id := a.accepted(&tesselv1.Promise{Destination: "crane-14"})
		b.busy.shut()
		a.accepted(&tesselv1.Promise{Destination: "crane-14"})
		a.callOff(unheard...)
		require.Len(t, b.stops(), kinds.StopsAtOnce)
		a.callOff(id)
		require.True(t, commitment.Answered(s.commitment(box, id).Stop))
	})
}

func TestWorkThatOnlyMissedItsLatestStartIsStoppedOnlyByACancel(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		b := s.brakes()
		b.ends(kind.Unknown)
		a := s.start("a", b.fit, func(c *host.Config) {
			c.Kinds[0].Repeats = map[string]tesselv1.Repeat{"lift": tesselv1.Repeat_DEDUPLICATED}
		})
		id := a.accepted(&tesselv1.Promise{Repeat: tesselv1.Repeat_DEDUPLICATED, LatestStart: timer("", time.Second, script{}).Due})
		pass(time.Minute)
		s.reportOn(id, commitment.TokenOf(s.commitment(box, id)), tesselv1.CommitmentState_OPEN)
		require.Equal(t, tesselv1.Term_LATEST_START, s.commitment(box, id).Unmet)
		require.Empty(t, b.stops())
		s.post(&tesselv1.InboxItem{Item: &tesselv1.InboxItem_Cancel{Cancel: &tesselv1.CancelWish{Commitment: id}}})
		pass(time.Millisecond)
		require.Len(t, b.stops(), 1)
	})
}

func TestAStopGoesToNoOtherSystem(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		b := s.brakes()
		a := s.start("a", b.fit)
		id := a.accepted(new(tesselv1.Promise))
		next := s.start("b", b.fit, func(c *host.Config) { c.Kinds[0].Systems["lift"] = kind.System{Name: "others"} })
		s.fence(a, false)
		pass(time.Millisecond)
		next.callOff(id)
		pass(time.Minute)
		require.Empty(t, b.stops())
		require.Contains(t, s.commitment(box, id).Stop.GetReason(), `the call went to the system "cranes"`)
	})
}

func TestAStopIsWrittenDownOnlyOnceTheUpgradeIsFinished(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		var format atomic.Uint32
		format.Store(commitment.RecordsStops - 1)
		b := s.brakes()
		b.answers(kind.Unknown)
		a := s.start("a", b.fit, func(c *host.Config) { c.Format = format.Load })
		id := a.accepted(new(tesselv1.Promise))
		a.callOff(id)
		pass(time.Minute)
		b.answers(kind.Done)
		pass(time.Minute)
		sent := len(b.stops())
		pass(20 * time.Minute)
		require.Nil(t, s.commitment(box, id).Stop)
		format.Store(commitment.RecordsStops)
		pass(2 * time.Minute)
		require.True(t, commitment.Answered(s.commitment(box, id).Stop))
		require.Len(t, b.stops(), sent)
	})
}

func TestAStopOutlastsItsSubjectsStayInMemory(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		b := s.brakes()
		b.answers(kind.Unknown)
		a := s.start("a", b.fit, func(c *host.Config) { c.Memory.Bytes = 1 })
		id := a.accepted(new(tesselv1.Promise))
		a.callOff(id)
		pass(time.Minute)
		b.answers(kind.Done)
		pass(time.Minute)
		require.True(t, commitment.Answered(s.commitment(box, id).Stop))
	})
}

func TestAStopThatKeepsKillingItsHostIsSentAtGrowingGaps(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		b, entered, died := s.brakes(), make(chan struct{}), make(chan struct{})
		b.answer.Store(new(func() kind.Result { entered <- struct{}{}; <-died; return kind.Result{} }))
		n, deaths := s.start("doomed", b.fit), 0
		id := n.accepted(new(tesselv1.Promise))
		n.callOff(id)
		for end, over := time.After(40*time.Minute), false; !over; {
			select {
			case <-entered:
				deaths++
				require.Less(t, deaths, 20, "it is still killed")
				s.crash(n)
				died <- struct{}{}
				n = s.start("doomed", b.fit)
			case <-end:
				over = true
			}
		}
		require.Equal(t, 1+limits.Trials+2, deaths)
		n.save(box, script{Note: "the subject goes on"})
		s.crash(n)
		b.answers(kind.Done)
		s.start("mended", b.fit, func(c *host.Config) { c.Build = "mended" })
		pass(time.Minute)
		require.True(t, commitment.Answered(s.commitment(box, id).Stop))
	})
}

func TestAStopGoesOnBesideParkedAndHungHandlers(t *testing.T) {
	for name, trouble := range map[string]script{"parked": {Panic: true}, "hung": {Sleep: 5 * time.Minute}} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				b := s.brakes()
				a := s.start("a", b.fit)
				id := a.accepted(new(tesselv1.Promise))
				s.post(queued("q", trouble, time.Hour))
				s.post(&tesselv1.InboxItem{Item: &tesselv1.InboxItem_Cancel{Cancel: &tesselv1.CancelWish{Commitment: id}}})
				pass(2 * time.Minute)
				require.Len(t, b.stops(), 1)
				require.NotEmpty(t, s.describe(box).Parked)
				pass(time.Hour) // The handlers that were given up must end.
			})
		})
	}
}

func TestASubjectRetiresWhileItsStopIsUnderWay(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		b := s.brakes()
		b.deaf.shut()
		a := s.start("a", b.fit)
		id := a.accepted(&tesselv1.Promise{Destination: "deaf", Data: script{Retire: true}.data()})
		a.callOff(id)
		s.reportOn(id, b.stops()[0], tesselv1.CommitmentState_CANCELLED)
		pass(time.Minute)
		require.NotNil(t, s.describe(box).Retired)
		require.Len(t, b.stops(), 1)
	})
}

func TestACancelStopsWorkThoughItsSubjectsInboxIsFull(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		b := s.brakes()
		a := s.start("a", b.fit)
		id := a.accepted(new(tesselv1.Promise))
		a.queries.shut()
		var refused *tesselv1.Refusal
		for i := 0; refused == nil; i++ {
			item := queued(fmt.Sprint("q", i), script{Bulk: strings.Repeat("x", 500_000)}, time.Hour)
			refused = s.apply(&pb.Command{Command: &pb.Command_Post{Post: &pb.Post{Subject: box, Item: item}}})[0].Refusal
		}
		require.True(t, refusal.Is(refused, refusal.InboxFull), refused)
		s.post(&tesselv1.InboxItem{Item: &tesselv1.InboxItem_Cancel{Cancel: &tesselv1.CancelWish{Commitment: id}}})
		a.queries.open()
		pass(time.Second)
		require.Len(t, b.stops(), 1)
	})
}
