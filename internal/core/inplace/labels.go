package inplace

import (
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// Labels is memory that one row of labels after another is decoded into. Its zero value is ready.
type Labels struct {
	row    pb.LabelsRow
	labels list[tesselv1.Label, tesselv1.Label]
	due    tesselv1.Due
	by     timestamppb.Timestamp
}

// Decode returns a row that points into its encoding, and is good until the next.
func (d *Labels) Decode(encoded []byte) (*pb.LabelsRow, error) {
	s, row := textOf(encoded), &d.row
	*row = pb.LabelsRow{}
	for has(s, 1) {
		part, rest, sound := message(s)
		if !sound {
			break
		}
		label := d.labels.next(&row.Labels)
		*label, row.Labels, s = tesselv1.Label{}, append(row.Labels, label), rest
		if err := label.UnmarshalVTUnsafe(bytesOf(part)); err != nil {
			return row, err
		}
	}
	if has(s, 2) {
		d.due, row.Due = tesselv1.Due{}, &d.due
		if part, _, sound := message(s); sound && has(part, 1) {
			d.by, d.due.By = timestamppb.Timestamp{}, &d.by
		}
	}
	return row, row.UnmarshalVTUnsafe(bytesOf(s))
}
