package host

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/pb"
	"github.com/tessel-freight/tessel/internal/wait"
)

// A host that stops gives up all of a shard's subjects with one fence. A fence puts its run's
// open releases in doubt and ends its pins, so the host keeps track of both.

// turnsWait is how long the last fence waits for handlers that are running. A later step is rejected, and its request tried elsewhere.
const turnsWait = 100 * time.Millisecond

// runEnding is what a table must know to end its run without harm.
type runEnding struct {
	// attempts counts the releases from when they are decided until their actions have ended.
	attempts    atomic.Int64
	windingDown atomic.Bool
	// deferred has the subjects that were denied a release since then, and pinned those that may be pinned to this host.
	deferred, pinned sync.Map
}

// admitAttempt counts before it looks, so that a count of zero during a wind-down is final.
func (e *runEnding) admitAttempt(id string) bool {
	e.attempts.Add(1)
	if !e.windingDown.Load() {
		return true
	}
	e.attempts.Add(-1)
	e.deferred.Store(id, nil)
	return false
}

// notePin hears from the epoch's first step as well as from the image, since a pin can be set between the two.
func (a *incarnation) notePin(pinned bool) {
	if pinned {
		a.table.ending.pinned.Store(a.id, nil)
	}
}

// Pinned lists a shard's subjects that are pinned to this host, and some that no longer are.
func (h *Host) Pinned(shard uint32) (ids []string) {
	for id := range h.tables[shard].ending.pinned.Range {
		ids = append(ids, id.(string))
	}
	return ids
}

// WindDown makes a shard's subjects release no more actions, for good. They still take steps.
func (h *Host) WindDown(shard uint32) { h.tables[shard].ending.windingDown.Store(true) }

// Acting reports whether one of a shard's actions is under way, or about to be.
func (h *Host) Acting(shard uint32) bool { return h.tables[shard].ending.attempts.Load() > 0 }

// Busy lists a shard's subjects that are at work, or that WindDown has denied a release since the last call.
func (h *Host) Busy(shard uint32) (ids []string) {
	t := h.tables[shard]
	t.mu.Lock()
	for a := range t.subjects.all() {
		if !a.idle && a.heldBy.Load() == t.run.Load() {
			ids = append(ids, a.id)
			t.ending.deferred.Delete(a.id)
		}
	}
	t.mu.Unlock()
	for id := range t.ending.deferred.Range {
		ids = append(ids, id.(string))
		t.ending.deferred.Delete(id)
	}
	return ids
}

// Retire gives up all of a shard's subjects, and takes no more. Its fence tells successors that they need
// not wait for a lease, so call it only once Acting has been false after WindDown.
func (h *Host) Retire(ctx context.Context, shard uint32) error {
	t := h.tables[shard]
	t.mu.Lock()
	t.retired = true
	// Each subject sees in its next turn that its run is over, and sends its callers on. Nothing begins under the new one.
	run := t.run.Swap(rand.Uint64() | 1)
	t.mu.Unlock()

	for until := h.clock.Uptime() + turnsWait; t.takingTurns() && h.clock.Uptime() < until && ctx.Err() == nil; {
		wait.Sleep(ctx, time.Millisecond)
	}
	// Commands keep their order, so the steps in flight are saved first.
	fence, results := &pb.Fence{Run: run, Reason: h.self.Name + " stopped", Stopped: true}, make(chan *pb.Result, 1)
	t.submit(&pb.Command{Command: &pb.Command_Fence{Fence: fence}}, func(r *pb.Result) { results <- r })
	switch result := await(ctx, results); {
	case result == nil:
		return ctx.Err()
	case result.Refusal != nil:
		return result.Refusal
	}
	return nil
}

func (t *table) takingTurns() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.crew.working > 0
}
