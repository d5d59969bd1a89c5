package host

import (
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host/decide"
)

// Surrender takes the state of a subject that this host had, and that has gone on elsewhere from a hash. It returns nil if there is none.
func (t *table) Surrender(id string, from []byte) (*decide.View, decide.Tail) {
	t.mu.Lock()
	defer t.mu.Unlock()
	a := t.subjects.find(id)
	if a == nil || !a.idle || a.work != nil || a.view == nil || !a.view.EndsAt(from) {
		return nil, decide.Tail{}
	}
	t.evict(a)
	return a.view.Standby(), a.tail
}

// standBy keeps the state of a subject whose run has ended, since the subject may well come back. Its view must not be used again.
func (a *incarnation) standBy() { a.table.standbys.Keep(a.kind, a.id, a.view, a.tail) }

// Follow tells the host of commands that a replica has applied, with the hashes of the steps. It keeps the commands, and never blocks.
func (h *Host) Follow(shard uint32, commands [][]byte, results []*pb.Result, hashes []chain.Hash) {
	h.standbys.Follow(shard, commands, results, hashes)
}
