package host

import (
	"slices"
	"sync"

	"github.com/tessel-freight/tessel/internal/fifo"
	"github.com/tessel-freight/tessel/internal/kind"
)

// hostedKind is a kind with a budget for each of its actions, so that one slow
// outside system holds up no other.
type hostedKind struct {
	kind.Kind
	actions map[string]*action
}

type action struct {
	kind.Performer
	starts, checks slots
}

func newHostedKind(hosted kind.Hosted) *hostedKind {
	k := &hostedKind{Kind: hosted.Kind, actions: map[string]*action{}}
	starts, checks := actionSlots, checkSlots
	if most := hosted.CallsAtOnce; most > 0 && most < starts+checks {
		checks = max(most*checks/(starts+checks), 1)
		starts = max(most-checks, 1)
	}
	for name, performer := range hosted.Performers {
		k.actions[name] = &action{Performer: performer, starts: slots{free: starts}, checks: slots{free: checks}}
	}
	return k
}

// slots is a semaphore whose waiters are subjects, which cannot block.
type slots struct {
	mu      sync.Mutex
	free    int
	waiters fifo.Queue[*incarnation]
}

// takeSlot takes a slot, or else arranges for the subject's chores to run when one is free.
func (a *incarnation) takeSlot(s *slots) bool {
	if slices.Contains(a.awaitedSlots, s) {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	// Only a subject that was called may pass those that wait.
	if s.free > 0 && (s.waiters.Len() == 0 || slices.Contains(a.offeredSlots, s)) {
		s.free--
		return true
	}
	s.waiters.Push(a)
	a.awaitedSlots = append(a.awaitedSlots, s)
	return false
}

// give frees n slots, and calls the next waiter if any slot is free.
func (s *slots) give(n int) {
	var next *incarnation
	s.mu.Lock()
	if s.free += n; s.free > 0 && s.waiters.Len() > 0 {
		next = s.waiters.Pop()
	}
	s.mu.Unlock()
	if next != nil {
		next.tell(func() {
			next.awaitedSlots = without(next.awaitedSlots, s)
			next.offeredSlots, next.choresDue = append(next.offeredSlots, s), true
		})
	}
}

// passOnSlots offers what the subject left of the slots that it was called to.
func (a *incarnation) passOnSlots() {
	for _, s := range a.offeredSlots {
		s.give(0)
		a.offeredSlots = nil // In the loop, so that a plain step does not write to its duties.
	}
}

func without[T comparable](list []T, item T) []T {
	return slices.DeleteFunc(list, func(other T) bool { return other == item })
}
