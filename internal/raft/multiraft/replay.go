package multiraft

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tessel-freight/tessel/internal/platform/threads"
	"github.com/tessel-freight/tessel/internal/raft/wal"
)

// After a restart a machine lacks all that was committed since its last checkpoint. Its applier reads that
// from the log by itself. Raft would begin only once the restart rule is met, and would read on the loop,
// ahead of every group's election. See journal/after-a-power-cut.md.

// replayBytes is how much a group replays in one turn.
const replayBytes = 256 << 10

// replayers leaves a core to the loop and the links.
func replayers() int { return max(threads.Most()-1, 1) }

// planReplay lists the committed entries that follow the machine's mark. It leaves a change of members, and all after that, to Raft.
func (g *Group) planReplay() (refs []wal.Ref) {
	g.replayEnd = g.log.commit
	for _, m := range g.log.changes {
		if m.index > g.applied.index {
			g.replayEnd = min(g.replayEnd, m.index-1)
		}
	}
	for index := g.applied.index + 1; index <= g.replayEnd; index++ {
		ref := g.log.slot(index).ref
		if ref.At >= g.engine.store.wal.Flushed() { // It has just been moved.
			g.replayEnd = index - 1
			break
		}
		refs = append(refs, ref)
	}
	return refs
}

// replaying reports whether the applier may yet read entries from where they were at the start.
func (g *Group) replaying() bool { return g.applied.index < g.replayEnd }

// replay applies the entries that follow an index.
func (a *applier) replay(after uint64, refs []wal.Ref) (err error) {
	g := a.group
	for done := len(refs) == 0; !done && err == nil; {
		err = a.turn.with(g.ctx, func() error {
			// A copy or a forced recovery may have taken the machine further meanwhile.
			applied := a.mark.Index - after
			if done = applied >= uint64(len(refs)); done {
				return nil
			}
			return g.engine.replayTurns.with(g.ctx, func() error { return a.replaySome(refs[applied:]) })
		})
	}
	return err
}

func (a *applier) replaySome(refs []wal.Ref) error {
	g, request := a.group, new(raftpb.Message)
	for i, size := 0, 0; i < len(refs) && size < replayBytes; i++ {
		record, err := g.engine.store.wal.ReadFlushed(refs[i])
		if err != nil {
			return err
		}
		entry, err := entryIn(record, g.log.id, a.mark.Index+1+uint64(i))
		if err != nil {
			return err
		}
		request.Entries, size = append(request.Entries, entry), size+len(record)
	}
	return a.apply([]applyJob{{request: request}})
}
