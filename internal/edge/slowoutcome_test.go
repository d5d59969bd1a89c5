package edge_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
)

// ponderous is a kind whose outcome handler takes a time.
type ponderous struct {
	kind.Kind
	takes time.Duration
}

type ponderousState struct {
	kind.State
	takes time.Duration
}

func (k ponderous) New() kind.State { return ponderousState{k.Kind.New(), k.takes} }

func (s ponderousState) Decide(in *kind.Input, out *kind.Output) *tesselv1.Refusal {
	if in.Settled != nil {
		time.Sleep(s.takes)
	}
	return s.State.Decide(in, out)
}

func TestATractorsStopDoubtsNoOutcomeThatWaitsForItsHandler(t *testing.T) {
	for calls, takes := range map[int]time.Duration{100: 800 * time.Millisecond, 4: 40 * time.Second} {
		t.Run(fmt.Sprint(calls, " of ", takes), func(t *testing.T) {
			inYard(t, 1, func(t *testing.T, y *yard) {
				tr, kinds := y.park("t1"), y.kinds()
				kinds[0].Kind = ponderous{kinds[0].Kind, takes}
				kinds[0].Limits["crane"] = kind.Limits{MinCalls: calls}
				tr.startWith(kinds...).awaitHolding()
				var ids []string
				for i := range calls {
					id, _ := tr.underWay(fmt.Sprint("call ", i))
					ids = append(ids, id)
				}
				time.AfterFunc(time.Second, func() { y.crane.set(func() { clear(y.crane.slow) }) })
				began := time.Now()
				require.NoError(t, tr.Stop())
				took := time.Since(began)
				tr.Net.PowerOff(tr.machine)
				time.Sleep(takes)

				tr.start().awaitHolding()
				tr.requireNoDoubt()
				require.Less(t, took, 10*time.Second)
				for _, id := range ids {
					y.await("its handler has run", func() bool { return tr.awaitState(id, fulfilled).HandlerFailures == 0 })
				}
			})
		})
	}
}

func TestATractorsStopWaitsOnlyASecondForHungRequests(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr, kinds := y.park("t1"), y.kinds()
		kinds[0].Kind = sleepy{kinds[0].Kind}
		tr.startWith(kinds...).awaitHolding()
		tr.released("kept")
		for i := range 5 {
			tr.Track(tr.request(fmt.Sprint("slow ", i)), func(*tesselv1.Receipt) {})
		}
		time.Sleep(time.Second)
		began := time.Now()
		require.NoError(t, tr.Stop())
		took := time.Since(began)
		tr.Net.PowerOff(tr.machine)
		time.Sleep(time.Minute)
		require.Less(t, took, 5*time.Second)
		tr.start().awaitHolding().requireNoDoubt()
	})
}

// punctilious is a kind whose overdue handler takes a time. That and its outcome handler each record an event.
type punctilious ponderous

type punctiliousState ponderousState

func (k punctilious) New() kind.State { return punctiliousState{k.Kind.New(), k.takes} }

func (s punctiliousState) Decide(in *kind.Input, out *kind.Output) *tesselv1.Refusal {
	switch {
	case in.Overdue != nil:
		time.Sleep(s.takes)
		out.Events = []*tesselv1.Event{{Type: "overdue " + in.Overdue.Id}}
	case in.Settled != nil:
		out.Events = []*tesselv1.Event{{Type: "settled " + in.Settled.Id}}
	default:
		return s.State.Decide(in, out)
	}
	return nil
}

// stopWithLateCalls stops a tractor whose calls end after their deadline, and starts it again.
func (y *yard) stopWithLateCalls(calls, minCalls int, takes time.Duration, online bool) (_ *tractor, ids []string) {
	tr, kinds := y.park("t1"), y.kinds()
	kinds[0].Kind = punctilious{kinds[0].Kind, takes}
	// None ends to show that the crane has room, so by default some have yet to start at their deadline.
	kinds[0].Limits["crane"] = kind.Limits{MinCalls: minCalls}
	y.crane.set(func() { y.crane.slow["job"] = true })
	deadline := time.Now().Add(10 * time.Second)
	call := &tesselv1.Call{Target: "crane", Data: []byte("job"), Deadline: timestamppb.New(deadline)}
	ids = tr.startWith(kinds...).awaitHolding().record(saved, "jobs", slices.Repeat([]*tesselv1.Call{call}, calls)...).Commitments
	y.await("they have started", func() bool { return y.crane.started("job") >= max(minCalls, 1) })
	if !online {
		tr.goOffline()
	}
	time.Sleep(time.Until(deadline) + 2*time.Second)
	time.AfterFunc(time.Second, func() { y.crane.set(func() { clear(y.crane.slow) }) })
	require.NoError(y.T, tr.Stop())
	tr.Net.PowerOff(tr.machine)
	tr.startWith(kinds...).heal()
	return tr, ids
}

func TestOverdueHandlersThatATractorsStopHadNoTimeForRunLater(t *testing.T) {
	longtest.Only(t)
	for _, c := range []struct {
		calls, minCalls int
		takes           time.Duration
		online          bool
	}{
		{20, 20, 800 * time.Millisecond, false}, {100, 100, 800 * time.Millisecond, false}, {8, 8, 4 * time.Second, false}, {8, 8, 4 * time.Second, true},
		{20, 0, 800 * time.Millisecond, false}, {100, 0, 800 * time.Millisecond, false}, {8, 0, 4 * time.Second, false}, {8, 0, 4 * time.Second, true},
	} {
		t.Run(fmt.Sprintf("%d of %v, min calls %d, online %v", c.calls, c.takes, c.minCalls, c.online), func(t *testing.T) {
			inYard(t, 1, func(t *testing.T, y *yard) {
				tr, ids := y.stopWithLateCalls(c.calls, c.minCalls, c.takes, c.online)
				time.Sleep(time.Duration(c.calls)*c.takes + 10*time.Second)
				tr.awaitHolding().requireNoDoubt()
				events := tr.events()
				for _, id := range ids {
					require.True(t, tr.awaitState(id, fulfilled).Overdue)
					heard := slices.DeleteFunc(slices.Clone(events), func(event string) bool { return !strings.HasSuffix(event, " "+id) })
					require.Equal(t, []string{"overdue " + id, "settled " + id}, heard)
				}
			})
		})
	}
}

func TestAnOverdueHandlerThatWasPutOffAndHangsDoesNotHoldUpTheOutcome(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		const takes = 70 * time.Second
		tr, ids := y.stopWithLateCalls(1, 0, takes, false)
		time.Sleep(time.Minute)
		require.Equal(t, []string{"jobs", "settled " + ids[0]}, tr.events())
		time.Sleep(takes - time.Minute + 10*time.Second)
	})
}

func TestARequestThatATractorsStopCutsShortRunsWhenItIsSentAgain(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr, kinds := y.park("t1"), y.kinds()
		kinds[0].Kind = sleepy{kinds[0].Kind}
		_, finish := tr.startWith(kinds...).awaitHolding().underWay("call")
		answers := make(chan *tesselv1.Receipt, 2)
		tr.Track(tr.request("slow"), func(receipt *tesselv1.Receipt) { answers <- receipt })
		time.Sleep(200 * time.Millisecond)
		time.AfterFunc(4*time.Second, finish)
		require.NoError(t, tr.Stop())
		tr.Net.PowerOff(tr.machine)
		time.Sleep(time.Minute)
		require.Equal(t, string(refusal.Unavailable), (<-answers).Refusal.GetCode())
		tr.start().awaitHolding().record(saved, "slow")
	})
}

func TestAnOverdueHandlerThatRestsAfterKillsFromOutsideRunsAheadOfTheOutcome(t *testing.T) {
	const takes = 4 * time.Second
	for name, c := range map[string]struct {
		endsFirst  bool
		laterKills int
	}{
		"its call ends as it rests": {}, "its call ended before": {endsFirst: true}, "it is killed as it rests": {laterKills: 2},
	} {
		t.Run(name, func(t *testing.T) {
			inYard(t, 1, func(t *testing.T, y *yard) {
				tr, kinds := y.park("t1"), y.kinds()
				kinds[0].Kind = punctilious{kinds[0].Kind, takes}
				y.crane.set(func() { y.crane.slow["job"], y.crane.answers = true, true })
				endCall := func() { y.crane.set(func() { clear(y.crane.slow) }) }
				call := &tesselv1.Call{Target: "crane", Data: []byte("job"), Deadline: timestamppb.New(time.Now().Add(time.Second))}
				id := tr.startWith(kinds...).awaitHolding().record(saved, "job", call).Commitments[0]
				for kill := 1; kill <= limits.Trials+c.laterKills; kill++ {
					time.Sleep(takes - time.Second/2)
					if tr.kill(); c.endsFirst && kill == limits.Trials {
						endCall()
					}
					tr.startWith(kinds...)
				}
				time.Sleep(2 * takes)
				require.NotContains(t, tr.events(), "overdue "+id, "it rests")
				endCall()
				tr.awaitState(id, fulfilled)
				time.Sleep(3 * time.Minute)
				require.Equal(t, []string{"job", "overdue " + id, "settled " + id}, tr.events())
				require.Empty(t, tr.commitment(id).HandlerFailure)
			})
		})
	}
}
