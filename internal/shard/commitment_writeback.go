package shard

import "slices"

func (s *commitmentStore) unwritten() bool { return s.open.unwrittenBytes > 0 }

func (s *commitmentStore) writeBack(scope Scope) {
	records := s.open.unwrittenOf(scope.Subject)
	if scope.All {
		records = slices.Collect(s.open.allUnwritten())
	}
	for _, r := range records {
		s.writeUnwritten(r)
	}
}

func (s *commitmentStore) writeUnwritten(r *heldRecord) {
	s.writeRows(nil, r.in(&s.writing))
	s.open.markWritten(r)
}

func (s *commitmentStore) trim() {
	if s.open.overflows() {
		s.open.trim(s.writeUnwritten)
	}
}

// beginBatch sets the table's bound.
func (s *commitmentStore) beginBatch(room int) {
	s.open.beginBatch(room)
	s.refill()
	s.trim()
}

// refillRows is how many commitments a batch may wait for the disk to read.
const refillRows = 16

// refill reads a few more of the commitments that were unsettled when the machine was opened, so that a takeover finds them in memory.
func (s *commitmentStore) refill() {
	from, left := s.refillFrom, refillRows
	if from == nil || s.open.bytes >= s.open.room {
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
			s.open.replace(nil, nameOf(subject, string(id)), row, false)
		}
		return true
	})
}
