package tesseltest

import (
	"sync/atomic"
	"time"
)

// clock has a wall time that only the test moves, so that a day passes in one
// step. Its uptime is the fake time that the host's own timers run on.
type clock struct {
	booted   time.Time
	unixNano atomic.Int64
}

var start = time.Date(2030, time.January, 1, 10, 0, 0, 0, time.UTC)

func newClock() *clock {
	c := &clock{booted: time.Now()}
	c.set(start)
	return c
}

func (c *clock) set(now time.Time) { c.unixNano.Store(now.UnixNano()) }

func (c *clock) Now() time.Time { return time.Unix(0, c.unixNano.Load()).UTC() }

func (c *clock) Uptime() time.Duration { return time.Since(c.booted) }

// shardMS is the shard's own clock, which times retries. It too moves only when the test says so.
func (c *clock) shardMS() uint64 { return uint64(c.Now().Sub(start).Milliseconds()) }
