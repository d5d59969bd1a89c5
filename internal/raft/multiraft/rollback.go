package multiraft

import "go.etcd.io/raft/v3/raftpb"

// Disown stops every group for good, and drops the entries that this run appended as leader and never committed.
//
// It is for a machine that was rolled back with its memory. Such a leader may have given those the terms and indexes of
// entries that it has forgotten, and Raft would take them for the same. Nobody has counted its copy of them, so this
// is safe after a false alarm too. spec/rollback.pml checks both.
func (e *Engine) Disown() error {
	if err := e.call(func() error {
		e.stopGroups()
		stopped := e.ordered
		e.ordered = nil
		for _, g := range stopped {
			if err := g.dropOwnTail(); err != nil {
				return err
			}
		}
		return nil
	}); err != nil {
		return err
	}
	return e.Flush()
}

func (g *Group) dropOwnTail() error {
	l, store := g.log, g.engine.store
	keep := l.lastIndex()
	for keep > max(l.commit, l.base.index) && l.termAt(keep) == g.ledTerm {
		keep--
	}
	switch keep {
	case l.lastIndex():
		return nil
	case l.base.index:
		store.reset(l, l.base)
		return nil
	}
	// An entry's record ends the log there.
	last, err := store.entry(l, keep)
	if err != nil {
		return err
	}
	return store.append(l, []*raftpb.Entry{last})
}
