package multiraft

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// A replica that needs a copy may hold entries that it does not know to be committed, and the others may since have lost what their
// machines made of those. So it applies them first. To tell which they are, each log remembers where its trimmed terms ended.

// maxTermEnds is how many elections a replica may miss.
const maxTermEnds = 256

// termEnds has the last entry of each term that is known to be committed, in order.
type termEnds []point

// with returns a new list that also covers more entries.
func (ends termEnds) with(more ...point) termEnds {
	all := slices.Concat(ends, more)
	slices.SortFunc(all, func(p, q point) int { return cmp.Or(cmp.Compare(p.term, q.term), cmp.Compare(q.index, p.index)) })
	all = slices.CompactFunc(all, func(p, q point) bool { return p.term == q.term })
	return all[max(len(all)-maxTermEnds, 0):]
}

// cover reports whether an entry is committed. A term's leader had all its earlier entries in the log that it committed a later one from.
func (ends termEnds) cover(entry point) bool {
	i, found := slices.BinarySearchFunc(ends, entry.term, func(p point, term uint64) int { return cmp.Compare(p.term, term) })
	return found && entry.index <= ends[i].index
}

func (ends termEnds) appendTo(to []byte) []byte {
	var last point
	for _, end := range ends {
		to, last = appendNumbers(to, end.term-last.term, end.index-last.index), end
	}
	return to
}

// termEnds takes all that is left. It comes last, where version 5 has stopped reading.
func (d *decoder) termEnds() (ends termEnds) {
	for last := (point{}); len(d.rest) > 0 && d.err == nil; ends = append(ends, last) {
		last = point{last.term + d.number(), last.index + d.number()}
	}
	return ends.with()
}

// trim forgets a log's entries up to an index, but not where their terms ended.
func (s *store) trim(l *groupLog, through uint64) {
	var ended []point
	for index := l.base.index; index < through && l.termAt(index) != l.termAt(through); index++ {
		if term := l.termAt(index); term != l.termAt(index+1) {
			ended = append(ended, point{term, index})
		}
	}
	l.trim(through)
	s.noteTermEnds(l, ended)
}

func (s *store) noteTermEnds(l *groupLog, ended []point) {
	if len(ended) > 0 {
		l.termEnds = l.termEnds.with(ended...)
		s.writeState(l, l.term, l.vote)
	}
}

// applyCovered gives the machine the entries of this log that a leader's term ends show to be committed, short of its copy.
func (g *Group) applyCovered(ends termEnds, copied Mark) error {
	for next := uint64(0); ; {
		var entries []*raftpb.Entry
		err := g.call(func() (err error) {
			next = max(next, g.applied.index+1)
			last := min(g.log.lastIndex(), max(copied.Index, 1)-1)
			for last >= next && !ends.cover(point{g.log.termAt(last), last}) {
				last--
			}
			if last >= next {
				entries, err = raftStorage{g}.Entries(next, last+1, maxApplyingBytes)
			}
			return err
		})
		if err != nil || len(entries) == 0 {
			return err
		}
		if err := g.applier.applyEarly(entries); err != nil {
			return err
		}
		next += uint64(len(entries))
	}
}
