package fault

import (
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/platform/env"
)

// Clock is an env.Clock whose wall time can jump. Its uptime never does.
type Clock struct {
	env.Clock
	offset atomic.Int64
}

// NewClock returns a clock that agrees with base until it jumps.
func NewClock(base env.Clock) *Clock { return &Clock{Clock: base} }

// Jump moves the wall time, backwards if by is negative. Jumps add up.
func (c *Clock) Jump(by time.Duration) { c.offset.Add(int64(by)) }

// Now returns the wall time after all jumps.
func (c *Clock) Now() time.Time { return c.Clock.Now().Add(time.Duration(c.offset.Load())) }

// NewFakeClock returns the clock of a machine that boots now. It reads only
// package time, so inside a synctest bubble it follows the bubble's time.
func NewFakeClock() env.Clock { return fakeClock{booted: time.Now()} }

type fakeClock struct{ booted time.Time }

func (fakeClock) Now() time.Time          { return time.Now().Round(0) }
func (c fakeClock) Uptime() time.Duration { return time.Since(c.booted) }
