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

func (s *commitmentStore) writeUnwritten(r *unwrittenRecord) {
	s.open.drop(&r.heldRecord)
	s.write(r.heldName, nil, &r.record)
}

// beginBatch sets the table's bound.
func (s *commitmentStore) beginBatch(room int) {
	s.open.unwritten.now++
	s.open.written.now++
	s.open.room = max(room, 0)
	s.refill()
	s.open.trim(s.writeUnwritten)
	s.open.recycle()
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
			s.open.keepWritten(nameOf(subject, string(id)), row.Ordinal, s.out.encode(row))
		}
		return true
	})
}
