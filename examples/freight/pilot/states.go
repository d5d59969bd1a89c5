package pilot

import (
	"context"
	"sync/atomic"

	"github.com/tessel-freight/tessel/examples/freight/vda5050"
)

// states holds the vehicle's newest state. Each is whole, so a reader may miss some.
type states struct{ newest atomic.Pointer[heard] }

type heard struct {
	state    *vda5050.State
	outdated chan struct{}
}

func newStates() *states {
	s := new(states)
	s.newest.Store(&heard{new(vda5050.State), make(chan struct{})})
	return s
}

func (s *states) put(state *vda5050.State) {
	close(s.newest.Swap(&heard{state, make(chan struct{})}).outdated)
}

// await returns the newest state once it is wanted, or with an error once ctx has ended.
func (s *states) await(ctx context.Context, wanted func(*vda5050.State) bool) (*vda5050.State, error) {
	for {
		now := s.newest.Load()
		if err := ctx.Err(); err != nil || wanted(now.state) {
			return now.state, err
		}
		select {
		case <-now.outdated:
		case <-ctx.Done():
		}
	}
}
