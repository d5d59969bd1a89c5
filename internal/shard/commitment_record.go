package shard

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/shard/flat"
)

// recordRoom is memory for the records of one draft.
type recordRoom struct {
	before stock[flat.Parts]
	after  stock[editedRecord]
	made   stock[commitment.Room]
}

type editedRecord struct {
	record     commitment.Record
	commitment tesselv1.Commitment
}

// editable returns a record after the step, apart from the one before it so that it may be changed.
// If there was none, the commitment is only memory for an opening to fill.
func (r *recordRoom) editable(e *edit[commitment.Record]) *commitment.Record {
	if e.after == e.before {
		p := r.after.reuse()
		if e.after = &p.record; e.before == nil {
			p.record = commitment.Record{}
			p.record.Commitment = &p.commitment
		} else {
			p.record.Commitment = &p.commitment
			commitment.CopyRecord(e.after, e.before)
		}
	}
	return e.after
}
