package executor

import (
	"time"

	"github.com/tessel-freight/tessel/internal/platform/pace"
)

const (
	// firstWindow is how many calls follow a probe that succeeds.
	firstWindow = 2
	// gentleGrowth is what a success adds to a window that is past its threshold, and what a slow save takes from it.
	gentleGrowth = 1.0 / 8
	// However slow saves are, a backlog may go at leastRate calls a second. That grows by rateStep
	// for each second in which its queue does not shrink at a pace that would end it in longestBacklog.
	leastRate, rateStep = 200, 50
	longestBacklog      = 5 * time.Minute
)

// catchUp paces the backlog that an outage leaves, and is on until nothing waits. Its window grows with each success, as in TCP:
// it doubles up to half the size at which the target last failed, and grows gently from there. It shrinks while saves
// are slower than they were, so that the backlog does not crowd out callers; see journal/callers-first.md.
type catchUp struct {
	on                bool
	window, threshold float64
	// saves times the releases, and spacing is the average time between successes.
	saves                pace.Gauge
	spacing, succeededAt time.Duration
	floor                floor
}

// halt comes as the breaker opens.
func (c *catchUp) halt(most int) {
	c.on, c.threshold = true, float64(c.within(most))/2
}

// begin comes as it closes.
func (c *catchUp) begin(waiting int, now time.Duration) {
	c.window, c.spacing, c.succeededAt, c.floor = firstWindow, 0, now, floor{leastRate, waiting, waiting, now}
}

func (c *catchUp) within(calls int) int {
	if !c.on {
		return calls
	}
	return min(calls, int(c.window))
}

func (c *catchUp) widen(calls int) { c.window += float64(calls) }

// count takes a success, while some subjects wait.
func (c *catchUp) count(waiting, most int, now time.Duration) {
	if !c.on {
		return
	}
	c.spacing += (min(now-c.succeededAt, time.Second) - c.spacing) / 32
	c.succeededAt = now
	c.floor.review(waiting, now)
	switch {
	case c.saves.Slow() && c.spacing.Seconds()*c.floor.rate < 1:
		c.window = max(c.window-gentleGrowth, 1)
		c.threshold = min(c.threshold, c.window)
	case c.window < c.threshold:
		c.window++
	default:
		c.window = min(c.window+gentleGrowth, float64(most))
	}
}

// floor is the rate below which a backlog does not yield to callers, so that it cannot starve.
type floor struct {
	rate float64
	// waiting is how many subjects waited at reviewedAt, and peak the most that have.
	waiting, peak int
	reviewedAt    time.Duration
}

func (f *floor) review(waiting int, now time.Duration) {
	span := now - f.reviewedAt
	if span < time.Second {
		return
	}
	if gained := float64(f.waiting - waiting); gained > float64(f.peak)*span.Seconds()/longestBacklog.Seconds() {
		f.rate = max(f.rate-rateStep, leastRate)
	} else {
		f.rate += rateStep
	}
	f.waiting, f.peak, f.reviewedAt = waiting, max(f.peak, waiting), now
}
