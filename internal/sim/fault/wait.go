package fault

import (
	"sync"
	"time"
)

// signal wakes everyone who waits for a change. Its owner's lock guards it.
type signal struct{ waiters chan struct{} }

func (s *signal) next() <-chan struct{} {
	if s.waiters == nil {
		s.waiters = make(chan struct{})
	}
	return s.waiters
}

func (s *signal) fire() {
	if s.waiters != nil {
		close(s.waiters)
		s.waiters = nil
	}
}

// await releases mu until the signal fires, healed closes or the earliest of
// the non-zero times comes. synctest counts all of those as durable blocking.
func (s *signal) await(mu *sync.Mutex, healed <-chan struct{}, times ...time.Time) {
	var first time.Time
	for _, t := range times {
		if !t.IsZero() && (first.IsZero() || t.Before(first)) {
			first = t
		}
	}
	var alarm <-chan time.Time
	if !first.IsZero() {
		timer := time.NewTimer(time.Until(first))
		defer timer.Stop()
		alarm = timer.C
	}
	fired := s.next()
	mu.Unlock()
	defer mu.Lock()
	select {
	case <-fired:
	case <-healed:
	case <-alarm:
	}
}

// passed reports whether a time is set and has come.
func passed(t time.Time) bool { return !t.IsZero() && !time.Now().Before(t) }
