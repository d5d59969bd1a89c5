package shard

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// A receiver tells a repeat by a mark: the last outbox item that it took from the same sender. A sender that is restored, or
// forced to go on, uses its positions again, so a mark also has the outbox item's era and leaps. A site is restored as a whole,
// so within one a single mark is enough. Another site's backups may come back in any order, and may hold steps that a
// forced recovery gave up, so it has a mark for each era and count of leaps.

// markOf is an outbox item's mark as a row.
func markOf(outboxItem *pb.OutboxItem) rowKey { return make(rowKey, 0, mostMarkBytes).mark(outboxItem) }

const mostMarkBytes = placeBytes + 2*numberBytes

func (k rowKey) mark(outboxItem *pb.OutboxItem) rowKey {
	mark := k.number(outboxItem.Position).number(uint64(outboxItem.Index))
	if outboxItem.Era > 0 || outboxItem.Leaps > 0 {
		mark = mark.number(outboxItem.Era)
	}
	if outboxItem.Leaps > 0 {
		mark = mark.number(outboxItem.Leaps)
	}
	return mark
}

// laterMark orders marks by era and leaps first.
func laterMark(a, b rowKey) bool {
	era := func(mark rowKey) []byte { return mark[min(len(mark), placeBytes):] }
	return cmp.Or(bytes.Compare(era(a), era(b)), bytes.Compare(a, b)) > 0
}

// bare is what a mark needs of an outbox item.
func bare(outboxItem *pb.OutboxItem) *pb.OutboxItem {
	return &pb.OutboxItem{Position: outboxItem.Position, Index: outboxItem.Index, Era: outboxItem.Era, Leaps: outboxItem.Leaps}
}

// sameStretch holds for outbox items between which no position was used again.
func sameStretch(a, b *pb.OutboxItem) bool { return a.Era == b.Era && a.Leaps == b.Leaps }

// LastTaken returns the mark for an outbox item's era and leaps, or nil.
func LastTaken(marks *pb.Marks, outboxItem *pb.OutboxItem) *pb.OutboxItem {
	if i := slices.IndexFunc(marks.Last, func(p *pb.OutboxItem) bool { return sameStretch(p, outboxItem) }); i >= 0 {
		return marks.Last[i]
	}
	return nil
}

// Lacks reports whether a receiver has yet to take an outbox item.
func Lacks(marks *pb.Marks, outboxItem *pb.OutboxItem) bool {
	if marks.Single {
		return len(marks.Last) == 0 || laterMark(markOf(outboxItem), markOf(marks.Last[0]))
	}
	last := LastTaken(marks, outboxItem)
	return outboxItem.Era >= marks.OldestEra && (last == nil || laterMark(markOf(outboxItem), markOf(last)))
}

// receiver is one queue's marks, while a delivery moves them.
type receiver struct {
	q queue
	// It has either the one mark, or those for another site.
	mark  rowKey
	room  [mostMarkBytes]byte
	marks *pb.Marks
	// lost has the marks from steps that forced recoveries gave up.
	lost []*pb.OutboxItem
}

// receiverOf takes the cuts in the sender's journal. The receiver is good until the next.
func (m *Machine) receiverOf(q queue, cuts []*pb.OutboxItem) *receiver {
	r := &m.spare.receiver
	*r = receiver{q: q}
	abroad := q.abroad() && m.follows(marksGoByEra)
	if abroad {
		r.marks = read[pb.Marks](m.view, marksTable.of(q.to).last(q.from))
	}
	if r.marks == nil {
		r.mark, _ = m.get(senderTable.of(q.to).last(q.from))
	}
	if abroad && r.marks == nil {
		r.marks = marksFrom(r.mark)
	}
	if len(cuts) == 0 || !m.follows(forcingsResend) {
		return r
	}
	if !abroad {
		r.lost = read[pb.Marks](m.view, marksTable.of(q.to).last(q.from)).GetLast()
	}
	r.lost = slices.DeleteFunc(append(r.lost, r.shown().Last...), func(last *pb.OutboxItem) bool { return cutBefore(last, cuts) == nil })
	return r
}

// shown gives either form of marks as a sender reads them.
func (r *receiver) shown() *pb.Marks {
	if r.marks != nil {
		return r.marks
	}
	return &pb.Marks{Last: marksFrom(r.mark).Last, Single: true}
}

// marksFrom takes over a single mark, which may be missing.
func marksFrom(mark rowKey) *pb.Marks {
	if len(mark) == 0 {
		return new(pb.Marks)
	}
	last := &pb.OutboxItem{Position: decodeNumber(mark), Index: uint32(decodeNumber(mark[numberBytes:]))}
	if len(mark) > placeBytes {
		last.Era = decodeNumber(mark[placeBytes:])
	}
	if len(mark) > placeBytes+numberBytes {
		last.Leaps = decodeNumber(mark[placeBytes+numberBytes:])
	}
	return &pb.Marks{Last: []*pb.OutboxItem{last}, FromFloor: last.Era, OldestEra: last.Era}
}

func (r *receiver) lacks(outboxItem *pb.OutboxItem) bool {
	if r.marks != nil {
		return Lacks(r.marks, outboxItem)
	}
	return laterMark(markOf(outboxItem), r.mark)
}

func (r *receiver) take(outboxItem *pb.OutboxItem) {
	if r.marks == nil {
		r.mark = rowKey(r.room[:0]).mark(outboxItem)
		return
	}
	mark := bare(outboxItem)
	mark.EchoMs = cmp.Or(LastTaken(r.marks, outboxItem).GetEchoMs(), outboxItem.EchoMs) // It says whether the stretch had an echo.
	r.marks.Last = append(slices.DeleteFunc(r.marks.Last, func(p *pb.OutboxItem) bool { return sameStretch(p, outboxItem) }), mark)
}

func (m *Machine) saveMarks(r *receiver, front *pb.OutboxItems) {
	if r.marks == nil {
		m.put(senderTable.of(r.q.to).last(r.q.from), r.mark)
		if len(r.lost) > 0 { // The single mark moves on from them.
			m.write(marksTable.of(r.q.to).last(r.q.from), &pb.Marks{Last: r.lost})
		}
		return
	}
	r.marks.FromFloor = front.FromFloor
	m.write(marksTable.of(r.q.to).last(r.q.from), r.marks)
}

// shutsOut refuses a survivor of a site that has been restored since.
func (r *receiver) shutsOut(front *pb.OutboxItems) *tesselv1.Refusal {
	if front.FromFloor < r.marks.GetFromFloor() {
		return wrongState("%s has had messages from a later restore of the sender's site, in era %d", r.q.to, r.marks.GetFromFloor())
	}
	return nil
}

// mayRepeat holds for an echo from a sender whose earlier site sent this receiver something that the backup lacks.
// The echo may be that message again. Nothing can tell, since the sender may have handled its work in another order.
// It holds the other way round too: a message that waited in the backup may have come already, as an echo from an older backup.
func (r *receiver) mayRepeat(front *pb.OutboxItems, outboxItem *pb.OutboxItem) bool {
	if r.mayRepeatLost(outboxItem, front.FromCuts) {
		return true
	}
	return front.FromFloor > 0 && slices.ContainsFunc(r.marks.GetLast(), func(last *pb.OutboxItem) bool {
		eitherEchoes := outboxItem.EchoMs > 0 && last.Era != outboxItem.Era || last.EchoMs > 0 && last.Era > outboxItem.Era
		return eitherEchoes && !inJournal(last, front.FromEras)
	})
}

// inJournal reports whether the entry that sent an outbox item is in a journal whose eras began so.
func inJournal(outboxItem *pb.OutboxItem, eras []*pb.EraStart) bool {
	i := slices.IndexFunc(eras, func(e *pb.EraStart) bool { return e.Floor == outboxItem.Era })
	if i < 0 && outboxItem.Era != 0 {
		return false
	}
	return i+1 == len(eras) || outboxItem.Position <= eras[i+1].After && outboxItem.Leaps <= eras[i+1].Leaps
}

var errMayRepeat = refusal.New(refusal.MayRepeat,
	"the sender lost steps in a restore or an abandonment, and may have sent this message before; retry it by its id if it is new, and otherwise discard it")

// holdForRuling parks an item with no try to come. Its sender's later items wait behind it.
func (in *intake) holdForRuling(item *tesselv1.InboxItem, why *tesselv1.Refusal) {
	in.parked, in.counted = true, true
	in.take(item)
	sender := SenderOf(item)
	row := in.m.parked(in.h, sender, item.Sequence)
	row.Failure, row.Since = why, timestamppb.New(time.UnixMilli(in.m.wallUnixMS))
	in.m.parking.writeParked(in.h, sender, row)
}

func awaitsRuling(row *tesselv1.Parked) bool {
	return refusal.Is(row.Failure, refusal.MayRepeat) && row.Failures == 0
}

// ruleNew takes an operator's word that a held message is new.
func (pk *parkingStore) ruleNew(h *head, id uint64) *tesselv1.Refusal {
	row := pk.parkedByID(h, id)
	if row == nil {
		return noSuchItem(h, id)
	}
	if sender := SenderOf(row.Item); awaitsRuling(row) {
		if first := pk.firstParked(h, sender); first.Id != id {
			return wrongState("item %d of %s waits behind item %d, from the same sender", id, h.subject, first.Id)
		}
		row.Failure = nil
		if message := row.Item.GetMessage(); message.GetMayRepeat() { // It may now return as any other does.
			pk.countParked(h, row.Item, -1)
			message.MayRepeat = false
			pk.countParked(h, row.Item, 1)
			pk.save(h)
		}
		pk.writeParked(h, sender, row)
		pk.retries.set(retry{parkedAlarm, h.subject, string(sender)}, pk.clock, 0)
	}
	return nil
}
