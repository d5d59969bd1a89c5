package shard

import (
	"cmp"
	"slices"

	"github.com/tessel-freight/tessel/internal/core/pb"
)

// A delivery that is not kept, as none is within a site, is still in its sender's journal. One row for each queue says where.
// When the receiver's site is restored or its shard is forced, the queue has a gap: it waits until the shard's leader has asked
// for the receiver's marks, and sent from the journal what the receiver lacks. For deliveries from before format 4, see search.go.
// For those that no journal has, see returns.go.

func (v *view) unkept(q queue) *pb.UnkeptRow { return read[pb.UnkeptRow](v, q.key(unkeptTable)) }

// noteUnkept adds a delivery to its queue's row. site is the receiver's, and may be nil.
func (ob *outboxStore) noteUnkept(q queue, delivery []*pb.OutboxItem, site *pb.SiteRow) {
	forcings := forcingsAt(site, q.to)
	row := borrowRow(&ob.rowReader, q.key(unkeptTable), &ob.spare.unkept)
	if row == nil {
		row = &pb.UnkeptRow{Era: site.GetEra(), Forcings: forcings}
	}
	row.Forcings = min(row.Forcings, forcings)
	for _, outboxItem := range delivery {
		if outboxItem.Index < firstTurnedBack { // No journal has any other.
			row.Stretches = stretchTo(row.Stretches, outboxItem)
		} else {
			ob.keepReturn(q, outboxItem)
		}
	}
	ob.write(q.key(unkeptTable), row)
}

// stretchTo adds a queue's next outbox item to its stretches.
func stretchTo(stretches []*pb.Unkept, outboxItem *pb.OutboxItem) []*pb.Unkept {
	if n := len(stretches); n > 0 && sameStretch(stretches[n-1].Last, outboxItem) && stretches[n-1].Last.FirstSentIn == outboxItem.FirstSentIn {
		*stretches[n-1].Last = pb.OutboxItem{Position: outboxItem.Position, Index: outboxItem.Index, Era: outboxItem.Era, Leaps: outboxItem.Leaps, FirstSentIn: outboxItem.FirstSentIn}
		return stretches
	}
	last := bare(outboxItem)
	last.FirstSentIn = outboxItem.FirstSentIn
	return append(stretches, &pb.Unkept{FirstPosition: outboxItem.Position, Last: last})
}

// hasGap takes a queue's row and that of its receiver's site. Either may be nil.
func hasGap(q queue, row *pb.UnkeptRow, site *pb.SiteRow) bool {
	return row != nil && (row.Era != site.GetEra() || row.Forcings != forcingsAt(site, q.to))
}

// closeGap does nothing if the command comes late.
func (ob *outboxStore) closeGap(q queue, s *pb.Sending) {
	site := ob.site(SiteOf(q.to))
	if row := ob.unkept(q); row != nil && s.Era == site.GetEra() && s.ToForcings == forcingsAt(site, q.to) {
		row.Era, row.Forcings = s.Era, s.ToForcings
		ob.write(q.key(unkeptTable), row)
	}
}

// envelope is all but the outbox items of a delivery to a subject.
func (v *view) envelope(q queue) *pb.OutboxItems {
	site := v.site(SiteOf(q.to))
	e := &pb.OutboxItems{From: q.from, Destination: &pb.OutboxItems_To{To: q.to}, ToEra: site.GetEra(), ToForcings: new(forcingsAt(site, q.to))}
	e.Gap = site != nil && hasGap(q, v.unkept(q), site)
	if !q.abroad() {
		return e
	}
	e.Gap = e.Gap || v.unsearched(SiteOf(q.to), site, q.from)
	if e.FromFloor = v.restoration().GetEpochFloor(); e.FromFloor > 0 {
		e.FromEras = erasOf(v.subjectRow(q.from), e.FromFloor)
	}
	return e
}

// Gap is a queue whose receiver may have lost messages that only the sender's journal has.
type Gap struct {
	// Envelope has no outbox items.
	Envelope *pb.OutboxItems
	Unkept   *pb.UnkeptRow
	Discards Discards
}

// mayHaveGaps spares most new leaders a look at every queue.
func (v *view) mayHaveGaps() (may bool) {
	v.scanUnder(siteTable.key(), func(_, value []byte) bool {
		site := decode[pb.SiteRow](value)
		may = site.Era > FirstEra || site.Turned || len(site.Forcings) > 0
		return !may
	})
	return may
}

// Gaps looks at a page of the queues after one, or from the first if that is zero. It also returns the last that it looked at, which is zero at the end.
func Gaps(tables Reader, after Queue) (gaps []Gap, last Queue, err error) {
	const pageRows = 1024
	from := unkeptTable.key()
	if after.From != "" {
		from = queue{after.From, toSubject, after.To}.key(unkeptTable).next()
	}
	err = guard(func() {
		v, rows := viewOf(tables), map[queue]*pb.UnkeptRow{}
		if !v.mayHaveGaps() {
			return
		}
		v.scan(from, unkeptTable.key().end(), func(key, value []byte) bool {
			q := queueAt(key)
			rows[q], last = decode[pb.UnkeptRow](value), q.exported()
			return len(rows) < pageRows
		})
		for q, row := range rows {
			if site := v.site(SiteOf(q.to)); hasGap(q, row, site) && !v.unsearched(SiteOf(q.to), site, q.from) {
				e := v.envelope(q)
				e.FromCuts = v.cuts(q.from)
				gaps = append(gaps, Gap{e, row, v.discards(q)})
			}
		}
	})
	slices.SortFunc(gaps, func(a, b Gap) int {
		return cmp.Or(cmp.Compare(a.Envelope.From, b.Envelope.From), cmp.Compare(a.Envelope.GetTo(), b.Envelope.GetTo()))
	})
	return gaps, last, err
}
