package multiraft

import (
	"slices"
	"sort"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tessel-freight/tessel/internal/raft/wal"
)

// point names an entry, and so the log that ends in it.
type point struct{ term, index uint64 }

// before orders logs as Raft's elections do: by term, then by index.
func (p point) before(q point) bool {
	return p.term < q.term || p.term == q.term && p.index < q.index
}

func later(p, q point) point {
	if p.before(q) {
		return q
	}
	return p
}

// slot is what stays in memory of every entry in the log.
type slot struct {
	ref  wal.Ref
	term uint64
	// total is the size of this record and the group's earlier ones, unpacked.
	total uint64
}

// groupLog indexes one group's part of the shared log, unflushed writes included.
type groupLog struct {
	// lost is where the log ended when it had to be dropped; see noteLoss.
	lost point
	// emptied says that the replica started with no log, and has not caught up since.
	emptied bool

	id GroupID

	term, vote, commit uint64
	founders           []NodeID
	// stateAt is where the term, vote and founders were last written, or zero.
	stateAt wal.Position
	// written is the end of the group's last record.
	written wal.Position

	// base is the entry before the first slot.
	base      point
	baseTotal uint64
	// termEnds is of entries before base.
	termEnds termEnds
	slots    []slot
	// changes are the membership entries among the slots.
	changes []members
	// cached holds the newest entries. Older ones are read from the disk.
	cached []*raftpb.Entry
}

func (l *groupLog) lastIndex() uint64 { return l.base.index + uint64(len(l.slots)) }

func (l *groupLog) end() point { return point{l.termAt(l.lastIndex()), l.lastIndex()} }

func (l *groupLog) slot(index uint64) *slot { return &l.slots[index-l.base.index-1] }

func (l *groupLog) termAt(index uint64) uint64 {
	if index == l.base.index {
		return l.base.term
	}
	return l.slot(index).term
}

func (l *groupLog) holds(p point) bool {
	return p.index >= l.base.index && p.index <= l.lastIndex() && l.termAt(p.index) == p.term
}

func (l *groupLog) totalAt(index uint64) uint64 {
	if index = min(index, l.lastIndex()); index <= l.base.index {
		return l.baseTotal
	}
	return l.slot(index).total
}

// bytesAfter is the size of the entries after an index.
func (l *groupLog) bytesAfter(index uint64) uint64 {
	return l.totalAt(l.lastIndex()) - l.totalAt(index)
}

// lastBefore returns the last index written before a position, or the base's.
func (l *groupLog) lastBefore(at wal.Position) uint64 {
	return l.base.index + uint64(sort.Search(len(l.slots), func(i int) bool { return l.slots[i].ref.At >= at }))
}

// put records an entry, in place of any at or after its index.
func (l *groupLog) put(e *raftpb.Entry, ref wal.Ref) error {
	index := e.GetIndex()
	if replaced := int(l.lastIndex() + 1 - index); replaced > 0 {
		l.slots = l.slots[:len(l.slots)-replaced]
		l.cached = l.cached[:max(len(l.cached)-replaced, 0)]
		l.changes = slices.DeleteFunc(l.changes, func(m members) bool { return m.index >= index })
	}
	l.slots = append(l.slots, slot{ref, e.GetTerm(), l.totalAt(index-1) + uint64(int(ref.Size)-len(e.GetData())+weightOf(e))})
	if e.GetType() != raftpb.EntryConfChangeV2 {
		return nil
	}
	m, err := membersIn(e.GetData())
	l.changes = append(l.changes, m)
	return err
}

func (l *groupLog) reset(base point) {
	l.base, l.slots, l.changes, l.cached = base, nil, nil, nil
}

// trim forgets the entries up to an index.
func (l *groupLog) trim(through uint64) {
	if through <= l.base.index {
		return
	}
	l.evict(through)
	base, total := point{l.termAt(through), through}, l.totalAt(through)
	l.slots = l.slots[through-l.base.index:]
	if len(l.slots) == 0 {
		l.slots = nil
	}
	l.base, l.baseTotal = base, total
	l.changes = slices.DeleteFunc(l.changes, func(m members) bool { return m.index <= through })
}

func (l *groupLog) firstCached() uint64 { return l.lastIndex() + 1 - uint64(len(l.cached)) }

// evict drops the entries up to an index from memory.
func (l *groupLog) evict(through uint64) {
	if first := l.firstCached(); through >= first {
		n := min(int(through+1-first), len(l.cached))
		clear(l.cached[:n])
		l.cached = l.cached[n:]
	}
}

// shrinkCache evicts the oldest entries up to an index, until the rest fit in limit bytes.
func (l *groupLog) shrinkCache(through, limit uint64) {
	for l.firstCached() <= through && l.bytesAfter(l.firstCached()-1) > limit {
		l.evict(l.firstCached())
	}
}
