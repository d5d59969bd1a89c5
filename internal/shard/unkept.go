package shard

import (
	"cmp"
	"slices"

	"github.com/tessel-freight/tessel/internal/core/pb"
)

// A delivery to another site that is no longer kept is still in its sender's journal. One row for each queue says where.
// When that site's era changes, the queue has a gap: it waits until the shard's leader has asked for the receiver's marks,
// and sent from the journal what the receiver lacks. For deliveries from before format 4, see search.go.

func (v *view) unkept(q queue) *pb.UnkeptRow { return read[pb.UnkeptRow](v, q.key(unkeptTable)) }

// noteUnkept adds a delivery to its queue's row. era is the site's.
func (m *Machine) noteUnkept(delivery *pb.Parcels, era uint64) {
	q := queueOf(delivery)
	row := m.unkept(q)
	if row == nil {
		row = &pb.UnkeptRow{Era: era}
	}
	for _, parcel := range delivery.Parcels {
		row.Stretches = stretchTo(row.Stretches, parcel)
	}
	m.write(q.key(unkeptTable), row)
}

// stretchTo adds a queue's next parcel to its stretches.
func stretchTo(stretches []*pb.Unkept, parcel *pb.Parcel) []*pb.Unkept {
	last := bare(parcel)
	last.FirstSentIn = parcel.FirstSentIn
	if n := len(stretches); n > 0 && sameStretch(stretches[n-1].Last, last) && stretches[n-1].Last.FirstSentIn == last.FirstSentIn {
		stretches[n-1].Last = last
		return stretches
	}
	return append(stretches, &pb.Unkept{FirstPosition: parcel.Position, Last: last})
}

func (m *Machine) closeGap(q queue, era uint64) {
	if row := m.unkept(q); row != nil {
		row.Era = era
		m.write(q.key(unkeptTable), row)
	}
}

// envelope is all but the parcels of a delivery to another site. unkept may be nil.
func (v *view) envelope(q queue, unkept *pb.UnkeptRow) *pb.Parcels {
	site := v.site(SiteOf(q.to))
	e := &pb.Parcels{From: q.from, Destination: &pb.Parcels_To{To: q.to}, ToEra: site.GetEra()}
	e.Gap = unkept != nil && unkept.Era != e.ToEra || v.unsearched(SiteOf(q.to), site, q.from)
	if e.FromFloor = v.restoration().GetEpochFloor(); e.FromFloor > 0 {
		e.FromEras = erasOf(v.subjectRow(q.from), e.FromFloor)
	}
	return e
}

// Gap is a queue whose receiver may have lost messages that only the sender's journal has.
type Gap struct {
	// Envelope has no parcels.
	Envelope *pb.Parcels
	Unkept   *pb.UnkeptRow
}

// Gaps looks at a page of the queues after one, or from the first if that is zero. It also returns the last that it looked at, which is zero at the end.
func Gaps(tables Reader, after Queue) (gaps []Gap, last Queue, err error) {
	const pageRows = 1024
	from := unkeptTable.key()
	if after.From != "" {
		from = queue{after.From, toSubject, after.To}.key(unkeptTable).next()
	}
	err = guard(func() {
		v, rows := &view{tables: tables}, map[queue]*pb.UnkeptRow{}
		v.scan(from, unkeptTable.key().end(), func(key, value []byte) bool {
			q := queueAt(key)
			rows[q], last = decode[pb.UnkeptRow](value), q.exported()
			return len(rows) < pageRows
		})
		for q, row := range rows {
			if site := v.site(SiteOf(q.to)); row.Era != site.GetEra() && !v.unsearched(SiteOf(q.to), site, q.from) {
				gaps = append(gaps, Gap{v.envelope(q, row), row})
			}
		}
	})
	slices.SortFunc(gaps, func(a, b Gap) int {
		return cmp.Or(cmp.Compare(a.Envelope.From, b.Envelope.From), cmp.Compare(a.Envelope.GetTo(), b.Envelope.GetTo()))
	})
	return gaps, last, err
}
