package replica

import (
	"context"
	"time"

	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

const longestRest = 2 * time.Second

// turns paces work that all of a server's leaders would otherwise do at once. Its capacity is how many may.
type turns chan struct{}

// take does the work unless ctx ends first. It then rests for as long again, so a busy site gets less of it.
func (t turns) take(ctx context.Context, clock env.Clock, work func()) {
	select {
	case t <- struct{}{}:
		defer func() { <-t }()
	case <-ctx.Done():
		return
	}
	began := clock.Uptime()
	work()
	syncx.Sleep(ctx, min(clock.Uptime()-began, longestRest))
}
