package s3

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/storage/archive"
)

// A write of under smallBytes takes no turn, so that a backup's points do not wait behind segments.
const smallBytes = 256 << 10

// gate lets fewer writes share a link that has proved too slow for them. A write that fits in the
// network's buffers shows no progress, so one among many looks just like one to a store that hangs.
type gate struct {
	mu sync.Mutex
	// most is 0 until a write has timed out, and then bounds those that are open.
	open, most int
	freed      syncx.Signal
}

func (g *gate) pass(ctx context.Context, size int64, write func(context.Context, *archive.Watch) error) error {
	large := size >= smallBytes
	if large && !g.enter(ctx) {
		return ctx.Err()
	}
	began := time.Now()
	ctx, watch := archive.Watched(ctx, size)
	err := watch.End(write(ctx, watch))
	if large {
		// Each that is quick admits one more, which may double the time that the next ones take.
		g.leave(errors.Is(err, archive.ErrSilent), err == nil && time.Since(began) < watch.Patience/3)
	}
	return err
}

func (g *gate) enter(ctx context.Context) bool {
	for {
		freed := g.freed.Next()
		g.mu.Lock()
		admitted := g.most == 0 || g.open < g.most
		if admitted {
			g.open++
		}
		g.mu.Unlock()
		if admitted {
			return true
		}
		select {
		case <-freed:
		case <-ctx.Done():
			return false
		}
	}
}

func (g *gate) leave(silent, quick bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if silent {
		g.most = 1
	} else if quick && g.open == g.most {
		g.most++
	}
	g.open--
	g.freed.Fire()
}
