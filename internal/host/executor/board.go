package executor

import (
	"context"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// A tractor's releases are saved ahead, and each has a goroutine that waits for its lease, for its target and for room.

// mostQueued is how many may wait for room, since a power cut puts them in doubt. Those that wait for anything else do not count.
const mostQueued = 16

// board is a destination's part of that.
type board struct {
	// entering is closed when a call may fit. It is nil while none waits.
	entering chan struct{}
	// queued counts the calls that wait for that.
	queued int
}

func (b *board) setQueued(c *Call, queued bool) {
	if c.queued {
		b.queued--
	}
	if c.queued = queued; queued {
		b.queued++
	}
}

func (b *board) admit() {
	if b.entering != nil {
		close(b.entering)
		b.entering = nil
	}
}

func (c *Call) heedTerms(of *tesselv1.Commitment) {
	c.urgent = of.Promise.StartsOffline && !c.retried
	c.ahead = commitment.AwaitsTerms(of, env.BoundsOf(c.permit.at.pool.executor.Clock).Earliest)
}

// Enter returns nil if the call may begin now, and then Do or Leave must follow. Otherwise the channel is closed when to try again.
func (c *Call) Enter() <-chan struct{} {
	d := c.permit.at
	d.lock()
	defer d.unlock()
	d.saving.remove(c)
	if d.setQueued(c, d.running >= d.callsFor(c) || !d.passes(c)); !c.queued {
		d.running++
		d.join(c)
		return nil
	}
	if d.entering == nil {
		d.entering = make(chan struct{})
	}
	return d.entering
}

// callsFor holds a halt only to the cap that its application has set.
func (d *destination) callsFor(c *Call) int {
	if c.urgent {
		return d.limit.declared
	}
	return d.calls()
}

// passes asks the breaker anew, since a release may be much older than its call.
func (d *destination) passes(c *Call) bool {
	b := &d.breaker
	if probing := c.probe && c.era == b.era; b.open && !probing && !c.urgent && d.pool.executor.now() < b.probeAt {
		return false
	}
	d.issue(c)
	return true
}

// AwaitTarget sits out the wait that the destination has asked for, however that is lengthened meanwhile. It does not
// heed one that begins after that, or a call that is put off time after time would keep all others from their turn.
func (c *Call) AwaitTarget(ctx context.Context) (waited bool) {
	d := c.permit.at
	look := func() (since, left time.Duration) {
		d.pool.mu.Lock()
		defer d.pool.mu.Unlock()
		return d.hold.since, d.hold.until - d.pool.executor.now()
	}
	first, left := look()
	for since := first; since == first && left > 0 && syncx.Sleep(ctx, left); since, left = look() {
		waited = true
	}
	return waited
}
