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
	// A handler counts once it has run for helpAfter, and until countsFor, so that a few which never return shut out nobody.
	countsFor = time.Second
	// coresPoll is how often a subject that was held back asks again.
	coresPoll = 20 * time.Millisecond
)

// likeness groups the requests that may cost about the same.
type likeness struct {
	kind    *hostedKind
	command string
	size    int
}

// coreShare is used only while the host has more helpers than cores.
type coreShare struct {
	read  env.Cores
	count int

	mu sync.Mutex
	// began has the uptimes at which the running handlers did.
	began map[likeness][]time.Duration
}

// takeCore reports whether a request's handler may start now. If leave is not nil, it must be called when that has returned.
func (a *incarnation) takeCore(r *request) (leave func(), ok bool) {
	h := a.table.host
	s := &h.cores
	// A trial that is not used must be saved again.
	if s.read == nil || int(h.helpers.Load()) < s.count || a.trial != nil {
		return nil, true
	}
	like, now := likeness{a.kind, r.send.Command, bits.Len(uint(len(r.send.Data))) / 4}, a.uptime()
	if !s.enter(like, now) {
		a.shed(func() *tesselv1.Refusal {
			return refusal.New(refusal.Overloaded, "host %s has more such requests than its cores can run, and this one waited for over %v", h.self.Name, backlogWait)
		})
		a.setAlarm(now + coresPoll)
		return nil, false
	}
	return func() { s.leave(like, now) }, true
}

func (s *coreShare) enter(like likeness, now time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	running := 0
	for _, began := range s.began[like] {
		if age := now - began; age >= helpAfter && age < countsFor {
			running++
		}
	}
	if running >= likeHandlersPerCore*s.count {
		if _, waiting := s.read(); waiting >= s.count {
			return false
		}
	}
	s.began[like] = append(s.began[like], now)
	return true
}

func (s *coreShare) leave(like likeness, began time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.Index(s.began[like], began)
	if s.began[like] = slices.Delete(s.began[like], i, i+1); len(s.began[like]) == 0 {
		delete(s.began, like)
	}
}
