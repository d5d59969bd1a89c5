package shard

import (
	"cmp"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// unpark is an operator's command, or that of a server whose caller waits; see refusable.go.
func (m *Machine) unpark(u *pb.Unpark) *pb.Result {
	if refused := cmp.Or(checkSubject(u.Subject), m.checkInTime(u), checkName("a refusal's code", u.Discard.GetCode()), checkReason(u.Discard.GetReason())); refused != nil {
		return refuse(refused)
	}
	h := m.head(u.Subject)
	if h.Retired {
		return refuse(m.parking.discardStranded(h, u))
	}
	if u.IfRefusable {
		if refused := m.parking.checkRefusable(h, u.Id); refused != nil {
			return refuse(refused)
		}
	}
	if u.Discard != nil {
		return m.parking.discard(h, u.Id, u.Discard)
	}
	if h.position == 0 && h.InboxItems == 0 && len(m.trials(h.subject)) == 0 {
		return refuse(refusal.New(refusal.NotFound, "there is no subject %s", h.subject))
	}
	if m.follows(unparkingRulesOnRepeats) && u.Id != 0 {
		if refused := m.parking.ruleNew(h, u.Id); refused != nil {
			return refuse(refused)
		}
	}
	m.retries.hastenAllOf(h.subject)
	m.grantTrial(h)
	return nil
}

func noSuchItem(h *head, id uint64) *tesselv1.Refusal {
	return refusal.New(refusal.NotFound, "%s has no parked item %d; if it was decided or discarded, the journal says so", h.subject, id)
}

func (pk *parkingStore) discard(h *head, id uint64, why *tesselv1.Refusal) *pb.Result {
	row := pk.findParked(h, func() rowKey { return parkedTable.of(h.subject) }, func(row *tesselv1.Parked) bool {
		return row.Id == id || id != 0 && row.InboxSequence == id
	})
	if at := pk.answerTo(h, row, id); at != 0 && pk.follows(discardsYieldToTractors) {
		return refuse(AnsweredAt(at))
	}
	if pk.setAside(h) != nil {
		row = pk.withdraw(h, row, id)
	}
	switch {
	case row == nil:
		return refuse(noSuchItem(h, id))
	case pk.heldByFirstRelease(h):
		return refuse(wrongState("the tractor that holds %s runs a release that would run the item; upgrade or dock it first", h.subject))
	case row.Item.Discard != nil:
		return &pb.Result{QueuedAs: row.InboxSequence}
	}
	sender := SenderOf(row.Item)
	row.Item.Discard = why
	if row.InboxSequence != 0 {
		// Its holder may be deciding it, perhaps offline. The discard applies if that try fails.
		pk.writeParked(h, sender, row)
		return &pb.Result{QueuedAs: row.InboxSequence}
	}
	pk.evict(h, sender, row)
	var result *pb.Result
	triedOnBoard := pk.follows(discardsYieldToTractors) && row.Item.GetRequest() != nil || pk.follows(startsHaveTerms) && row.Item.GetTimer() != nil
	if triedOnBoard && pk.mayRunOnBoard(h) {
		result = &pb.Result{QueuedAs: row.Item.Sequence} // A retry on board may come before the discard, or have done.
	}
	if next := pk.firstParked(h, sender); next == nil || next.Id > row.Id {
		pk.retries.clear(retry{parkedAlarm, h.subject, string(sender)})
		pk.offer(h, sender, row.Id, catchUp)
	}
	pk.save(h)
	return result
}

// answerTo is the position at which a retry overtook an item that is to be discarded, or 0. row may be nil.
func (pk *parkingStore) answerTo(h *head, row *tesselv1.Parked, id uint64) uint64 {
	if row != nil {
		return row.Item.AnsweredAt
	}
	return read[tesselv1.InboxItem](pk.view, inboxKey(h.subject, id)).GetAnsweredAt()
}

// withdraw takes an item that is to be discarded out of the inbox of a subject that no host runs. row may be nil.
func (pk *parkingStore) withdraw(h *head, row *tesselv1.Parked, id uint64) *tesselv1.Parked {
	if row != nil {
		id = row.InboxSequence
	}
	item := read[tesselv1.InboxItem](pk.view, inboxKey(h.subject, id))
	if item == nil || SenderOf(item) == "" {
		return row
	}
	pk.inboxes.dequeue(h, item)
	row = pk.parkedRow(h, item)
	row.InboxSequence, row.Item.Discard = 0, nil
	return row
}
