package store

import (
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/shard"
)

// A leader looks for a new subject to place it, to look up its request, to load it and to apply its first step.
// Only the first of those goes to the disk.

// keepAbsence gives the machine the head that a finished read looked for on the disk. Whatever was applied since
// is in the machine or the active table, which both go first, unless that table has been replaced.
func (s *Shard) keepAbsence(subject string, seen pinned) {
	recallAtOnce(s, func(*shard.Machine) *struct{} {
		if now := s.state.Load(); now.active.Table == seen.active.Table {
			d := s.store.diskOf(now)
			d.unread, d.subject, d.head = true, seen.disk.subject, seen.disk.head
			s.warmFrom(now, d, subject)
		}
		return nil
	})
}

// loadAbsent returns nil unless the machine is free, and knows that the subject does not exist.
func (s *Shard) loadAbsent(q *pb.Query) *pb.Answer {
	return recallAtOnce(s, func(m *shard.Machine) *pb.Answer {
		if !m.KnowsAbsent(q.Subject()) {
			return nil
		}
		return m.CachedQuery(q)
	})
}
