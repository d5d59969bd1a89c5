package host

import (
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host/decide"
)

// Surrender takes the state of a subject that this host had, and that has gone on elsewhere from a hash. It returns nil if there is none.
func (t *runner) Surrender(id string, from []byte) (*decide.View, decide.Tail) {
	t.mu.Lock()
	defer t.mu.Unlock()
	a := t.subjects.find(id)
	if a == nil || !a.idle || a.Engaged() {
		return nil, decide.Tail{}
	}
	view, tail := a.State()
	if view == nil || !view.EndsAt(from) {
		return nil, decide.Tail{}
	}
	t.evict(a)
	return view.Standby(), *tail
}

// standBy keeps the state of an idle subject whose run has ended, as it leaves memory.
func (a *resident) standBy() {
	view, tail := a.State()
	a.runner.standbys.Keep(a.Kind, a.ID, view, *tail)
}

// Follow tells the host of commands that a replica has applied, with the hashes of the steps. It keeps the commands, and never blocks.
func (h *Host) Follow(shard uint32, commands [][]byte, results []*pb.Result, hashes []chain.Hash) {
	h.standbys.Follow(shard, commands, results, hashes)
}
