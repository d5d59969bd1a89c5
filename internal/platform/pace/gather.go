package pace

import (
	"slices"
	"time"
)

const (
	// A Gatherer goes by the least of its last gatherWindows, so a stall makes it no slower.
	gatherWindow  = 50 * time.Millisecond
	gatherWindows = 4
	// A rest must be worth a timer, and gather leastGathered items.
	shortestRest, longestRest = 400 * time.Microsecond, 1500 * time.Microsecond
	leastGathered             = 4
)

// Gatherer says how long a busy stage should rest after it has passed a batch on, so that its next is larger.
// Waking a stage costs as much as several items, since its code and its data have left the core's cache.
// A rest is a small part of what items have lately had to wait anyway, so a site with time to spare gets none.
// It has no clock or lock. See journal/gathering.md.
type Gatherer struct {
	// These are of the present window.
	began                   time.Duration
	batches, items, waiting int

	rests [gatherWindows]time.Duration
	rest  time.Duration
}

// Passed counts a batch, beside so many items that still await their answers.
func (g *Gatherer) Passed(items, waiting int) {
	g.batches, g.items, g.waiting = g.batches+1, g.items+items, g.waiting+waiting
}

// Rest is one part in parts of an item's wait, or 0.
func (g *Gatherer) Rest(now time.Duration, parts int) time.Duration {
	span := now - g.began
	if span < gatherWindow {
		return g.rest
	}
	var rest time.Duration
	if g.items > 0 && span < 2*gatherWindow {
		// By Little's law, the wait is the number that wait times the gap between them.
		gap := span / time.Duration(g.items)
		rest = min(gap*time.Duration(g.waiting/g.batches/parts), longestRest)
		if rest < max(shortestRest, leastGathered*gap) {
			rest = 0
		}
	}
	copy(g.rests[1:], g.rests[:])
	g.rests[0] = rest
	*g = Gatherer{began: now, rests: g.rests, rest: slices.Min(g.rests[:])}
	return g.rest
}
