package host

import (
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/platform/env"
)

// A crew grows so that a slow handler holds up no other. But handlers that compute only slow each other down, and all
// end after their servers have given up, when none can be refused any more. So while goroutines wait for cores, only a
// few like requests are in their handlers at once. The rest wait, and can be refused. Other sorts pass them.

const (
	// likeHandlersPerCore leaves room for some that wait.
	likeHandlersPerCore = 2
	// quickHandlersPerCore is low, since a request may be costly though the last was not.
	quickHandlersPerCore = 1
	// A handler counts once it has run for helpAfter, and until countsFor, so that a few which never return shut out nobody.
	// That is longer than any request waits for a core, or more of one burst would join those that are slow.
	countsFor = backlogWait + time.Second
	// A request that waited is not begun if it would end after answerWithin, going by the last like it. It may always wait for leastCoreWait.
	answerWithin, leastCoreWait = 4 * time.Second, time.Second
	// coresPoll is how often a subject that was held back asks again.
	coresPoll = 20 * time.Millisecond
)

// likeness groups the requests that may cost about the same.
type likeness struct {
	kind    *hostedKind
	command string
	size    int
}

// coreLane has like requests take turns. Subjects whose last request was quick have a narrower one besides.
type coreLane struct {
	likeness
	quick bool
}

// coreShare is used only while the host has more helpers than cores.
type coreShare struct {
	read  env.Cores
	count int

	mu sync.Mutex
	// began has the uptimes at which the running handlers did.
	began map[coreLane][]time.Duration
	// costly is the last handler that took long enough to shorten a wait.
	costly struct {
		like          likeness
		took, endedAt time.Duration
	}
}

func (a *incarnation) likenessOf(r *request) likeness {
	return likeness{a.kind, r.send.Command, bits.Len(uint(len(r.send.Data))) / 4}
}

// takeCore reports whether a request's handler may start now. If leave is not nil, it must be called when that has returned.
func (a *incarnation) takeCore(r *request) (leave func(), ok bool) {
	h := a.table.host
	s := &h.cores
	// A trial that is not used must be saved again.
	if s.read == nil || int(h.helpers.Load()) < s.count && !r.awaitedCore || a.trial != nil {
		return nil, true
	}
	like, now := a.likenessOf(r), a.uptime()
	if r.awaitedCore {
		wait := s.longestWait(like, now)
		a.shed(wait, func() *tesselv1.Refusal {
			return refusal.New(refusal.Overloaded, "host %s has more such requests than its cores can run, and this one waited for over %v", h.self.Name, wait.Round(time.Millisecond))
		})
	}
	lane := coreLane{like, a.wasQuick}
	entered := a.waiting.first == r && s.enter(lane, now)
	if !entered && a.waiting.first == r && lane.quick {
		lane.quick = false
		entered = s.enter(lane, now)
	}
	if !entered {
		if a.waiting.first != nil {
			a.waiting.first.awaitedCore = true
		}
		a.setAlarm(now + coresPoll)
		return nil, false
	}
	return func() { s.leave(lane, now, a.uptime()) }, true
}

func (s *coreShare) longestWait(like likeness, now time.Duration) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.costly.like != like || now-s.costly.endedAt > backlogWait {
		return backlogWait
	}
	return max(answerWithin-s.costly.took, leastCoreWait)
}

func (s *coreShare) enter(lane coreLane, now time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	running, most := 0, likeHandlersPerCore*s.count
	if lane.quick {
		most = quickHandlersPerCore * s.count
	}
	for _, began := range s.began[lane] {
		if age := now - began; age >= helpAfter && age < countsFor {
			running++
		}
	}
	if running >= most {
		if _, waiting := s.read(); waiting >= s.count {
			return false
		}
	}
	s.began[lane] = append(s.began[lane], now)
	return true
}

func (s *coreShare) leave(lane coreLane, began, now time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if took := now - began; took > answerWithin-backlogWait {
		s.costly.like, s.costly.took, s.costly.endedAt = lane.likeness, took, now
	}
	i := slices.Index(s.began[lane], began)
	if s.began[lane] = slices.Delete(s.began[lane], i, i+1); len(s.began[lane]) == 0 {
		delete(s.began, lane)
	}
}
