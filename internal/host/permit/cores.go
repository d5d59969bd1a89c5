// Package permit holds back requests that would overload a host's cores or a shard's log, while they can still be refused.
package permit

import (
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/host/base"
	"github.com/tessel-freight/tessel/internal/host/kinds"
)

// A host adds workers so that a slow handler holds up no other. But handlers that compute only slow each other down, and all
// end after their servers have given up, when none can be refused any more. So while goroutines wait for cores, only a
// few like requests are in their handlers at once. The rest wait, and can be refused. Other sorts pass them.

const (
	// likeHandlersPerCore leaves room for some that wait.
	likeHandlersPerCore = 2
	// quickHandlersPerCore is low, since a request may be costly though the last was not.
	quickHandlersPerCore = 1
	// A handler counts once it has run for QuickHandler, and until countsFor, so that a few which never return shut out nobody.
	// That is longer than any request waits for a core, or more of one burst would join those that are slow.
	countsFor = BacklogWait + time.Second
	// A request that waited is not begun if it would end after answerWithin, going by the last like it. It may always wait for leastCoreWait.
	answerWithin, leastCoreWait = 4 * time.Second, time.Second
	// BacklogWait is how long a request may wait to be decided. A little later its caller could only be told "unknown".
	BacklogWait = 3 * time.Second
	// QuickHandler is the longest that one may take and not count.
	QuickHandler = time.Millisecond
	// Poll is how often a subject that was held back asks again.
	Poll = 20 * time.Millisecond
)

// coreLane has like requests take turns. Subjects whose last request was quick have a narrower one besides.
type coreLane struct {
	Likeness
	quick bool
}

// Place is a request's place in its lane.
type Place struct {
	lane coreLane
	// began is an uptime.
	began time.Duration
	// computing is unset while it hands on replies or steps, or waits for a lock. On full cores cheap requests take long
	// there too. If that counted they would hold each other back, and those that ask again would keep the locks busy.
	computing atomic.Bool
}

// SetComputing does nothing for a step that has no place.
func (p *Place) SetComputing(is bool) {
	if p != nil {
		p.computing.Store(is)
	}
}

// LongestWait is how long a request may wait for a core.
func (s *Cores) LongestWait(like Likeness, now time.Duration) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.costly.like != like || now-s.costly.endedAt > BacklogWait {
		return BacklogWait
	}
	return max(answerWithin-s.costly.took, leastCoreWait)
}

func (s *Cores) enter(place *Place) bool {
	lane, now := place.lane, place.began
	s.mu.Lock()
	defer s.mu.Unlock()
	running, most := 0, likeHandlersPerCore*s.Count
	if lane.quick {
		most = quickHandlersPerCore * s.Count
	}
	for _, other := range s.places[lane] {
		if age := now - other.began; age >= QuickHandler && age < countsFor && other.computing.Load() {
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

// Leave ends a handler's run.
func (s *Cores) Leave(place *Place, now time.Duration) {
	place.SetComputing(false)
	lane := place.lane
	s.mu.Lock()
	defer s.mu.Unlock()
	if took := now - place.began; took > answerWithin-BacklogWait {
		s.costly.like, s.costly.took, s.costly.endedAt = lane.Likeness, took, now
	}
	i := slices.Index(s.places[lane], place)
	if s.places[lane] = slices.Delete(s.places[lane], i, i+1); len(s.places[lane]) == 0 {
		delete(s.places, lane)
	}
}

// Likeness groups the requests that may cost about the same.
type Likeness struct {
	kind    *kinds.Kind
	command string
	size    int
}

// LikenessOf gives that of a request to a subject of a kind.
func LikenessOf(k *kinds.Kind, send *tesselv1.SendRequest) Likeness {
	return Likeness{k, send.Command, bits.Len(uint(len(send.Data))) / 4}
}

// Cores shares a host's cores among handlers. It is safe for concurrent use.
type Cores struct {
	base.Cores
	// Helpers counts the workers beyond the first of each shard.
	Helpers atomic.Int32

	mu     sync.Mutex
	places map[coreLane][]*Place
	// costly is the last handler that took long enough to shorten a wait.
	costly struct {
		like          Likeness
		took, endedAt time.Duration
	}
}

// NewCores returns a host's.
func NewCores(cores base.Cores) *Cores { return &Cores{Cores: cores, places: map[coreLane][]*Place{}} }

// Scarce reports whether the host has as many helpers as cores. Until then a handler needs no place.
func (s *Cores) Scarce() bool { return s.Read != nil && int(s.Helpers.Load()) >= s.Count }

// Enter returns nil if a handler may not start now. quick says that its subject's last request was.
func (s *Cores) Enter(like Likeness, quick bool, now time.Duration) *Place {
	place := &Place{lane: coreLane{like, quick}, began: now}
	if s.enter(place) {
		return place
	} else if quick {
		return s.Enter(like, false, now)
	}
	return nil
}
