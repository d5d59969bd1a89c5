package edge

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

const (
	// Monotonic clocks differ by at most one part in drift.
	drift = 100
	// leap is more than the lower bound loses between heartbeats.
	leap = 40 * time.Millisecond
)

// siteClock bounds the site's time by its last word and the uptime since, so the tractor's own wall clock may be wrong by any amount.
type siteClock struct {
	env.Clock
	last atomic.Pointer[timeReading]
	// earlier is what the last process of this boot knew. Its upper bound only keeps Now in check: a machine that was
	// rolled back has the same boot id, so no action may start by it.
	earlier timeReading
	// boot tells this boot of the computer from others.
	boot uint64
	// awaitedAt is the uptime of the next time that the host waits for.
	awaitedAt atomic.Int64
	// leapt says that what was planned or kept by the earlier bounds is off.
	leapt, flushDue syncx.Bell
}

// timeReading is what was known at an uptime.
type timeReading struct {
	env.Bounds
	at time.Duration
	// reckoned is the site's time if the clocks have not drifted.
	reckoned time.Time
}

func newSiteClock(own env.Clock) *siteClock {
	c := &siteClock{Clock: own, earlier: timeReading{Bounds: env.Unbounded}, leapt: syncx.NewBell(), flushDue: syncx.NewBell()}
	c.last.Store(&timeReading{Bounds: env.Unbounded})
	return c
}

// timeWord is a message with bounds on the site's time.
type timeWord interface {
	GetReachedUnixMs() int64
	GetUnreachedUnixMs() int64
}

// hear takes the site's word, which has just come and was asked for at an uptime.
func (c *siteClock) hear(word timeWord, asked time.Duration) {
	for word.GetReachedUnixMs() != 0 {
		last, now := c.last.Load(), c.Uptime()
		known, took := last.asOf(now), now-asked
		heard := env.Bounds{Earliest: time.UnixMilli(word.GetReachedUnixMs()), Latest: time.UnixMilli(word.GetUnreachedUnixMs()).Add(took + took/(drift-1))}
		reckoned := heard.Earliest
		// The last answer before a lane is often a slow one. If it contradicts what was known, the site's clock has been set.
		if !known.Earliest.After(heard.Latest) && !known.Latest.Before(heard.Earliest) {
			reckoned = known.reckon(reckoned, took)
			heard = env.Bounds{Earliest: known.Clamp(heard.Earliest), Latest: known.Clamp(heard.Latest)}
		}
		if c.last.CompareAndSwap(last, &timeReading{heard, now, heard.Clamp(reckoned)}) {
			if heard.Earliest.Sub(known.Earliest).Abs() > leap {
				c.leapt.Ring()
				c.flushDue.Ring()
			}
			return
		}
	}
}

// hearOneClock is hear for a server that gives no bounds: it has too few others to compare its clock with.
func (c *siteClock) hearOneClock(said time.Time, asked time.Duration) {
	last := c.last.Load()
	now := last.asOf(c.Uptime())
	now.reckoned = now.reckon(said, now.at-asked)
	c.last.CompareAndSwap(last, &now) // Any word that has come meanwhile is better.
}

// Bounds is for env.BoundsOf.
func (c *siteClock) Bounds() env.Bounds { return c.reading().Bounds }

func (c *siteClock) reading() timeReading { return c.last.Load().asOf(c.Uptime()) }

func (r timeReading) bounded() bool { return !r.Latest.Equal(env.Unbounded.Latest) }

// reckon moves the reckoning no further than an answer that took so long calls for.
func (r timeReading) reckon(said time.Time, took time.Duration) time.Time {
	return env.Bounds{Earliest: said, Latest: said.Add(took)}.Clamp(r.reckoned)
}

func (r timeReading) asOf(uptime time.Duration) timeReading {
	since := uptime - r.at
	now := timeReading{r.Bounds, uptime, r.reckoned.Add(since)}
	if !now.Earliest.IsZero() {
		now.Earliest = now.Earliest.Add(since - since/drift)
	}
	if now.bounded() {
		now.Latest = now.Latest.Add(since + since/(drift-1))
	}
	return now
}

// Now is the tractor's own time, as far as that can be the site's. With no upper bound it leaves out the time that the tractor
// was off, since a wall clock that has gone wrong shows a stop too.
func (c *siteClock) Now() time.Time {
	known := c.likely()
	if !known.bounded() && !known.Earliest.IsZero() {
		return known.reckoned
	}
	return known.Clamp(c.Clock.Now())
}

func (c *siteClock) moment() *tesselv1.Uptime {
	return &tesselv1.Uptime{Boot: c.boot, Ms: uint64(c.Uptime().Milliseconds())}
}

// hearTime takes the site's time from an answer that has just come.
func (l *ledger) hearTime(standing *pb.Standing, asked time.Duration) {
	if l.clock.hear(standing, asked); standing.Inbox == nil {
		return
	}
	if standing.ReachedUnixMs == 0 {
		l.clock.hearOneClock(time.UnixMilli(standing.Inbox.ReadAtUnixMs), asked)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.heardTime = true
	l.changed.Fire()
}

// SiteTime implements host.Provisional. Until the site is heard, the spool may know a later time than the clock has kept.
func (s localShard) SiteTime() time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	reckoned := s.clock.reading().reckoned
	if spooled := time.UnixMilli(s.inboxTime()); !s.heardTime && spooled.After(reckoned) {
		return spooled
	}
	return reckoned
}

// Undated implements host.Provisional.
func (l *ledger) Undated() *tesselv1.Uptime {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.heardTime || l.clock.likely().bounded() {
		return nil
	}
	return l.clock.moment()
}

// Age implements host.Provisional.
func (s localShard) Age(then *tesselv1.Uptime) (time.Duration, bool) {
	return commitment.Age(then, s.clock.moment())
}

// likely is the reading, with the last process's upper bound until the site is heard.
func (c *siteClock) likely() timeReading {
	now := c.reading()
	if !now.bounded() {
		now.Latest = c.earlier.asOf(now.at).Latest
	}
	return now
}

// AwaitsTime implements host.Provisional.
func (s localShard) AwaitsTime(wait time.Duration) {
	c := s.clock
	now, before := c.Uptime(), time.Duration(c.awaitedAt.Load())
	if at := now + min(wait, limits.MaxTractorLease); before <= now || at < before {
		c.awaitedAt.Store(int64(at))
	}
}

// followLeaps has the host set its alarms anew.
func (t *Tractor) followLeaps(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-t.ledger.clock.leapt:
		}
		if t.ledger.hasWork() {
			t.host.Resume(t.cfg.Subject)
		}
	}
}
