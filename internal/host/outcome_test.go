package host_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/host"
)

func TestADeadlineIsFlaggedThoughTheOutcomeOvertakesItsNotice(t *testing.T) {
	for takes, want := range map[time.Duration][]string{time.Second: {"FULFILLED"}, 4 * time.Second: {"overdue", "FULFILLED"}} {
		t.Run(takes.String(), func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				a := s.start("a")
				s.crane.busy.shut()
				time.AfterFunc(takes, s.crane.busy.open)
				due := timestamppb.New(time.Now().Add(2 * time.Second))
				id := a.save(box, script{Opens: []*tesselv1.Promise{{Action: "lift", Deadline: due}}}).Commitments[0]
				pass(1500 * time.Millisecond)
				a.save(box, script{Sleep: 5 * time.Second})
				pass(time.Minute)
				require.Equal(t, want, s.notes(box))
				require.Equal(t, len(want) == 2, s.commitment(box, id).Overdue)
			})
		})
	}
}

func TestAYieldReportsTheOutcomesThatWaitBehindHandlers(t *testing.T) {
	for name, c := range map[string]struct {
		calls int
		takes time.Duration
	}{"one slow": {1, 20 * time.Second}, "many quick": {100, 100 * time.Millisecond}} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				a := s.start("a")
				s.crane.busy.shut()
				var owes script
				for range c.calls {
					owes.Opens = append(owes.Opens, &tesselv1.Promise{Action: "lift", Data: script{Sleep: c.takes}.data()})
				}
				a.save(box, owes)
				pass(time.Millisecond)
				s.chosen.Store(nil)
				s.crane.busy.open()
				pass(150 * time.Millisecond)
				_, err := a.Yield(t.Context(), 0)
				require.NoError(t, err)
				pass(2 * time.Second)
				require.Zero(t, a.Stats().Releases, "the run is fenced 5 s after its last call")
				pass(c.takes)
			})
		})
	}
}

// limiter is a target that gives scripted results, each after a time, and then succeeds.
type limiter struct {
	mu      sync.Mutex
	results []kind.Result
	takes   []time.Duration
	calls   int
}

func (l *limiter) option(cfg *host.Config) { cfg.Kinds[0].Performers["lift"] = l }

func (l *limiter) Do(context.Context, *tesselv1.Commitment) kind.Result {
	l.mu.Lock()
	call := l.calls
	l.calls++
	l.mu.Unlock()
	if call >= len(l.results) {
		return kind.Result{Ending: kind.Done}
	}
	time.Sleep(l.takes[call])
	return l.results[call]
}

func (*limiter) Check(context.Context, *tesselv1.Commitment) kind.Result { return kind.Result{} }

func (l *limiter) called() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.calls
}

func tryLater(wait time.Duration) kind.Result {
	return kind.Result{Ending: kind.NotSent, RetryAfter: wait}
}

func TestTheWaitThatALateCallAsksForHoldsForItsWholeAction(t *testing.T) {
	// The breaker is open when the second call ends, or has closed again.
	for _, late := range []time.Duration{500 * time.Millisecond, 5 * time.Second} {
		t.Run(late.String(), func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				target := &limiter{results: []kind.Result{tryLater(time.Second), tryLater(30 * time.Second)}, takes: []time.Duration{time.Millisecond, late}}
				a := s.start("a", target.option)
				a.save(box, script{Opens: append(lift.Opens, lift.Opens...)})
				pass(late + time.Millisecond)
				before := target.called()
				a.save(other, lift)
				pass(29 * time.Second)
				require.Equal(t, before, target.called())
				require.Len(t, a.Breakers(), 1)
				pass(2 * time.Second)
				require.Zero(t, s.describe(box).OwesCount+s.describe(other).OwesCount)
				require.Empty(t, a.Breakers())
			})
		})
	}
}

func TestTheWaitThatATargetAsksForOutlastsAMove(t *testing.T) {
	for name, c := range map[string]struct {
		result kind.Result
		takes  time.Duration
	}{
		"before the move": {tryLater(2 * time.Minute), 0},
		"after the move":  {tryLater(2 * time.Minute), 2 * time.Second},
		"before a repeat": {kind.Result{RetryAfter: 2 * time.Minute}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				target, repeats := &limiter{results: []kind.Result{c.result}, takes: []time.Duration{c.takes}}, declaring(tesselv1.Repeat_DEDUPLICATED)
				a := s.start("a", repeats, target.option)
				id := a.oweWith(tesselv1.Repeat_DEDUPLICATED)
				pass(time.Second)
				s.start("b", repeats, target.option)
				require.NoError(t, a.HandOver(t.Context(), box, "", "a deploy"))
				pass(118 * time.Second)
				require.Equal(t, 1, target.called())
				pass(5 * time.Second)
				require.Equal(t, fulfilled, s.commitment(box, id).State)
			})
		})
	}
}

func TestTheWaitThatARepeatIsAskedForOutlastsAMoveDuringIt(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		target := &limiter{results: []kind.Result{{}, tryLater(2 * time.Minute)}, takes: []time.Duration{0, 2 * time.Second}}
		repeats := declaring(tesselv1.Repeat_DEDUPLICATED)
		a := s.start("a", repeats, target.option)
		id := a.oweWith(tesselv1.Repeat_DEDUPLICATED)
		for range 600 {
			if pass(100 * time.Millisecond); target.called() > 1 {
				break
			}
		}
		require.Equal(t, 2, target.called())
		s.start("b", repeats, target.option)
		require.NoError(t, a.HandOver(t.Context(), box, "", "a deploy"))
		pass(118 * time.Second)
		require.Equal(t, 2, target.called())
		pass(10 * time.Second)
		require.Equal(t, fulfilled, s.commitment(box, id).State)
	})
}

func TestACancelThatIsSavedBeforeTheReleaseIsNotOvertaken(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a", func(cfg *host.Config) { cfg.Kinds[0].Performers = nil })
		id := a.owe()
		s.chosen.Store(nil)
		require.NoError(t, a.HandOver(t.Context(), box, "", "a deploy"))
		for i := range 20 { // Several pages.
			s.post(queued(fmt.Sprint(i), script{Cancels: []string{strings.Repeat("x", 250<<10)}}, time.Hour))
		}
		s.post(&tesselv1.InboxItem{Item: &tesselv1.InboxItem_Cancel{Cancel: &tesselv1.CancelWish{Commitment: id, By: "ann"}}})
		s.start("b").delay.Store(int64(10 * time.Millisecond))
		pass(time.Minute)
		requireSettled(t, s, id, cancelled, tesselv1.Basis_UNSTARTED, 0)
	})
}

// picky is a performer that cannot read any payload but the empty one.
type picky struct{ *crane }

func (p picky) Do(ctx context.Context, c *tesselv1.Commitment) kind.Result {
	if len(c.Promise.Data) > 0 {
		return kind.Result{Ending: kind.NotSent, Reason: "its payload does not decode", Unreadable: true}
	}
	return p.crane.Do(ctx, c)
}

func TestPayloadsThatDoNotDecodeHoldBackNoOtherCall(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a", func(cfg *host.Config) { cfg.Kinds[0].Performers["lift"] = picky{s.crane} })
		for range 5 {
			a.save(other, script{Opens: []*tesselv1.Promise{{Action: "lift", Data: []byte("{}")}}})
		}
		pass(2 * time.Minute)
		id := a.owe()
		pass(time.Millisecond)
		require.Equal(t, fulfilled, s.commitment(box, id).State)
		require.Empty(t, a.Breakers())
		require.Contains(t, a.Stalled().NoPerformerExample, "does not decode")
	})
}

func TestAnOverdueHandlerThatAMoveCutsShortRunsOnTheNextHost(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		s.crane.busy.shut()
		due := timestamppb.New(time.Now().Add(2 * time.Second))
		a.save(box, script{Opens: []*tesselv1.Promise{{Action: "lift", Deadline: due, Data: script{OverdueTakes: 5 * time.Second}.data()}}})
		pass(1500 * time.Millisecond)
		time.AfterFunc(time.Second, s.crane.busy.open)
		s.post(queued("slow", script{Sleep: 2 * time.Second}, time.Hour))
		pass(3 * time.Second)
		s.start("b")
		s.post(&tesselv1.InboxItem{Item: &tesselv1.InboxItem_Move{Move: &tesselv1.MoveWish{Epoch: 1, HandOver: new(tesselv1.HandOver)}}})
		pass(time.Minute)
		require.Equal(t, []string{"overdue", "FULFILLED"}, s.notes(box))
	})
}

func TestAnOverdueHandlerIsNotLostWithAStepWhoseOutcomeHandlerHangs(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		var hung atomic.Bool
		a := s.start("a", func(cfg *host.Config) { cfg.Kinds[0].Kind = hangsAtFirstOutcome{cfg.Kinds[0].Kind, &hung} })
		s.crane.busy.shut()
		due := timestamppb.New(time.Now().Add(2 * time.Second))
		a.save(box, script{Opens: []*tesselv1.Promise{{Action: "lift", Deadline: due}}})
		pass(1500 * time.Millisecond)
		time.AfterFunc(time.Second, s.crane.busy.open)
		hangsAt := time.Now().Add(2 * time.Second)
		a.save(box, script{Sleep: 2 * time.Second}) // Its receipt may wait for the hang.
		pass(time.Until(hangsAt.Add(31*time.Second + 2*time.Minute)))
		require.Equal(t, []string{"overdue", "FULFILLED"}, s.notes(box))
	})
}

type hangsAtFirstOutcome struct {
	kind.Kind
	hung *atomic.Bool
}

type hangsAtFirstOutcomeState struct {
	kind.State
	hung *atomic.Bool
}

func (k hangsAtFirstOutcome) New() kind.State { return hangsAtFirstOutcomeState{k.Kind.New(), k.hung} }

func (s hangsAtFirstOutcomeState) Decide(in *kind.Input, out *kind.Output) *tesselv1.Refusal {
	if in.Settled != nil && !s.hung.Swap(true) {
		time.Sleep(time.Minute)
	}
	return s.State.Decide(in, out)
}

func TestAFindingDoesNotWaitForABacklogOfSlowItems(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		s.crane.ends(kind.Unknown)
		s.crane.finds(kind.Done)
		s.crane.slow.shut()
		id := a.owe()
		pass(5 * time.Second)
		a.begin(script{Sleep: time.Second}.to(box))
		synctest.Wait() // The items gather during its handler, and are read together.
		for i := range 100 {
			s.post(queued(fmt.Sprint(i), script{Sleep: 700 * time.Millisecond}, time.Hour))
		}
		pass(20 * time.Second)
		s.crane.slow.open()
		pass(5 * time.Second)
		state := s.commitment(box, id).State
		pass(2 * time.Minute)
		require.Equal(t, fulfilled, state)
	})
}
