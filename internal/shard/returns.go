package shard

import (
	"bytes"
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// No journal has a reply that a retired subject turned back. So once its delivery is not kept it gets a row, from which a gap is filled,
// until history of its age expires. A refusal needs none, since its asker has a timeout. See journal/bugs/a-returned-reply-was-lost.md.

// A cut of history drops at most returnsPerCut rows. Each new row drops returnsPerRow more, so that expired ones cannot pile up.
const returnsPerCut, returnsPerRow = 10_000, 2

// keepReturn takes an outbox item that no journal has.
func (ob *outboxStore) keepReturn(q queue, outboxItem *pb.OutboxItem) {
	if outboxItem.GetMessage().GetAnswer().GetReturned() == nil {
		return
	}
	key := append(q.key(returnTable), placeOf(outboxItem.Position, outboxItem.Index)...)
	ob.write(key, outboxItem)
	ob.put(append(returnsDated(outboxItem.WrittenUnixMs), key...), nil)
	ob.expireReturns(returnsPerRow)
}

func returnsDated(unixMS int64) rowKey { return returnDateTable.key().number(uint64(max(unixMS, 0))) }

// expireReturns drops the oldest of those that are no younger than the history that has expired.
func (ob *outboxStore) expireReturns(most int) {
	through := ob.expiry.GetSealedUnixMs()
	if through == 0 {
		return
	}
	var dated []rowKey
	ob.scan(returnDateTable.key(), returnsDated(through+1), func(key, _ []byte) bool {
		dated = append(dated, slices.Clone(key))
		return len(dated) < most
	})
	for _, key := range dated {
		ob.remove(key[1+numberBytes:])
		ob.remove(key)
	}
}

// Returns gives a page of a queue's returned replies that are no longer kept, after one, or from the first if that is nil.
func Returns(tables Reader, envelope *pb.OutboxItems, after *pb.OutboxItem) (returns []*pb.OutboxItem, err error) {
	q := queueOf(envelope)
	from := q.key(returnTable)
	if after != nil {
		from = append(from, placeOf(after.Position, after.Index)...).next()
	}
	err = guard(func() {
		room := page{items: frontItems, bytes: frontBytes}
		viewOf(tables).scan(from, q.key(returnTable).end(), func(_, value []byte) bool {
			return gather(&room, &returns, decode[pb.OutboxItem](value))
		})
	})
	return returns, err
}

// cameWith stands in for the outbox item of a message in an inbox, which has only its position. Of the eras and leaps that
// it may have, this takes the earliest. So it may wrongly seem to be from a lost step, but never wrongly from one that stands.
func (v *view) cameWith(to string, m *tesselv1.Delivery) *pb.OutboxItem {
	single, _ := v.get(senderTable.of(to).last(m.From))
	var earliest *pb.OutboxItem
	for _, last := range slices.Concat(marksFrom(single).Last, read[pb.Marks](v, marksTable.of(to).last(m.From)).GetLast()) {
		if last.Position >= m.Position && (earliest == nil || bytes.Compare(markOf(last)[placeBytes:], markOf(earliest)[placeBytes:]) < 0) {
			earliest = last
		}
	}
	return &pb.OutboxItem{Position: m.Position, Era: earliest.GetEra(), Leaps: earliest.GetLeaps()}
}

var errReplyWasLost = refusal.New(refusal.MayRepeat,
	"this returns a reply whose step may have been lost in a restore or an abandonment; retry it by its id if the journal has that reply and no other return of it has come, and otherwise discard it")

// doubtOfReturn says why a reply that a retired subject turned back needs a ruling, or returns nil. A false return would free a grant twice.
func (m *Machine) doubtOfReturn(h *head, to *receiver, back *pb.OutboxItem) *tesselv1.Refusal {
	reply := bare(back.Reply)
	reply.Leaps &= 1<<foundingShift - 1
	if reply.Position > h.position || cutBefore(reply, m.cuts(h.subject)) != nil ||
		to.q.abroad() && !inJournal(reply, erasOf(h, m.restored.GetEpochFloor())) {
		return errReplyWasLost
	}
	// A shard that forgets a return is sent the reply again, as an echo. The retired journal has no cut or new era to show that.
	// Within a site only an abandonment makes it forget, and the one mark there does not say what came before.
	marks := to.shown()
	mayBeForgotten := func(last *pb.OutboxItem) bool {
		return last.Index >= firstTurnedBack && (marks.Single && back.Leaps > 0 || !marks.Single && !sameStretch(last, back))
	}
	if back.EchoMs > 0 && slices.ContainsFunc(marks.Last, mayBeForgotten) {
		return errMayRepeat
	}
	return nil
}
