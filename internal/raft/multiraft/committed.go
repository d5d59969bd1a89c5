package multiraft

import (
	"errors"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"

	"github.com/tessel-freight/tessel/internal/raft/wal"
)

// ErrTrimmed says that the log no longer has the entry after a mark, or never had that mark.
var ErrTrimmed = errors.New("consensus: the log does not go on from there")

// readsAtOnce hides the disk's latency, since each entry is a read of its own.
const readsAtOnce = 32

// Committed returns about so many bytes of the proposals after a mark, and the mark of the last entry that it passed.
// It stops at an index, which the machine must have applied. It reads the disk off the loop.
func (g *Group) Committed(after Mark, through, bytes uint64) (proposals [][]byte, reached Mark, _ error) {
	var entries []*raftpb.Entry
	var refs []wal.Ref
	store := g.engine.store
	if err := g.engine.call(func() error {
		l := g.log
		switch {
		case g.ctx.Err() != nil:
			return ErrClosed
		case after.Index < through && !l.holds(point{after.Term, after.Index}):
			return ErrTrimmed
		}
		for index := after.Index + 1; index <= min(through, l.lastIndex()) && l.totalAt(index-1)-l.totalAt(after.Index) < bytes; index++ {
			var e *raftpb.Entry
			if ref := l.slot(index).ref; index >= l.firstCached() || ref.At >= store.wal.Flushed() {
				var err error
				e, err = store.entry(l, index)
				must(err)
			}
			entries, refs = append(entries, e), append(refs, l.slot(index).ref)
		}
		return nil
	}); err != nil {
		return nil, after, err
	}
	var reads errgroup.Group
	reads.SetLimit(readsAtOnce)
	for i := range entries {
		if entries[i] != nil {
			continue
		}
		reads.Go(func() error {
			record, err := store.wal.ReadFlushed(refs[i])
			if err == nil {
				entries[i], err = entryIn(record, g.log.id, after.Index+1+uint64(i))
			}
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, after, err
	}
	reached = after
	for _, e := range entries {
		if reached = (Mark{Index: e.GetIndex(), Term: e.GetTerm()}); e.GetType() == raftpb.EntryNormal && len(e.GetData()) > 0 {
			proposal, err := unpack(e.GetData())
			if err != nil {
				return nil, after, err
			}
			proposals = append(proposals, proposal)
		}
	}
	return proposals, reached, nil
}
