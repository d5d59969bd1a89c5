package host

import (
	"slices"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/platform/fifo"
)

// hostedKind is a kind with a budget for each of its actions, so that one slow
// outside system holds up no other.
type hostedKind struct {
	kind.Kind
	code     *tesselv1.KindCode
	actions  map[string]*action
	slowness slowness
}

type action struct {
	kind.Performer
	repeat         tesselv1.Repeat
	canCheck       bool
	starts, checks *slots
}

func newHostedKind(hosted kind.Hosted) *hostedKind {
	k := &hostedKind{Kind: hosted.Kind, code: hosted.Code, actions: map[string]*action{}}
	starts, checks := actionSlots, checkSlots
	if most := hosted.CallsAtOnce; most > 0 && most < starts+checks {
		checks = max(most*checks/(starts+checks), 1)
		starts = max(most-checks, 1)
	}
	for name, performer := range hosted.Performers {
		k.actions[name] = &action{
			Performer: performer, repeat: hosted.Repeats[name], canCheck: kind.CanCheck(performer),
			starts: newSlots(starts), checks: newSlots(checks),
		}
	}
	return k
}

// slots is a semaphore whose waiters are subjects, which cannot block. Its breaker says how many there are.
type slots struct {
	mu   sync.Mutex
	used int
	// putOff is how many of those are for releases that a tractor keeps, since their calls were not sent.
	putOff int
	// Commitments that have failed before wait apart, so that a few which always fail cannot take every probe.
	untried, retried line
	breaker          breaker
	probeTimer       *time.Timer
	// failing is of the calls that have failed since the last success. offers is one more than how many waiters may yet pass a probe on.
	failing common
	offers  int
	// hold is nil unless the target has asked for no call yet. That outlasts whatever the breaker does meanwhile.
	hold *hold
	calls
}

// line is a queue for slots.
type line struct {
	*slots
	waiters fifo.Queue[*incarnation]
}

func newSlots(most int) *slots {
	s := &slots{breaker: newBreaker(most)}
	s.untried.slots, s.retried.slots = s, s
	return s
}

func (s *slots) waiting() int { return s.untried.waiters.Len() + s.retried.waiters.Len() }

// takeSlot takes a slot, or else arranges for the subject's chores to run when one is free.
// If it yields, it leaves a probe to another of the subject's commitments.
func (a *incarnation) takeSlot(l *line, payload []byte, yields bool) (_ ticket, taken bool) {
	called, queued := slices.Contains(a.offeredSlots, l), slices.Contains(a.awaitedSlots, l)
	if queued && !called {
		return ticket{}, false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if i := slices.Index(a.keptSlots, l.slots); i >= 0 && !l.breaker.open && l.hold == nil {
		a.keptSlots = slices.Delete(a.keptSlots, i, i+1)
		return l.breaker.issue(l == &l.retried), true
	}
	// Only a subject that was called may pass those that wait before it.
	first := called || l.waiting() == 0 || l == &l.untried && l.waiters.Len() == 0 && l.breaker.wary()
	passes := called && l.breaker.open && (yields || l == &l.untried && l.offers > 0 && l.failing.fits(a.id, payload))
	switch {
	case first && !passes && l.hasRoom(l.used, l == &l.retried):
		l.used++
		t := l.breaker.issue(l == &l.retried)
		if t.probe {
			l.probeAfter(actionBackoff.Last) // In case it never ends.
		}
		return t, true
	case queued:
	case !passes && l.waiting() >= actionSlots && a.table.host.overBudget():
		// A waiter stays in memory. This one may leave it, and its shard's leader will wake it again.
		a.setAlarm(a.uptime() + actionBackoff.Last)
	default:
		l.waiters.Push(a)
		a.awaitedSlots = append(a.awaitedSlots, l)
	}
	return ticket{}, false
}

// give frees n slots, and calls the next waiter if there is room.
func (s *slots) give(n int) {
	var next *incarnation
	s.mu.Lock()
	s.used -= n
	l := &s.retried
	if l.waiters.Len() == 0 || s.untried.waiters.Len() > 0 && s.breaker.wary() {
		l = &s.untried
	}
	if s.hasRoom(s.used+s.breaker.gathered(), l == &s.retried) && l.waiters.Len() > 0 {
		// Probes that all have passed on come from both ends in turn, so that a backlog for dead cranes does not take them all.
		if s.offers = max(s.offers-1, 0); s.offers == 0 && s.breaker.open && s.breaker.failedProbes%2 == 1 && l == &s.untried {
			next = l.waiters.PopNewest()
		} else {
			next = l.waiters.Pop()
		}
	}
	s.mu.Unlock()
	if next != nil {
		next.tell(func() {
			next.awaitedSlots, next.streak = without(next.awaitedSlots, l), 0
			next.offeredSlots, next.choresDue = append(next.offeredSlots, l), true
		})
	}
}

// countPutOff adds to putOff, and calls the next waiter if there is room.
func (s *slots) countPutOff(n int) {
	s.mu.Lock()
	s.putOff += n
	s.mu.Unlock()
	if n > 0 {
		s.give(0)
	}
}

// keepSlot keeps a slot for the subject's own next commitment, if that waits after an outage. The
// step that settles the one can then release the other, and the backlog costs few extra entries.
func (a *incarnation) keepSlot(s *slots) bool {
	if a.streak >= longestStreak || !slices.Contains(a.awaitedSlots, &s.untried) {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.breaker.backlog {
		return false
	}
	a.keptSlots, a.streak = append(a.keptSlots, s), a.streak+1
	a.offeredSlots = append(a.offeredSlots, &s.untried)
	return true
}

// passOnSlots offers what the subject left of the slots that it kept or was called to.
func (a *incarnation) passOnSlots() {
	if a.offeredSlots == nil {
		return // A plain step does not write to its duties.
	}
	for _, s := range a.keptSlots {
		s.give(1)
	}
	for _, s := range a.offeredSlots {
		s.give(0)
	}
	a.keptSlots, a.offeredSlots = nil, nil
}

// longestWaits has, for each of a subject's lines, the earliest time at which a commitment that found no slot fell due.
// Chores go through commitments in order, so without it those in front could take all of a subject's turns.
type longestWaits struct{ last, next map[*line]time.Duration }

func (w *longestWaits) beginChores() { w.last, w.next = w.next, nil }

func (w *longestWaits) goesBefore(l *line, due time.Duration) bool {
	earliest, found := w.last[l]
	return found && earliest < due
}

func (w *longestWaits) note(l *line, due time.Duration) {
	if earliest, found := w.next[l]; found && earliest <= due {
		return
	}
	if w.next == nil {
		w.next = map[*line]time.Duration{}
	}
	w.next[l] = due
}

func without[T comparable](list []T, item T) []T {
	return slices.DeleteFunc(list, func(other T) bool { return other == item })
}
