package host

import (
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// A step that is sent cannot be refused, and its server gives up on it after a few seconds. So a shard is sent no more
// large steps at once than it has saved in about the last second. Requests like theirs wait, and can be refused. Other sorts pass them.
const (
	largeStepBytes = 16 << 10
	// leastUnsavedBytes may always be under way.
	leastUnsavedBytes = 1 << 20
	savingSpan        = time.Second / 2
	// largeWait leaves a request time for the steps ahead, and for its own.
	largeWait = 2 * time.Second
)

// largeSteps is what a table knows of the large steps that answer requests. The table's lock guards all but unsaved.
type largeSteps struct {
	unsaved atomic.Int64
	// likes has the sorts of their requests, since there were last none.
	likes map[likeness]bool
	// saved has the bytes of the span with this number, and of the one before.
	span  int64
	saved [2]int64
}

func (l *largeSteps) sent(like likeness, bytes int64) {
	if l.likes == nil {
		l.likes = map[likeness]bool{}
	}
	l.likes[like] = true
	l.unsaved.Add(bytes)
}

func (l *largeSteps) landed(bytes int64, now time.Duration) {
	l.advance(now)
	if l.saved[0] += bytes; l.unsaved.Add(-bytes) == 0 {
		clear(l.likes)
	}
}

func (l *largeSteps) advance(now time.Duration) {
	switch span := int64(now / savingSpan); {
	case span == l.span+1:
		l.span, l.saved = span, [2]int64{0, l.saved[0]}
	case span > l.span:
		l.span, l.saved = span, [2]int64{}
	}
}

// shardHasRoom reports whether a request's step could be saved soon. If not, it arranges to look again.
func (a *incarnation) shardHasRoom(r *request) bool {
	t := a.table
	l := &t.outgoing.large
	// A tractor saves on board, and a trial that is not used must be saved again.
	if l.unsaved.Load() < leastUnsavedBytes || t.Policy.Provisional || a.trial != nil {
		return true
	}
	t.mu.Lock()
	l.advance(a.uptime())
	like, room := l.likes[a.likenessOf(r)], l.unsaved.Load() < l.saved[0]+l.saved[1]
	t.mu.Unlock()
	if !like {
		return true
	}
	a.shed(largeWait, func() *tesselv1.Refusal {
		return refusal.New(refusal.Overloaded, "shard %d has more large requests than it can save, and this one waited for over %v", t.Number, largeWait)
	})
	if room = room && a.waiting.first == r; !room {
		a.setAlarm(a.uptime() + coresPoll)
	}
	return room
}
