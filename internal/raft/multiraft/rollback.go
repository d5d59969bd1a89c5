package multiraft

import (
	"maps"
	"math/rand/v2"

	"go.etcd.io/raft/v3/raftpb"
)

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

// Rejoin is for a machine that may have been rolled back, though nothing shows it. Each replica drops what Disown would, and goes by
// the restart rule, and so does each witness. The process lives on, since its memory may be all that can time an outage.
// The few voters that Force left are exempt, or they would wait for an operator.
func (e *Engine) Rejoin() error {
	dropped := false
	err := e.call(func() error {
		e.boot = rand.Uint64()
		maps.Copy(e.wasRefreshed, e.refreshed)
		clear(e.refreshed)
		for _, g := range e.ordered {
			if len(g.view.voters) >= minVoters {
				end := g.log.end()
				g.rejoin()
				dropped = dropped || g.log.end() != end
			}
		}
		return nil
	})
	if err != nil || !dropped {
		return err
	}
	return e.Flush() // A crash must not bring them back.
}

func (g *Group) rejoin() {
	g.hadRecovered = g.hadRecovered || !g.restart.recovering
	if g.node != nil {
		g.logger.Info("no server that knows this process is left; asking again")
		g.raiseTerm(g.node.BasicStatus().GetTerm() + 1)
		g.handleReady()
		g.leaveRaft()
		must(g.dropOwnTail())
		if g.unflushed = nil; g.log.end().before(g.flushed) {
			g.flushed = g.log.end()
		}
		g.afterFlush(nil)
	}
	g.beginRestart()
	g.publish()
}

func (g *Group) dropOwnTail() error {
	l, store := g.log, g.engine.store
	keep := l.lastIndex()
	// Witnesses would wait for what they were told of. A follower has that too, so it is from before any rollback.
	for keep > max(l.commit, l.base.index) && l.termAt(keep) == g.ledTerm && g.noted.before(point{g.ledTerm, keep}) {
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
