package multiraft

import (
	"sort"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tessel-freight/tessel/internal/raft/wal"
)

// savings follows what packing has taken off the log, whose budget is in unpacked bytes.
// So a log holds no more to replay or to catch up from than it would otherwise.
type savings struct {
	// marks is in order of position. Each has all that was saved before there.
	marks []saving
	total uint64
	// grain is how much may be saved between two marks.
	grain uint64
}

type saving struct {
	at     wal.Position
	before uint64
}

// marksPerBudget is finer than the segments by which the log is trimmed.
const marksPerBudget = 8 * segmentsPerBudget

func (s *savings) add(e *raftpb.Entry, at wal.Position) {
	saved := weightOf(e) - len(e.GetData())
	if saved <= 0 {
		return
	}
	if len(s.marks) == 0 || s.total-s.marks[len(s.marks)-1].before >= s.grain {
		s.marks = append(s.marks, saving{at, s.total})
	}
	s.total += uint64(saved)
}

// back returns the position that is about so many unpacked bytes before the end.
func (s *savings) back(end wal.Position, bytes uint64) wal.Position {
	unpacked := func(m saving) uint64 { return uint64(end-m.at) + s.total - m.before }
	from := saving{end, s.total}
	within := sort.Search(len(s.marks), func(i int) bool { return unpacked(s.marks[i]) <= bytes })
	if within < len(s.marks) {
		from = s.marks[within]
	}
	at := from.at - min(from.at, wal.Position(bytes-unpacked(from)))
	if within > 0 {
		return max(at, s.marks[within-1].at)
	}
	return at
}

// forget drops the marks that no position from start on needs.
func (s *savings) forget(start wal.Position) {
	for len(s.marks) > 1 && s.marks[1].at <= start {
		s.marks = s.marks[1:]
	}
}
