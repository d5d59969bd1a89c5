package edge

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/storage/datadir"
)

const (
	// timeFile holds a pb.KeptTime. Without it, a tractor that starts in a lane fires nothing.
	timeFile = "time"
	// Monotonic clocks differ by at most one part in drift.
	drift = 100
	// While a time is awaited, the site's is asked for and kept after half of what is left, within these limits.
	shortestTimeGap, longestTimeGap = 2 * time.Second, time.Minute
)

// siteClock bounds the site's time by its last word and the uptime since, so the tractor's own wall clock may be wrong by any amount.
type siteClock struct {
	env.Clock
	last atomic.Pointer[timeReading]
	// awaitedAt is the uptime of the next time that the host waits for.
	awaitedAt atomic.Int64
	awaited   syncx.Bell
}

// timeReading is what was known at an uptime.
type timeReading struct {
	env.Bounds
	at time.Duration
}

// openClock knows no latest time, since nothing says for how long the tractor was off, or that its disk is no old copy.
func openClock(machine env.Env, data *datadir.Folder) *siteClock {
	c, kept := &siteClock{Clock: machine.Clock, awaited: syncx.NewBell()}, new(pb.KeptTime)
	reading := timeReading{env.Unbounded, c.Uptime()}
	if data.Load(timeFile, kept) == nil {
		if reading.Earliest = time.UnixMilli(kept.ReachedUnixMs); kept.Machine == machine.Machine {
			reading.at = min(reading.at, time.Duration(kept.UptimeNs))
		}
	}
	c.last.Store(&reading)
	return c
}

// hear takes the site's word, which has just come and was asked for at an uptime.
func (c *siteClock) hear(standing *pb.Standing, asked time.Duration) {
	if standing.ReachedUnixMs == 0 {
		return
	}
	now := c.Uptime()
	took := now - asked
	heard := env.Bounds{Earliest: time.UnixMilli(standing.ReachedUnixMs), Latest: time.UnixMilli(standing.UnreachedUnixMs).Add(took + took/(drift-1))}
	// The last answer before a lane is often a slow one. If it contradicts what was known, the site's clock has been set.
	if known := c.last.Load().asOf(now); !known.Earliest.After(heard.Latest) && !known.Latest.Before(heard.Earliest) {
		heard = env.Bounds{Earliest: known.Clamp(heard.Earliest), Latest: known.Clamp(heard.Latest)}
	}
	c.last.Store(&timeReading{heard, now})
}

// Bounds is for env.BoundsOf.
func (c *siteClock) Bounds() env.Bounds { return c.last.Load().asOf(c.Uptime()) }

func (r *timeReading) asOf(uptime time.Duration) env.Bounds {
	now, since := r.Bounds, uptime-r.at
	if !now.Earliest.IsZero() {
		now.Earliest = now.Earliest.Add(since - since/drift)
	}
	if !now.Latest.Equal(env.Unbounded.Latest) {
		now.Latest = now.Latest.Add(since + since/(drift-1))
	}
	return now
}

// Now is the tractor's own time, as far as that can be the site's.
func (c *siteClock) Now() time.Time {
	own := c.Clock.Now()
	return c.Bounds().Clamp(own)
}

// AwaitsTime implements host.Provisional.
func (s localShard) AwaitsTime(wait time.Duration) {
	c := s.clock
	now, before := c.Uptime(), time.Duration(c.awaitedAt.Load())
	if at := now + min(wait, limits.MaxTractorLease); before <= now || at < before {
		c.awaitedAt.Store(int64(at))
		c.awaited.Ring()
	}
}

func (c *siteClock) untilAwaited() time.Duration {
	return time.Duration(c.awaitedAt.Load()) - c.Uptime()
}

// keepTime narrows the bounds as an awaited time nears, so that drift counts from about when the link went, and a reboot loses little.
func (t *Tractor) keepTime(ctx context.Context) {
	c := t.ledger.clock
	for next := (<-chan time.Time)(nil); ; {
		select {
		case <-ctx.Done():
			return
		case <-c.awaited:
		case <-next:
		}
		left := c.untilAwaited()
		if left <= 0 {
			continue
		}
		t.ledger.stewardDue.Ring()
		// In this order, a pause between the two readings makes the kept time earlier.
		if reached := c.Bounds().Earliest; !reached.IsZero() {
			if err := t.data.Save(timeFile, &pb.KeptTime{ReachedUnixMs: reached.UnixMilli(), Machine: t.cfg.Env.Machine, UptimeNs: int64(c.Uptime())}); err != nil {
				t.cfg.Log.Debug("keeping the site's time", "error", err)
			}
		}
		next = time.After(min(left/2, longestTimeGap))
		syncx.Sleep(ctx, shortestTimeGap)
	}
}
