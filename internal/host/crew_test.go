package host_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/host"
)

// crowded is a kind that notes how many of its handlers have run at once.
type crowded struct {
	scripted
	*crowding
}

type crowding struct{ now, most atomic.Int32 }

type crowdedState struct {
	kind.State
	*crowding
}

func (k crowded) New() kind.State { return crowdedState{k.scripted.New(), k.crowding} }

func (s crowdedState) Decide(in *kind.Input, out *kind.Output) *tesselv1.Refusal {
	now := s.now.Add(1)
	defer s.now.Add(-1)
	for most := s.most.Load(); most < now && !s.most.CompareAndSwap(most, now); {
		most = s.most.Load()
	}
	return s.State.Decide(in, out)
}

// crewRig holds 1,000 subjects on a host of eight cores. offer gives each a request, of which the first may take longer.
func crewRig(s *site, waitingForCores int) (offer func(first, others time.Duration) *offered, _ *crowding) {
	k := crowded{crowding: new(crowding)}
	a := s.start("a", func(cfg *host.Config) {
		cfg.Kinds[0].Kind, cfg.Cores = k, func() (count, waiting int) { return 8, waitingForCores }
	})
	for i := range 1000 {
		a.save(fmt.Sprint(box, i), script{})
	}
	return func(first, others time.Duration) *offered {
		requests := []*tesselv1.SendRequest{script{Sleep: first}.to(fmt.Sprint(box, 0))}
		for i := 1; i < 1000; i++ {
			requests = append(requests, script{Sleep: others}.to(fmt.Sprint(box, i)))
		}
		return a.offerBatch(requests...)
	}, k.crowding
}

func TestQuickTurnsThatWaitTakeOnlyIdleCores(t *testing.T) {
	for waiting, want := range map[int]int32{3: 1, 0: 4} {
		t.Run(fmt.Sprint(waiting, " wait for cores"), func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				offer, handlers := crewRig(s, waiting)
				batch := offer(0, 30*time.Microsecond)
				pass(time.Second)
				batch.requireSaved(999, 30*time.Millisecond)
				require.Equal(t, want, handlers.most.Load())
			})
		})
	}
}

func TestAHelperLeavesOnceTheHandlerThatBlockedHasReturned(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		offer, handlers := crewRig(s, 3)
		offer(4*time.Millisecond, 30*time.Microsecond)
		pass(8 * time.Millisecond)
		require.EqualValues(t, 2, handlers.most.Swap(0))
		pass(time.Second)
		require.EqualValues(t, 1, handlers.most.Load())
	})
}

func TestHandlersThatBlockBrieflyRunSideBySide(t *testing.T) {
	for each, within := range map[time.Duration]time.Duration{300 * time.Microsecond: 30 * time.Millisecond, 5 * time.Millisecond: 40 * time.Millisecond} {
		t.Run(each.String(), func(t *testing.T) {
			run(t, func(_ *testing.T, s *site) {
				offer, _ := crewRig(s, 3)
				batch := offer(each, each)
				pass(10 * time.Second)
				batch.requireSaved(999, within)
			})
		})
	}
}
