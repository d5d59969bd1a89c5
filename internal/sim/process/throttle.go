package process

import (
	"context"
	"time"

	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// throttlePeriod is that of Linux's CPU quotas.
const throttlePeriod = 100 * time.Millisecond

// throttle freezes the process for a share of each period, until the next call.
func (s *machine) throttle(frozen float64) {
	if s.throttling != nil {
		s.throttling.Stop()
		s.throttling = nil
	}
	if frozen == 0 {
		return
	}
	pause := time.Duration(frozen * float64(throttlePeriod))
	s.throttling = syncx.NewGroup()
	s.throttling.Go(func(ctx context.Context) {
		for syncx.Sleep(ctx, throttlePeriod-pause) {
			s.signalIfAwake(s.process.Freeze)
			syncx.Sleep(ctx, pause)
			s.signalIfAwake(s.process.Thaw)
		}
	})
}

// signalIfAwake leaves alone a process that another fault has killed or paused.
func (s *machine) signalIfAwake(signal func() error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.pipe != nil && !s.paused {
		_ = signal() // Failure tells of a process that has ended.
	}
}
