package process

import (
	"context"
	"time"

	"github.com/tessel-freight/tessel/internal/wait"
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
	s.throttling = wait.NewGroup()
	s.throttling.Go(func(ctx context.Context) {
		for wait.Sleep(ctx, throttlePeriod-pause) {
			s.signalIfAwake(s.process.Freeze)
			wait.Sleep(ctx, pause)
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
