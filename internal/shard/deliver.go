package shard

import (
	"cmp"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

func (m *Machine) deliver(front *pb.OutboxItems) *pb.Result {
	q := queueOf(front)
	asks := front.Gap && len(front.OutboxItems) == 0 && q.kind == toSubject && m.follows(journalsFillGaps)
	refused := q.check()
	if !asks {
		refused = cmp.Or(refused, m.checkOutboxItems(q, front.OutboxItems))
	}
	if refused != nil {
		return refuse(refused)
	}
	if holder := front.Holder.GetOf(); front.Holder != nil && (checkHolder(holder) != nil || holder.Key != front.GetKey()) {
		return refuse(invalid("the holder's word is not about this key"))
	}
	if front.ToEra != 0 && front.ToEra != m.era() {
		return refuse(wrongState("the site has been restored, and the sender has yet to hear of that"))
	}
	if front.ToForcings != nil && *front.ToForcings != m.forcings && m.follows(forcingsResend) {
		return refuse(wrongState("servers have been abandoned, and the sender has yet to hear of that"))
	}
	if asks {
		marks := m.receiverOf(q, nil).shown()
		marks.AfterUpgrade = m.restored.GetAfterUpgrade()
		return &pb.Result{Marks: marks}
	}
	result := new(deliveryResult)
	receipt := result.of(front)
	taken := front.OutboxItems
	if q.kind == toKey {
		if !m.keys.canDecide(q, front) {
			return nil
		}
		verdicts, count, contested := m.keys.decideClaims(q, front)
		if count == 0 {
			result := refuse(refusal.New(refusal.Unavailable, "the key's holder, commitment %s of %s, has yet to confirm that it keeps it", contested.Commitment, contested.Subject))
			result.Contested = contested
			return result
		}
		receipt.Verdicts, taken = verdicts, taken[:count]
	} else {
		count, full := m.takeMessages(q, front)
		if count == 0 {
			return refuse(full)
		}
		taken = taken[:count]
		if q.abroad() && front.FromMoment != nil && m.follows(tenuresAreListed) {
			m.noteSeen(SiteOf(q.from), front.FromMoment)
			receipt.ToMoment = m.tenure.moment(m.clock, m.reachedUnixMS)
		}
	}
	last := taken[len(taken)-1]
	receipt.Position, receipt.Index = last.Position, last.Index
	return &result.result
}

// deliveryResult is a result with all that it points to.
type deliveryResult struct {
	result   pb.Result
	receipt  pb.Delivered
	to       pb.Delivered_To
	forcings uint64
}

// of copies what a receipt has of its delivery.
func (r *deliveryResult) of(front *pb.OutboxItems) *pb.Delivered {
	q, receipt := queueOf(front), &r.receipt
	r.result.Delivered, receipt.ToEra = receipt, front.ToEra
	if receipt.From, r.to.To = cloneBoth(q.from, q.to); q.kind == toKey {
		receipt.Destination = &pb.Delivered_Key{Key: r.to.To}
	} else {
		receipt.Destination = &r.to
	}
	if front.ToForcings != nil {
		r.forcings, receipt.ToForcings = *front.ToForcings, &r.forcings
	}
	return receipt
}

func (a *applying) checkOutboxItems(q queue, outboxItems []*pb.OutboxItem) (refused *tesselv1.Refusal) {
	if len(outboxItems) == 0 {
		return invalid("there are no outbox items")
	}
	for i, outboxItem := range outboxItems {
		switch message, previous := outboxItem.GetMessage(), outboxItems[max(i-1, 0)]; {
		case i > 0 && cmp.Or(cmp.Compare(outboxItem.Position, previous.Position), cmp.Compare(outboxItem.Index, previous.Index)) <= 0:
			return invalid("the outbox items are out of order")
		case q.kind == toKey:
			refused = cmp.Or(refused, checkCommitmentID(cmp.Or(outboxItem.GetClaim(), outboxItem.GetUnclaim())))
		case message == nil:
			return invalid("an outbox item for a subject must hold a message")
		default:
			refused = cmp.Or(refused, checkCommand(message.Command, message.Data), checkTrace(message.Trace))
			if IsExchange(message) {
				refused = either(refused, a.checkExchange(message))
			}
		}
	}
	return refused
}

// takeMessages puts new messages in their receiver's inbox until it is full,
// and says how many of the outbox items it now has, or had.
func (m *Machine) takeMessages(q queue, front *pb.OutboxItems) (count int, full *tesselv1.Refusal) {
	h, to := m.head(q.to), m.receiverOf(q, front.FromCuts)
	if m.follows(foundingsStandApart) {
		founding := foundingOf(front.OutboxItems[0])
		forgetOtherRestores(to.marks, founding)
		to.lost = ofFounding(to.lost, founding)
	}
	if refused := to.shutsOut(front); refused != nil {
		return 0, refused
	}
	before, in, dropped := h.LastSequence, intake{m: m, h: h, parked: h.Retired}, false
	for _, outboxItem := range front.OutboxItems {
		exchange := IsExchange(outboxItem.GetMessage())
		if lacks := to.lacks(outboxItem); lacks && h.Retired && !exchange && m.dropsLate(h) {
			to.take(outboxItem)
			dropped = true
		} else if lacks {
			item, message := m.spare.posted.Message()
			message.From, message.Position, message.Index = q.from, outboxItem.Position, outboxItem.Index
			sent := outboxItem.GetMessage()
			message.Command, message.Data, message.Trace = sent.Command, sent.Data, sent.Trace
			mayRepeat := to.mayRepeat(front, outboxItem)
			if echo := m.recovery.echoOfOutboxItem(outboxItem).Join(m.recovery.echoOfLoss(outboxItem)).Join(m.recovery.echoOfDelivery(q, front, outboxItem)); mayRepeat || outboxItem.LostSinceUnixMs != 0 || !m.endsOnArrival(h, outboxItem, echo) {
				item.EchoMs, item.EchoUntilUnixMs = echo.Fields()
			}
			if exchange {
				message.Question, message.Answer, message.MayRepeat = sent.Question, answerAsDelivered(outboxItem), mayRepeat
				full = m.checkExchangeable(h)
			}
			if full == nil && (!exchange || !h.Retired) {
				full = in.check(item)
			}
			if full != nil {
				break
			}
			var doubt *tesselv1.Refusal
			if sent.Answer.GetReturned() != nil {
				doubt = m.doubtOfReturn(h, to, outboxItem)
			}
			switch {
			case h.Retired && m.outboxes.turnBack(h, item):
				dropped = true
			case (mayRepeat || doubt != nil) && !h.Retired:
				in.holdForRuling(item, cmp.Or(doubt, errMayRepeat))
			default:
				in.take(item)
			}
			to.take(outboxItem)
		}
		count++
	}
	if h.LastSequence != before || dropped {
		m.saveMarks(to, front)
		m.save(h)
	}
	return count, full
}
