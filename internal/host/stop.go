package host

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/host/actor"
	"github.com/tessel-freight/tessel/internal/host/base"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// This file ends a tractor's actions as it stops. A call that it waits for may need a halt, so those end last.

// endPoll is how often EndActions looks.
const endPoll = 10 * time.Millisecond

// lastOutcomesTime is enough to give a handler up, and record the outcomes that waited behind it.
const lastOutcomesTime = 5 * time.Second

// EndActions gives back a subject's releases that have not started, and returns once every other has its outcome
// on the disk, or ctx ends. MayRelease must say no by then.
func (h *Host) EndActions(ctx context.Context, subject string) {
	t, awaited, over := h.runnerOf(subject), new(actor.AwaitedCalls), new(atomic.Bool)
	review := actor.Stopping{Stage: actor.StopWaits, Calls: awaited, Asker: asker(func(yes bool, _ *tesselv1.Refusal) { over.CompareAndSwap(false, yes) })}
	t.actors.EndingActions.Store(true)
	t.visitSoon(ctx, subject, actor.Stopping{Stage: actor.StopBegins, Calls: awaited})
	t.awaitOutcomes(ctx, subject, func() bool { return over.Load() || !t.visitIfAwake(subject, review) })
	t.actors.EndingHalts.Store(true)
	t.visitSoon(ctx, subject, actor.Stopping{Stage: actor.StopEnds})
	if !t.awaitOutcomes(ctx, subject, func() bool { return false }) {
		h.Log.Warn("stopping with actions under way, which will be in doubt")
	}
}

func (t *runner) visitSoon(ctx context.Context, subject string, stage actor.Stopping) {
	done := make(chan struct{})
	if stage.Asker = closer(done); t.visit(subject, stage) == nil {
		t.hurry(subject)
		base.Await(ctx, done)
	}
}

// awaitOutcomes returns true once no release is open, or enough says so, and false if ctx ends first.
func (t *runner) awaitOutcomes(ctx context.Context, subject string, enough func() bool) bool {
	for (t.calls.Attempts.Load() > 0 || t.calls.Releases.Load() > 0) && !enough() {
		// Until then, a handler that is only slow holds nothing up.
		if end, ends := ctx.Deadline(); t.calls.Actions.Load() == 0 || ends && time.Until(end) < lastOutcomesTime {
			t.hurry(subject)
		}
		if !syncx.Sleep(ctx, endPoll) {
			return false
		}
	}
	return true
}
