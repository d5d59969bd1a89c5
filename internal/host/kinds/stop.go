package kinds

import (
	"context"
	"math"
	"sync"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
)

// StopsAtOnce bounds a host's stops to each of an action's destinations. Calls and checks take none of that.
const StopsAtOnce = 256

// Stops reports whether the action has a stop. It may be nil.
func (action *Action) Stops() bool { return action != nil && action.stopper != nil }

// Stop tells the performer to, unless the host may not, or the call went to another system.
func (action *Action) Stop(ctx context.Context, c *tesselv1.Commitment) kind.Result {
	if why := action.barred(); why != nil {
		return kind.Result{Reason: why.Error()}
	}
	if why := RivalOf(c, &action.System); why != "" {
		return kind.Result{Reason: "it is not sent: " + why}
	}
	return action.stopper.Stop(ctx, c)
}

// StopSlots bounds one action's stops.
type StopSlots struct {
	all     chan struct{}
	perEach int

	mu sync.Mutex
	// of has only the destinations that are in use.
	of map[string]*destinationSlots
}

type destinationSlots struct {
	taken chan struct{}
	users int
}

// newStopSlots takes the action's share of the open files, or 0. One destination that hangs leaves most of that to the others.
func newStopSlots(share int) *StopSlots {
	if share == 0 {
		share = math.MaxInt32
	}
	return &StopSlots{all: make(chan struct{}, share), perEach: min(StopsAtOnce, max(share/4, 1)), of: map[string]*destinationSlots{}}
}

// With runs send in one of a destination's slots, unless ctx ends first.
func (s *StopSlots) With(ctx context.Context, destination string, send func()) {
	slots := s.count(destination, 1)
	defer s.count(destination, -1)
	holding(ctx, slots.taken, func() { holding(ctx, s.all, send) })
}

func holding(ctx context.Context, slots chan struct{}, run func()) {
	select {
	case <-ctx.Done():
	case slots <- struct{}{}:
		defer func() { <-slots }()
		if ctx.Err() == nil {
			run()
		}
	}
}

func (s *StopSlots) count(destination string, change int) *destinationSlots {
	s.mu.Lock()
	defer s.mu.Unlock()
	slots := s.of[destination]
	if slots == nil {
		slots = &destinationSlots{taken: make(chan struct{}, s.perEach)}
		s.of[destination] = slots
	}
	if slots.users += change; slots.users == 0 {
		delete(s.of, destination)
	}
	return slots
}
