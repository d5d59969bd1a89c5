package edge_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/platform/knownbug"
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

// punctilious is a kind whose overdue handler takes a time, and records an event.
type punctilious ponderous

type punctiliousState ponderousState

func (k punctilious) New() kind.State { return punctiliousState{k.Kind.New(), k.takes} }

func (s punctiliousState) Decide(in *kind.Input, out *kind.Output) *tesselv1.Refusal {
	if in.Overdue == nil {
		return s.State.Decide(in, out)
	}
	time.Sleep(s.takes)
	out.Events = []*tesselv1.Event{{Type: "overdue"}}
	return nil
}

func TestATractorsStopRunsOverdueHandlersWhileItHasTime(t *testing.T) {
	const takes = 800 * time.Millisecond
	for calls, atLeast := range map[int]int{20: 20, 100: 50} {
		t.Run(fmt.Sprint(calls, " calls"), func(t *testing.T) {
			inYard(t, 1, func(t *testing.T, y *yard) {
				tr, kinds := y.park("t1"), y.kinds()
				kinds[0].Kind = punctilious{kinds[0].Kind, takes}
				y.crane.set(func() { y.crane.slow["job"] = true })
				call := &tesselv1.Call{Target: "crane", Data: []byte("job"), Deadline: timestamppb.New(time.Now().Add(10 * time.Second))}
				ids := tr.startWith(kinds...).awaitHolding().record(saved, "jobs", slices.Repeat([]*tesselv1.Call{call}, calls)...).Commitments
				y.await("all have started", func() bool { return y.crane.started("job") == calls })
				tr.goOffline()
				time.Sleep(15 * time.Second)
				time.AfterFunc(time.Second, func() { y.crane.set(func() { clear(y.crane.slow) }) })
				require.NoError(t, tr.Stop())
				tr.Net.PowerOff(tr.machine)
				time.Sleep(takes)

				tr.start().heal()
				for _, id := range ids {
					require.True(t, tr.awaitState(id, fulfilled).Overdue)
				}
				tr.requireNoDoubt()
				require.GreaterOrEqual(t, len(tr.events())-1, atLeast)
			})
		})
	}
}

func TestOverdueHandlersThatATractorsStopHadNoTimeForRunLater(t *testing.T) {
	knownbug.Expect(t, "overdue handlers never ran")
	const calls, takes = 100, 800 * time.Millisecond
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr, kinds := y.park("t1"), y.kinds()
		kinds[0].Kind = punctilious{kinds[0].Kind, takes}
		y.crane.set(func() { y.crane.slow["job"] = true })
		call := &tesselv1.Call{Target: "crane", Data: []byte("job"), Deadline: timestamppb.New(time.Now().Add(10 * time.Second))}
		tr.startWith(kinds...).awaitHolding().record(saved, "jobs", slices.Repeat([]*tesselv1.Call{call}, calls)...)
		y.await("all have started", func() bool { return y.crane.started("job") == calls })
		tr.goOffline()
		time.Sleep(15 * time.Second)
		time.AfterFunc(time.Second, func() { y.crane.set(func() { clear(y.crane.slow) }) })
		require.NoError(t, tr.Stop())
		tr.Net.PowerOff(tr.machine)
		time.Sleep(takes)

		tr.startWith(kinds...).heal()
		time.Sleep(3 * time.Minute)
		tr.awaitHolding().requireNoDoubt()
		require.GreaterOrEqual(t, len(tr.events())-1, calls, "overdue handlers never ran")
	})
}
