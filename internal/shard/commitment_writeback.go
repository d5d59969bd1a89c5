package shard

import (
	"slices"

	"github.com/tessel-freight/tessel/internal/shard/opentable"
)

func (s *commitmentStore) unwritten() bool { return s.open.HasUnwritten() }

func (s *commitmentStore) writeBack(scope Scope) {
	records := s.open.UnwrittenOf(scope.Subject)
	if scope.All {
		records = slices.Collect(s.open.AllUnwritten())
	}
	for _, r := range records {
		s.writeUnwritten(r)
	}
}

func (s *commitmentStore) writeUnwritten(r *opentable.Record) {
	s.writeRows(nil, r.In(&s.writing))
	s.open.MarkWritten(r)
}

func (s *commitmentStore) trim() {
	if s.open.Overflows() {
		s.open.Trim(s.writeUnwritten)
	}
}

// beginBatch sets the table's bound.
func (s *commitmentStore) beginBatch(room int) {
	s.open.BeginBatch(room)
	s.refill()
	s.trim()
}

// refillRows is how many commitments a batch may wait for the disk to read.
const refillRows = 16

// refill reads a few more of the commitments that were unsettled when the machine was opened, so that a takeover finds them in memory.
func (s *commitmentStore) refill() {
	from, left := s.refillFrom, refillRows
	if from == nil || s.open.Full() {
		return
	}
	s.refillFrom = nil
	s.rows.scan(from, unsettledTable.key().end(), func(key, id []byte) bool {
		if left == 0 {
			s.refillFrom = slices.Clone(key)
			return false
		}
		left--
		subject, _ := cutText(key[1:])
		if row := s.find(subject, string(id)); row != nil {
			s.open.Replace(nil, opentable.NameOf(subject, string(id)), row, false)
		}
		return true
	})
}
