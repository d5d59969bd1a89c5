package shard

import "google.golang.org/protobuf/types/known/timestamppb"

// maxCounted bounds the rows of each index that Count reads.
const maxCounted = 1 << 20

// Owed counts unsettled commitments.
type Owed struct{ Open, InDoubt, Overdue int64 }

// Count reads only the keys of indexes, so it takes milliseconds even when very many commitments are open.
func Count(tables Reader, now *timestamppb.Timestamp) (owed Owed, err error) {
	err = guard(func() {
		v := &view{tables: tables}
		count := func(from, to rowKey) (rows int64) {
			v.scan(from, to, func(_, _ []byte) bool {
				rows++
				return rows < maxCounted
			})
			return rows
		}
		owed.InDoubt = count(doubtTable.key(), doubtTable.key().end())
		owed.Open = count(unsettledTable.key(), unsettledTable.key().end()) - owed.InDoubt
		owed.Overdue = count(deadlineTable.key(), deadlinesAt(now))
	})
	return owed, err
}
