package host

import (
	"time"

	"github.com/tessel-freight/tessel/internal/platform/fifo"
)

// A release holds a slot while it is being saved. For a quick action that is most of the time, so its slots would
// limit its rate long before its target does. It earns more, and its calls then take turns; see journal/cost-of-a-commitment.md.
const (
	// mostAhead is how many more releases than calls at once an action can earn, for each of those calls.
	mostAhead = 15
	// longestQueue is how long a saved release may wait for its call. It is then handed back, since a crash would put it in doubt.
	longestQueue = 250 * time.Millisecond
)

// calls keeps an action's calls at once within its limit. Its slots' lock guards it.
type calls struct {
	// running counts the goroutines, and starting says that one has yet to look at the queue.
	running  int
	starting bool
	queue    fifo.Queue[*attempt]
	// While watched is set, a timer will run handBackStale.
	watched bool
	// ahead is how many slots the action has earned.
	ahead int
}

// earn counts a call that its target has answered.
func (s *slots) earn(at *attempt) {
	most := int(s.breaker.most)
	if at.took < at.saveTook && s.used > (most+s.ahead)/2 {
		s.ahead = min(s.ahead+1, mostAhead*most)
	} else {
		s.ahead = max(s.ahead-1, 0)
	}
}

// hasRoom reports whether one more slot may be taken, besides some that are used.
func (s *slots) hasRoom(used int, retried bool) bool {
	if s.breaker.backlog {
		s.ahead = 0
	}
	// Only a success widens the window, so calls that are put off must not fill it. They still count against the limit.
	beside := min(s.putOff, int(s.breaker.most)-int(s.breaker.window))
	return s.hold == nil && s.breaker.hasRoom(used-s.ahead-beside, retried)
}

// start makes an attempt's call as soon as a goroutine is free for it.
func (s *slots) start(at *attempt) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.queue.Push(at)
	s.staff()
}

// staff sees that a queue is served. It starts one goroutine at a time, and that one starts the next only if calls still
// wait once it has taken its own. So quick calls share a goroutine, and none waits for a slow one.
func (s *slots) staff() {
	switch {
	case s.queue.Len() == 0 || s.starting:
	case s.running < int(s.breaker.most):
		s.running, s.starting = s.running+1, true
		s.queue.First().of.table.host.goroutines.Go(s.run)
	case !s.watched:
		s.watched = true
		time.AfterFunc(longestQueue, s.handBackStale)
	}
}

func (s *slots) run() {
	defer func() { // A performer may end its goroutine.
		s.mu.Lock()
		defer s.mu.Unlock()
		s.running--
		s.staff()
	}()
	for at := s.next(true); at != nil; at = s.next(false) {
		at.of.perform(at, 0)
	}
}

func (s *slots) next(first bool) (at *attempt) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.starting = s.starting && !first; s.queue.Len() > 0 {
		at = s.queue.Pop()
		s.staff()
	}
	return at
}

// handBackStale empties a queue that has stopped moving, and takes away what its action had earned.
func (s *slots) handBackStale() {
	var stale []*attempt
	s.mu.Lock()
	if s.watched = s.queue.Len() > 0; s.watched {
		first := s.queue.First()
		if left := first.savedAt + longestQueue - first.of.uptime(); left > 0 {
			time.AfterFunc(left, s.handBackStale)
		} else {
			stale, s.calls = s.queue.Items(), calls{running: s.running, starting: s.starting}
		}
	}
	s.mu.Unlock()
	for _, at := range stale {
		at.of.tell(func() { at.of.withdraw(at) })
	}
}
