package edge_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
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
