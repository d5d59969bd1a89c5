package replica

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/tessel-freight/tessel/internal/platform/fifo"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/raft/multiraft"
)

// keptRunningSums is more batches than a shard saves in confirmTime.
const keptRunningSums = 4096

// runningSums has a replica's running checksum after each of its last batches, since it may be ahead of a leader's question.
type runningSums struct {
	mu      sync.Mutex
	kept    fifo.Queue[runningSumAt]
	through uint64
	grown   syncx.Signal
}

type runningSumAt struct{ index, sum uint64 }

// begin takes a state that came from the disk or from a copy.
func (t *runningSums) begin(index, sum uint64) {
	defer t.grown.Fire()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.kept, t.through = fifo.Queue[runningSumAt]{}, index
	t.kept.Push(runningSumAt{index, sum})
}

func (t *runningSums) add(entries []multiraft.Entry, sums []uint64, through uint64) {
	defer t.grown.Fire()
	t.mu.Lock()
	defer t.mu.Unlock()
	for i, entry := range entries {
		if t.kept.Len() == keptRunningSums {
			t.kept.Pop()
		}
		t.kept.Push(runningSumAt{entry.Index, sums[i]})
	}
	t.through = through
}

// at reports false for an index that is too old. It must have been applied.
func (t *runningSums) at(index uint64) (sum uint64, kept bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	all := t.kept.Items()
	later, _ := slices.BinarySearchFunc(all, index+1, func(at runningSumAt, index uint64) int { return cmp.Compare(at.index, index) })
	if later == 0 {
		return 0, false
	}
	return all[later-1].sum, true
}

func (t *runningSums) reached(index uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.through >= index
}

// awaitApplied reports whether the replica had applied up to an index before ctx ended.
func (r *Replica) awaitApplied(ctx context.Context, index uint64) bool {
	if !r.runningSums.reached(index) {
		r.group.Hurry(index)
	}
	for next := r.runningSums.grown.Next(); !r.runningSums.reached(index); next = r.runningSums.grown.Next() {
		select {
		case <-next:
		case <-ctx.Done():
			return false
		}
	}
	return true
}
