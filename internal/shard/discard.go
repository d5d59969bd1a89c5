package shard

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// discardAtOnce bounds the work of one command.
var discardAtOnce = page{items: 10_000, bytes: 16 << 20}

// discardsKey starts the rows of a queue's discards.
func (q queue) discardsKey() rowKey { return q.key(mailTable) }

// discardMessages is an operator's command. The sender's holder then records it in the journal.
func (m *Machine) discardMessages(c *pb.DiscardMessages) *pb.Result {
	if !m.follows(discardsAreRecorded) {
		return refuse(errUnknownCommand)
	}
	req := c.GetRequest()
	q := queue{req.GetSubject(), toSubject, req.GetTo()}
	if refused := cmp.Or(q.check(), m.checkInTime(c), checkID("who discards them", req.GetBy()), checkReason(req.GetReason())); refused != nil {
		return refuse(refused)
	}
	h := m.head(q.from)
	discarded, more := m.outboxes.discard(h, q, req)
	if discarded == nil {
		discarded = m.discardedBy(q, req)
	}
	if discarded == nil {
		return refuse(refusal.New(refusal.NotFound, "%s has no undelivered message to %s up to position %d", q.from, q.to, req.Through))
	}
	return &pb.Result{Discarded: &tesselv1.DiscardMessagesResponse{Discarded: discarded, Retired: h.Retired}, MoreToDiscard: more}
}

// discard returns nil if it finds nothing.
func (ob *outboxStore) discard(h *head, q queue, req *tesselv1.DiscardMessagesRequest) (_ *tesselv1.DiscardedMessages, more bool) {
	var outboxItems []*pb.OutboxItem
	var next place
	ends, room := ob.ends(h, q), discardAtOnce
	if ends != nil {
		ob.outboxItems(q, ends, func(outboxItem *pb.OutboxItem) bool {
			if wanted := outboxItem.Position <= req.Through; !wanted || !gather(&room, &outboxItems, outboxItem) {
				next, more = placeOf(outboxItem.Position, outboxItem.Index), wanted
			}
			return next == nil
		})
	}
	if len(outboxItems) == 0 {
		return nil, false
	}
	first, last := outboxItems[0], outboxItems[len(outboxItems)-1]
	discarded := &tesselv1.DiscardedMessages{
		To: strings.Clone(q.to), Count: uint32(len(outboxItems)), FirstPosition: first.Position, LastPosition: last.Position,
		MayHaveArrived: ob.mayHaveSetOut(q, first), By: strings.Clone(req.By), Reason: strings.Clone(req.Reason),
	}
	ob.dropOutboxItems(h, q, ends, outboxItems, next)
	ob.applied.Outgoing = append(ob.applied.Outgoing, q.exported())
	key := slices.Concat(q.discardsKey().number(req.Through), placeOf(first.Position, first.Index), placeOf(last.Position, last.Index))
	if ob.write(key, discarded); !h.Retired {
		ob.inboxes.enqueue(h, &tesselv1.InboxItem{Item: &tesselv1.InboxItem_Discarded{Discarded: discarded}})
		ob.turnBackDiscarded(h, q, outboxItems, req)
	}
	ob.save(h)
	return discarded, more
}

// recordsItsDiscard keeps a holder from writing an operator's name under what that one did not do.
func (d *draft) recordsItsDiscard() bool {
	taken := d.taken.GetDiscarded()
	return taken != nil && bytes.Equal(pb.Encode(taken), pb.Encode(d.entry.Discarded))
}

// mayHaveSetOut goes by the record that an outbox item for another site has before it leaves, unless that may have been lost.
func (ob *outboxStore) mayHaveSetOut(q queue, outboxItem *pb.OutboxItem) bool {
	return !q.abroad() || outboxItem.FirstSentIn != 0 || outboxItem.EchoMs != 0 || outboxItem.Era != ob.restored.GetEpochFloor() || outboxItem.Leaps != pb.Leaps(ob.term)
}

// discardedBy gives a repeat the first answer. It returns nil for any other command.
func (v *view) discardedBy(q queue, req *tesselv1.DiscardMessagesRequest) (found *tesselv1.DiscardedMessages) {
	v.scanUnder(q.discardsKey().number(req.Through), func(_, value []byte) bool {
		if row := decode[tesselv1.DiscardedMessages](value); row.By == req.By && row.Reason == req.Reason {
			found = row
		}
		return true
	})
	return found
}

// Discards has the stretches of one queue that operators gave up. Their messages are still in the journal, and must not be sent from there.
type Discards []span

func (v *view) discards(q queue) (found Discards) {
	v.scanUnder(q.discardsKey(), func(key, _ []byte) bool {
		found = append(found, slices.Clone(key[numberBytes:]))
		return true
	})
	return found
}

// Has takes an entry's position, and a message's place in it.
func (d Discards) Has(position uint64, index uint32) bool {
	return slices.ContainsFunc(d, func(s span) bool {
		at := placeOf(position, index)
		return bytes.Compare(s.first(), at) <= 0 && bytes.Compare(at, s.last()) <= 0
	})
}

// wasParked tags the rows of what was discarded after its subject had retired.
const wasParked = 'p'

// recordDiscard keeps what no journal can: who discarded a retired subject's item, and why.
func (c *common) recordDiscard(h *head, row *tesselv1.Parked, why *tesselv1.Refusal) {
	if !c.follows(discardsAreRecorded) {
		return
	}
	if row = row.CloneVT(); row.Item.GetMessage() != nil {
		row.Item.GetMessage().Data = nil
	} else if row.Item.GetRequest() != nil {
		row.Item.GetRequest().Data = nil
	}
	row.Subject, row.Failure = h.subject, why
	c.write(mailKey(h.subject).tag(wasParked).number(row.Id), row)
}
