package fault

import (
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/platform/env"
)

// Skipper lets time pass on some machines' clocks while nothing runs, as when they are all suspended.
type Skipper struct{ skipped atomic.Int64 }

// Skip moves on both the wall clock and the uptime of every clock that the skipper has wrapped.
func (s *Skipper) Skip(span time.Duration) { s.skipped.Add(int64(span)) }

// Wrap returns a clock that follows the skipper.
func (s *Skipper) Wrap(clock env.Clock) env.Clock { return skippingClock{clock, s} }

type skippingClock struct {
	env.Clock
	skipper *Skipper
}

func (c skippingClock) ahead() time.Duration  { return time.Duration(c.skipper.skipped.Load()) }
func (c skippingClock) Now() time.Time        { return c.Clock.Now().Add(c.ahead()) }
func (c skippingClock) Uptime() time.Duration { return c.Clock.Uptime() + c.ahead() }
