package consensus

import (
	"errors"

	"go.etcd.io/raft/v3/raftpb"
)

// ErrTrimmed says that the log no longer has the entry after a mark, or never had that mark.
var ErrTrimmed = errors.New("consensus: the log does not go on from there")

// committedBytes keeps the loop's reads of the log as short as those for a follower.
const committedBytes = 512 << 10

// Committed returns some of the proposals after a mark, and the mark of the last entry that it passed.
// It stops at an index, which the machine must have applied.
func (g *Group) Committed(after Mark, through uint64) (proposals [][]byte, reached Mark, err error) {
	reached = after
	err = g.engine.call(func() error {
		l := g.log
		switch {
		case g.ctx.Err() != nil:
			return ErrClosed
		case after.Index >= through:
			return nil
		case !l.holds(point{after.Term, after.Index}):
			return ErrTrimmed
		}
		for index := after.Index + 1; index <= min(through, l.lastIndex()) && l.totalAt(index-1)-l.totalAt(after.Index) < committedBytes; index++ {
			e, err := g.engine.store.entry(l, index)
			must(err)
			if reached = (Mark{Index: index, Term: e.GetTerm()}); e.GetType() == raftpb.EntryNormal && len(e.GetData()) > 0 {
				proposals = append(proposals, e.GetData())
			}
		}
		return nil
	})
	return proposals, reached, err
}
