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
	if a.table.host.provisional != nil || a.view == nil || !a.view.Whole() || a.kind.lineage.unchecked(a.view.Provenance) ||
		a.tail.entries == 0 || a.tail.stateBytes > min(a.tail.bytes, sleeperBytes) {
		return
	}
	select {
	case sleepers <- sleeper{a.table, a.id, a.view, a.tail.bytes}:
	default:
	}
}

func (h *Host) snapshotSleepers(sleepers <-chan sleeper) {
	for syncx.Sleep(h.ctx, sleeperEvery) {
		select {
		case <-h.ctx.Done():
		case r := <-sleepers:
			if snapshot, err := r.table.encodeState(r.id, r.view); err == nil && len(snapshot.Data) <= r.tailBytes {
				r.table.saveSnapshot(r.id, snapshot)
			}
		}
	}
}
