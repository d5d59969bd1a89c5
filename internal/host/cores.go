package host

import (
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/host/base"
	"github.com/tessel-freight/tessel/internal/host/kinds"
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
	kind    *kinds.Kind
	command string
	size    int
}

// coreLane has like requests take turns. Subjects whose last request was quick have a narrower one besides.
type coreLane struct {
	likeness
	quick bool
}

// corePlace is a request's place in its lane.
type corePlace struct {
	lane coreLane
	// began is an uptime.
	began time.Duration
	// computing is unset while it hands on replies or steps, or waits for a lock. On full cores cheap requests take long
	// there too. If that counted they would hold each other back, and those that ask again would keep the locks busy.
	computing atomic.Bool
}

// setComputing does nothing for a step that has no place.
func (p *corePlace) setComputing(is bool) {
	if p != nil {
		p.computing.Store(is)
	}
}

// coreShare is used only while the host has more helpers than cores.
type coreShare struct {
	base.Cores

	mu     sync.Mutex
	places map[coreLane][]*corePlace
	// costly is the last handler that took long enough to shorten a wait.
	costly struct {
		like          likeness
		took, endedAt time.Duration
	}
}

func (a *incarnation) likenessOf(r *request) likeness {
	return likeness{a.kind, r.send.Command, bits.Len(uint(len(r.send.Data))) / 4}
}

// takeCore reports whether a request's handler may start now. If place is not nil, it must be left when that has returned.
func (a *incarnation) takeCore(r *request) (place *corePlace, ok bool) {
	h := a.table.host
	s := &h.cores
	// A trial that is not used must be saved again.
	if s.Read == nil || int(h.helpers.Load()) < s.Count && !r.awaitedCore || a.trial != nil {
		return nil, true
	}
	like, now := a.likenessOf(r), a.uptime()
	if r.awaitedCore {
		wait := s.longestWait(like, now)
		a.shed(wait, func() *tesselv1.Refusal {
			return refusal.New(refusal.Overloaded, "host %s has more such requests than its cores can run, and this one waited for over %v", h.Self.Name, wait.Round(time.Millisecond))
		})
	}
	place = &corePlace{lane: coreLane{like, a.wasQuick}, began: now}
	entered := a.waiting.first == r && s.enter(place)
	if !entered && a.waiting.first == r && place.lane.quick {
		place.lane.quick = false
		entered = s.enter(place)
	}
	if !entered {
		if a.waiting.first != nil {
			a.waiting.first.awaitedCore = true
		}
		a.setAlarm(now + coresPoll)
		return nil, false
	}
	return place, true
}

func (h *Host) leaveCore(place *corePlace) {
	place.setComputing(false)
	h.cores.leave(place, h.Clock.Uptime())
}

func (s *coreShare) longestWait(like likeness, now time.Duration) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.costly.like != like || now-s.costly.endedAt > backlogWait {
		return backlogWait
	}
	return max(answerWithin-s.costly.took, leastCoreWait)
}

func (s *coreShare) enter(place *corePlace) bool {
	lane, now := place.lane, place.began
	s.mu.Lock()
	defer s.mu.Unlock()
	running, most := 0, likeHandlersPerCore*s.Count
	if lane.quick {
		most = quickHandlersPerCore * s.Count
	}
	for _, other := range s.places[lane] {
		if age := now - other.began; age >= helpAfter && age < countsFor && other.computing.Load() {
			running++
		}
	}
	if running >= most {
		if _, waiting := s.Read(); waiting >= s.Count {
			return false
		}
	}
	s.places[lane] = append(s.places[lane], place)
	return true
}

func (s *coreShare) leave(place *corePlace, now time.Duration) {
	lane := place.lane
	s.mu.Lock()
	defer s.mu.Unlock()
	if took := now - place.began; took > answerWithin-backlogWait {
		s.costly.like, s.costly.took, s.costly.endedAt = lane.likeness, took, now
	}
	i := slices.Index(s.places[lane], place)
	if s.places[lane] = slices.Delete(s.places[lane], i, i+1); len(s.places[lane]) == 0 {
		delete(s.places, lane)
	}
}
