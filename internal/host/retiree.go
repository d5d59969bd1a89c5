package host

import (
	"time"

	"github.com/tessel-freight/tessel/internal/host/decide"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// A subject's entries since its last snapshot stay in its shard's live state, even with an archive.
// So one that has long been idle, and may be finished, takes a last snapshot as it leaves memory.
const (
	// mostRetirees bounds those that wait for that. Any more keep their tails, which is only a cost.
	mostRetirees = 16 << 10
	retireeEvery = 500 * time.Microsecond
	// retireeBytes bounds the state of one, so that the queue holds little memory.
	retireeBytes = 16 << 10
)

type retiree struct {
	table     *table
	id        string
	view      *decide.View
	tailBytes int
}

// retire takes the view of a subject that is about to be evicted.
func (a *incarnation) retire(retired chan<- retiree) {
	if a.table.host.provisional != nil || a.view == nil || !a.view.Whole() || a.tail.entries == 0 || a.tail.stateBytes > min(a.tail.bytes, retireeBytes) {
		return
	}
	select {
	case retired <- retiree{a.table, a.id, a.view, a.tail.bytes}:
	default:
	}
}

func (h *Host) snapshotRetirees(retired <-chan retiree) {
	for syncx.Sleep(h.ctx, retireeEvery) {
		select {
		case <-h.ctx.Done():
		case r := <-retired:
			if snapshot, err := r.table.encodeState(r.id, r.view); err == nil && len(snapshot.Data) <= r.tailBytes {
				r.table.saveSnapshot(r.id, snapshot)
			}
		}
	}
}
