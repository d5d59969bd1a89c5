package shard

import (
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

const ruleOnReturn = "; retry it by its id if this journal has that reply, its asker's did not take it, and no other return of it has come, and otherwise discard it"

var (
	errReplyWasLost   = refusal.New(refusal.MayRepeat, "this returns a reply whose step may have been lost in a restore or an abandonment"+ruleOnReturn)
	errReplyMayRepeat = refusal.New(refusal.MayRepeat, "this returns a reply that its asker may have had before, from a step that was lost"+ruleOnReturn)
)

// doubtOfReturn says why a reply that comes back needs a ruling, or returns nil. A false return would free a grant twice.
func (m *Machine) doubtOfReturn(h *head, to *receiver, back *pb.OutboxItem) *tesselv1.Refusal {
	origin := back.GetMessage().Answer.Origin
	if !m.hasStep(h, origin, to.q.abroad()) {
		return errReplyWasLost
	}
	if origin.GetMayRepeat() {
		return errReplyMayRepeat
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

// hasStep reports whether a subject's journal still has the step that gave a reply. A restore takes a whole site back, so only an asker abroad outlasts one.
func (m *Machine) hasStep(h *head, origin *tesselv1.ReplyOrigin, abroad bool) bool {
	reply := &pb.OutboxItem{Position: origin.GetPosition(), Era: origin.GetEra(), Leaps: origin.GetLeaps() & (1<<foundingShift - 1)}
	floor := m.restored.GetEpochFloor()
	eras := erasOf(h, floor)
	if h.Epoch < floor { // Its next entry will record this.
		eras = append(slices.Clip(eras), h.eraFrom(floor, h.position))
	}
	return reply.Position <= h.position && cutBefore(reply, m.cuts(h.subject)) == nil && (!abroad || inJournal(reply, eras))
}
