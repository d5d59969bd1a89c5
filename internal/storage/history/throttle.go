package history

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/platform/threads"
)

// These are bytes a second. At the least rate, a server's year of history is repaired in two days.
const (
	leastRepairRate = 16 << 20
	mostRate        = 2 << 30
)

const (
	adjustEvery       = 50 * time.Millisecond
	speedUp, slowDown = 1.08, 0.8
	// credit is how far work may run ahead of its rate, which saves short sleeps.
	credit = time.Millisecond
)

// throttle lets background work go faster until callers' saves slow down, and then eases off.
type throttle struct {
	clock env.Clock
	slow  func(now time.Duration) bool

	mu                sync.Mutex
	rate, least, most float64
	// paidUntil is when the work so far has had its time. held says that some had to wait since adjustedAt.
	paidUntil, adjustedAt time.Duration
	held                  bool
}

func (t *throttle) init(clock env.Clock, slow func(time.Duration) bool) {
	t.clock, t.slow = clock, slow
}

func (t *throttle) bound(least, most float64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.least, t.most, t.rate = least, most, min(max(t.rate, least), most)
}

// pay waits for as long as some bytes of work should take.
func (t *throttle) pay(ctx context.Context, bytes int) error {
	if pause := t.reserve(bytes); pause > credit {
		syncx.Sleep(ctx, pause)
	} else {
		runtime.Gosched()
	}
	threads.GiveWay(ctx)
	return ctx.Err()
}

func (t *throttle) reserve(bytes int) time.Duration {
	now := t.clock.Uptime()
	t.mu.Lock()
	defer t.mu.Unlock()
	if now-t.adjustedAt >= adjustEvery {
		// A rate that holds nothing back must not rise, or easing off would take long to bite.
		if t.slow(now) {
			t.rate *= slowDown
		} else if t.held {
			t.rate *= speedUp
		}
		t.rate, t.adjustedAt, t.held = min(max(t.rate, t.least), t.most), now, false
	}
	t.paidUntil = max(t.paidUntil, now-credit) + time.Duration(float64(bytes)/t.rate*float64(time.Second))
	t.held = t.held || t.paidUntil > now
	return t.paidUntil - now
}
