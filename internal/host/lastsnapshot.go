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
	table     *table
	id        string
	view      *decide.View
	tailBytes int
}

// fallAsleep takes the view of a subject that is about to be evicted.
func (a *incarnation) fallAsleep(sleepers chan<- sleeper) {
	if a.table.Policy.Provisional || a.view == nil || !a.view.Whole() || a.kind.Lineage.Unchecked(a.view.Provenance) ||
		a.tail.Entries == 0 || a.tail.StateBytes > min(a.tail.Bytes, sleeperBytes) {
		return
	}
	select {
	case sleepers <- sleeper{a.table, a.id, a.view, a.tail.Bytes}:
	default:
	}
}

func (h *Host) snapshotSleepers(sleepers <-chan sleeper) {
	for syncx.Sleep(h.Ctx, sleeperEvery) {
		select {
		case <-h.Ctx.Done():
		case r := <-sleepers:
			if snapshot, err := r.table.guard.Encode(r.id, r.view); err == nil && len(snapshot.Data) <= r.tailBytes {
				r.table.loads.SaveSnapshot(r.id, snapshot)
			}
		}
	}
}
