// Package sitetime gives each process the wall time of its site, so that one
// server's wrong clock neither fires timers nor puts them off.
//
// A process asks each server for its wall clock once a second. An answer places
// that clock within a range as wide as the round trip. The site's time is the
// median of the process's own clock and the servers', where each of those counts
// as the point of its range that is nearest to the process's own. So a clock that
// agrees with the others is used exactly as it is. A tie goes to the earlier time.
//
// The median counts only while most of the site's servers' clocks are near it. A worker's own has no vote. Otherwise several are
// wrong or away, and the last time that most agreed on runs on by the monotonic clock.
package sitetime

import (
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/platform/env"
)

// Clock is an env.Clock that tells the site's time. It is safe for concurrent use.
type Clock struct {
	env.Clock
	// began is the origin of a monotonic reading that is cheaper than Uptime.
	began time.Time
	// median is nil until a server has answered.
	median atomic.Pointer[estimate]
}

// estimate is what a vote says of the site's time at Clock.began.
type estimate struct {
	bounds
	// reached is a time that the median had surely come to. An own clock that is later may be ahead by a round trip.
	reached time.Time
}

// bounds say between which times a wall clock stood at Clock.began.
type bounds struct{ earliest, latest time.Time }

func (b bounds) clamp(t time.Time) time.Time {
	return env.Bounds{Earliest: b.earliest, Latest: b.latest}.Clamp(t)
}

func (b bounds) contains(inner bounds) bool {
	return !inner.earliest.Before(b.earliest) && !inner.latest.After(b.latest)
}

// Now returns the site's time, or the machine's own while no server has answered.
func (c *Clock) Now() time.Time {
	_, site := c.read()
	return site
}

// Reached returns a time that the site's has surely come to, for what must not happen early. It is up to a round trip behind Now.
func (c *Clock) Reached() time.Time {
	since, now := time.Since(c.began), c.Now()
	if median := c.median.Load(); median != nil {
		return earlier(now, median.reached.Add(since))
	}
	return now
}

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

// Skew is how far the machine's own clock is ahead of the site's time.
func (c *Clock) Skew() time.Duration {
	own, site := c.read()
	return own.Sub(site)
}

func (c *Clock) read() (own, site time.Time) {
	before := time.Since(c.began)
	own = c.Clock.Now()
	median := c.median.Load()
	if median == nil {
		return own, own
	}
	if earliest := median.earliest.Add(before); own.Before(earliest) {
		return own, earliest
	}
	if !own.After(median.latest.Add(before)) {
		return own, own
	}
	// The goroutine may have been paused between the two readings.
	if latest := median.latest.Add(time.Since(c.began)); own.After(latest) {
		return own, latest
	}
	return own, own
}
