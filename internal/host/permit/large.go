package permit

import (
	"sync"
	"sync/atomic"
	"time"
)

// A step that is sent cannot be refused, and its server gives up on it after a few seconds. So a shard is sent no more
// large steps at once than it has saved in about the last second. Requests like theirs wait, and can be refused. Other sorts pass them.
const (
	// LargeStepBytes is the size from which a step counts.
	LargeStepBytes = 16 << 10
	// leastUnsavedBytes may always be under way.
	leastUnsavedBytes = 1 << 20
	savingSpan        = time.Second / 2
	// LargeWait leaves a request time for the steps ahead, and for its own.
	LargeWait = 2 * time.Second
)

func (l *LargeSteps) advance(now time.Duration) {
	switch span := int64(now / savingSpan); {
	case span == l.span+1:
		l.span, l.saved = span, [2]int64{0, l.saved[0]}
	case span > l.span:
		l.span, l.saved = span, [2]int64{}
	}
}

// LargeSteps is what a host knows of one shard's large steps that answer requests. It is safe for concurrent use.
type LargeSteps struct {
	unsaved atomic.Int64

	mu sync.Mutex
	// likes has the sorts of their requests, since there were last none.
	likes map[Likeness]bool
	// saved has the bytes of the span with this number, and of the one before.
	span  int64
	saved [2]int64
}

// Sent counts a step as it is proposed.
func (l *LargeSteps) Sent(like Likeness, bytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.likes == nil {
		l.likes = map[Likeness]bool{}
	}
	l.likes[like] = true
	l.unsaved.Add(bytes)
}

// Answered counts the bytes of those that have their results.
func (l *LargeSteps) Answered(bytes int64, now time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.advance(now)
	if l.saved[0] += bytes; l.unsaved.Add(-bytes) == 0 {
		clear(l.likes)
	}
}

// Few reports whether so few are unsaved that any request may go on.
func (l *LargeSteps) Few() bool { return l.unsaved.Load() < leastUnsavedBytes }

// Admits reports whether a request is like those that are unsaved, and whether there is room for one that is.
func (l *LargeSteps) Admits(like Likeness, now time.Duration) (alike, room bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.advance(now)
	return l.likes[like], l.unsaved.Load() < l.saved[0]+l.saved[1]
}
