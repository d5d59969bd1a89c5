package host

import (
	"time"

	"github.com/tessel-freight/tessel/internal/host/decide"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// A subject's entries since its last snapshot stay in its shard's live state, even with an archive.
// So one that has long been idle, and may be finished, takes a last snapshot as it leaves memory.
const (
	// mostSleepers bounds those that wait for that. Any more keep their tails, which is only a cost.
	mostSleepers = 16 << 10
	sleeperEvery = 500 * time.Microsecond
	// sleeperBytes bounds the state of one, so that the queue holds little memory.
	sleeperBytes = 16 << 10
)

type sleeper struct {
	runner    *runner
	id        string
	view      *decide.View
	tailBytes int
}

// fallAsleep takes the view of a subject that is about to be evicted.
func (a *resident) fallAsleep(sleepers chan<- sleeper) {
	view, tail := a.State()
	if a.runner.Policy.Provisional || view == nil || !view.Whole() || a.Kind.Lineage.Unchecked(view.Provenance) ||
		tail.Entries == 0 || tail.StateBytes > min(tail.Bytes, sleeperBytes) {
		return
	}
	select {
	case sleepers <- sleeper{a.runner, a.ID, view, tail.Bytes}:
	default:
	}
}

func (h *Host) snapshotSleepers(sleepers <-chan sleeper) {
	for syncx.Sleep(h.Ctx, sleeperEvery) {
		select {
		case <-h.Ctx.Done():
		case r := <-sleepers:
			if snapshot, err := r.runner.guard.Encode(r.id, r.view); err == nil && len(snapshot.Data) <= r.tailBytes {
				r.runner.loads.SaveSnapshot(r.id, snapshot)
			}
		}
	}
}
