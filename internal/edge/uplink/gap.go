package uplink

import (
	"context"
	"time"

	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// maxGapTicks is the longest gap between sessions that callers wait out. It outlasts the longest pause before a redial.
const maxGapTicks = int((longRedial + 500*time.Millisecond) / tick)

func (c *Client) countGap() {
	if c.session != nil {
		return
	}
	if c.gapTicks++; c.gapTicks == maxGapTicks {
		c.changed.Fire()
	}
}

// Try makes a call on the session, and again on the next one if that ends and the call is refused as offline.
// Clients do not retry that refusal, so a restart of the tractor or of a server must not cause it.
func (c *Client) Try(ctx context.Context, call func(*Session) error) error {
	for s := c.awaitBriefly(ctx); s != nil; s = c.awaitBriefly(ctx) {
		if err := call(s); !refusal.Is(err, refusal.Offline) || s.ctx.Err() == nil {
			return err
		}
	}
	return Offline()
}

// awaitBriefly returns nil once the gap is too long, and so at once for a tractor that has been away for a while.
func (c *Client) awaitBriefly(ctx context.Context) *Session {
	for life := c.tasks.Context(); ctx.Err() == nil && life.Err() == nil; {
		changed := c.changed.Next()
		c.mu.Lock()
		s, gap := c.session, c.gapTicks
		c.mu.Unlock()
		if s != nil || gap >= maxGapTicks {
			return s
		}
		select {
		case <-changed:
		case <-ctx.Done():
		case <-life.Done():
		}
	}
	return nil
}
