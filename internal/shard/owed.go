package shard

import "google.golang.org/protobuf/types/known/timestamppb"

// maxCounted bounds the rows of each index that Count reads.
const maxCounted = 1 << 20

// Owed counts unsettled commitments.
type Owed struct{ Open, InDoubt, Overdue, Accepted int64 }

// Count reads only the keys of indexes, so it takes milliseconds even when very many commitments are open.
func Count(tables Reader, now *timestamppb.Timestamp) (owed Owed, err error) {
	err = guard(func() {
		owed = viewOf(tables).commitments.count(now)
	})
	return owed, err
}
