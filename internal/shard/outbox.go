package shard

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// The front of a queue, and all the fronts of one call of Outgoing, end at these sizes.
const (
	frontItems    = 256
	frontBytes    = 256 << 10
	outgoingBytes = 16 << 20
)

const (
	toSubject = 's'
	toKey     = 'k'
)

// queue names one of a subject's outgoing queues.
type queue struct {
	from string
	kind byte
	to   string
}

// addressed is an Outbox items or a Delivered.
type addressed interface {
	GetFrom() string
	GetTo() string
	GetKey() string
}

func queueOf(a addressed) queue {
	if a.GetKey() != "" {
		return queue{a.GetFrom(), toKey, a.GetKey()}
	}
	return queue{a.GetFrom(), toSubject, a.GetTo()}
}

// queueAt reads a key of the table of queues.
func queueAt(key []byte) queue {
	sender, rest := cutText(key[1:])
	to, _ := cutText(rest[1:])
	return queue{sender, rest[0], to}
}

func (q queue) check() *tesselv1.Refusal {
	if q.kind == toKey {
		return cmp.Or(checkSubject(q.from), checkID("the key", q.to))
	}
	return cmp.Or(checkSubject(q.from), checkSubject(q.to))
}

func (q queue) abroad() bool { return q.kind == toSubject && SiteOf(q.to) != SiteOf(q.from) }

func (q queue) key(t table) rowKey { return keyRoom().queue(t, q) }

func (k rowKey) queue(t table, q queue) rowKey {
	return k.tag(byte(t)).text(q.from).tag(q.kind).text(q.to)
}

func (q queue) outboxItemKey(at place) rowKey { return keyRoom().outboxItem(q, at) }

func (k rowKey) outboxItem(q queue, at place) rowKey {
	return append(k.queue(outboxItemTable, q), at...)
}

// place is where an outbox item stands in its sender's journal. Places sort as bytes.
type place = rowKey

func placeOf(position uint64, index uint32) place {
	return make(place, 0, 2*placeBytes).number(position).number(uint64(index))
}

// span is a queue's row: the place of its first outbox item, and then that of its last. The last may be left out, and before format 3 always was.
type span []byte

const placeBytes = 2 * numberBytes

func (s span) first() place { return place(s[:placeBytes:placeBytes]) }
func (s span) last() place  { return place(s[placeBytes:]) }

type outgoing struct {
	queue      queue
	outboxItem *pb.OutboxItem
}

func (d *draft) send(kind byte, to string, index int, outboxItem *pb.OutboxItem) {
	outboxItem.Position, outboxItem.Index = d.entry.Position, uint32(index)
	d.outboxItems = append(d.outboxItems, outgoing{queue{d.head.subject, kind, to}, outboxItem})
}

// outboxStore keeps the messages and claims that are on their way, and those that another site may need again.
type outboxStore struct {
	*common
	commitments *commitmentStore
	inboxes     *inboxStore
	claims      unwrittenClaims
}

type sentParts struct {
	outboxItem pb.OutboxItem
	content    pb.OutboxItem_Message
}

func (ob *outboxStore) draftMessages(d *draft) {
	for i, message := range d.entry.Messages {
		p := ob.spare.sent.take()
		p.content.Message, p.outboxItem.Content, p.outboxItem.EchoMs, p.outboxItem.EchoUntilUnixMs = message, &p.content, d.entry.EchoMs, ob.echoDate(d)
		d.send(toSubject, message.To, i, &p.outboxItem)
	}
}

// checkOutboxRoom gives a step that takes a message twice the room. Otherwise callers could fill two
// subjects that answer each other, and neither could take the message that would let the other send.
func (ob *outboxStore) checkOutboxRoom(d *draft) *tesselv1.Refusal {
	if d.byTractor {
		return nil
	}
	return d.outboxOverflow(ob.follows(answersMayOverfill) && d.taken.GetMessage() != nil)
}

func (d *draft) outboxOverflow(answering bool) *tesselv1.Refusal {
	var growth usage
	for _, out := range d.outboxItems {
		// There is at most one unclaim for each claim, and a cancellation must not wait.
		if out.outboxItem.GetUnclaim() == "" {
			growth.items++
			growth.bytes += int64(out.outboxItem.SizeVT())
		}
	}
	limit := usage{limits.OutboxItems, limits.OutboxBytes}
	if answering {
		limit.add(limit)
	}
	return checkRoom("undelivered messages and claims", usage{d.head.OutboxItems, d.head.OutboxBytes}, growth, limit)
}

func (ob *outboxStore) commitOutboxItems(d *draft) {
	for _, out := range d.outboxItems {
		if out.outboxItem.Era = ob.restored.GetEpochFloor(); ob.follows(forcingsResend) && out.queue.kind == toSubject {
			out.outboxItem.Leaps = pb.Leaps(ob.term)
		}
		if out.queue.kind == toSubject && ob.follows(abandonmentsEcho) {
			out.outboxItem.WrittenUnixMs = ob.reachedUnixMS
		}
		if out.queue.abroad() {
			d.head.rare().Leaps = out.outboxItem.Leaps
		}
		ob.extendQueue(d.head, out.queue, out.outboxItem)
		ob.count(d.head, out.queue, out.outboxItem, 1)
	}
}

func (ob *outboxStore) extendQueue(h *head, q queue, outboxItem *pb.OutboxItem) {
	ends := ob.ends(h, q)
	switch {
	case ends == nil && outboxItem.GetClaim() != "":
		claim := ob.claims.loneClaim(q, outboxItem)
		if ob.applied.Claims = append(ob.applied.Claims, claim); ob.defers() {
			ob.claims.add(h, claim)
			return
		}
	case ends == nil || q.kind == toKey:
		ob.applied.Outgoing = append(ob.applied.Outgoing, q.exported())
	}
	ob.writeOutboxItem(q, ends, outboxItem, ob.follows(queuesKnowTheirEnd))
}

// writeOutboxItem puts an outbox item at the end of a queue, whose ends are nil if it is empty.
func (w *rowWriter) writeOutboxItem(q queue, ends span, outboxItem *pb.OutboxItem, withEnd bool) {
	at := placeOf(outboxItem.Position, outboxItem.Index)
	last := at
	if !withEnd {
		last = nil
	}
	if ends == nil {
		w.insert(q.outboxItemKey(at), w.encode(outboxItem))
		w.insert(q.key(queueTable), append(at, last...))
	} else {
		w.write(q.outboxItemKey(at), outboxItem)
		w.put(q.key(queueTable), slices.Concat(ends.first(), last))
	}
}

// outboxItems visits a queue from its first outbox item. Most queues hold one, which needs no scan.
func (v *view) outboxItems(q queue, ends span, visit func(*pb.OutboxItem) bool) {
	if bytes.Equal(ends.first(), ends.last()) {
		visit(read[pb.OutboxItem](v, q.outboxItemKey(ends.first())))
		return
	}
	v.scan(q.outboxItemKey(ends.first()), q.key(outboxItemTable).end(), func(_, value []byte) bool { return visit(decode[pb.OutboxItem](value)) })
}

// upTo returns a queue's outbox items as far as last, and the place of the one after them, if there is one.
func (v *view) upTo(q queue, ends span, last place) (taken []*pb.OutboxItem, next place) {
	v.outboxItems(q, ends, func(outboxItem *pb.OutboxItem) bool {
		if at := placeOf(outboxItem.Position, outboxItem.Index); bytes.Compare(at, last) > 0 {
			next = at
			return false
		}
		taken = append(taken, outboxItem)
		return true
	})
	return taken, next
}

// Outgoing returns the front of each queue that is not empty, for at most limit
// queues after the given one, or from the first if that is nil. It stops early
// once they are large, so only an empty list means that there are no more.
func Outgoing(tables Reader, after *pb.OutboxItems, limit int) (fronts []*pb.OutboxItems, err error) {
	from := queueTable.key()
	if after != nil {
		from = queueOf(after).key(queueTable).next()
	}
	err = guard(func() {
		v, size := viewOf(tables), 0
		v.scan(from, queueTable.key().end(), func(key, ends []byte) bool {
			if len(fronts) >= limit || size >= outgoingBytes {
				return false
			}
			front := v.front(queueAt(key), ends)
			fronts, size = append(fronts, front), size+front.SizeVT()
			return true
		})
	})
	return fronts, err
}

func (v *view) front(q queue, ends span) *pb.OutboxItems {
	front := &pb.OutboxItems{From: q.from, Destination: &pb.OutboxItems_To{To: q.to}}
	if q.kind == toKey {
		front.Destination = &pb.OutboxItems_Key{Key: q.to}
	} else {
		front = v.envelope(q)
	}
	if q.abroad() {
		front.FromMoment = v.moment()
	}
	room := page{items: frontItems, bytes: frontBytes}
	v.outboxItems(q, ends, func(outboxItem *pb.OutboxItem) bool {
		if front.GetToForcings() == 0 {
			outboxItem.WrittenUnixMs = 0
		}
		return gather(&room, &front.OutboxItems, outboxItem)
	})
	if q.kind == toSubject && slices.ContainsFunc(front.OutboxItems, func(p *pb.OutboxItem) bool { return p.Era > 0 || p.Leaps > 0 }) {
		front.FromCuts = v.cuts(q.from) // No other outbox item follows a cut.
	}
	return front
}

// delivered takes outbox items off their queue. A verdict is posted as its claim
// leaves, so it is posted once.
func (ob *outboxStore) delivered(d *pb.Delivered) *tesselv1.Refusal {
	q, last := queueOf(d), placeOf(d.Position, d.Index)
	if refused := q.check(); refused != nil {
		return refused
	}
	var site *pb.SiteRow
	if q.kind == toSubject {
		site = ob.site(SiteOf(q.to))
	}
	h := ob.head(q.from)
	ends := ob.ends(h, q)
	outboxItem := borrowRow(&ob.rowReader, q.outboxItemKey(last), &ob.spare.outboxItem)
	if outboxItem == nil || isStale(d, site) {
		return nil
	}
	taken, next := append(ob.spare.lone[:0], outboxItem), place(nil)
	if !bytes.Equal(ends.first(), ends.last()) {
		taken, next = ob.upTo(q, ends, last)
	}
	verdicts, refused := verdictsOn(taken, d.Verdicts)
	if refused != nil {
		return refused
	}
	ob.dropOutboxItems(h, q, ends, taken, next)
	if d.ToEra != 0 {
		ob.keepDelivery(q, taken)
		ob.noteSeen(SiteOf(q.to), d.ToMoment)
	} else if q.kind == toSubject && !q.abroad() && ob.follows(journalsFillGaps) {
		ob.noteUnkept(q, taken, site)
	}
	for _, verdict := range verdicts {
		if ob.commitments.owes(h, verdict.Commitment) {
			ob.inboxes.enqueue(h, &tesselv1.InboxItem{Item: &tesselv1.InboxItem_Verdict{Verdict: verdict}})
		}
	}
	ob.save(h)
	return nil
}

// verdictsOn picks the verdict on each claim among some outbox items.
func verdictsOn(outboxItems []*pb.OutboxItem, given []*tesselv1.KeyVerdict) (verdicts []*tesselv1.KeyVerdict, _ *tesselv1.Refusal) {
	for _, outboxItem := range outboxItems {
		id := outboxItem.GetClaim()
		if id == "" {
			continue
		}
		i := slices.IndexFunc(given, func(v *tesselv1.KeyVerdict) bool { return v.Commitment == id })
		if i < 0 {
			return nil, invalid("the claim of commitment %s has no verdict", id)
		}
		if refused := cmp.Or(checkText("the key's holder", given[i].HolderSubject, limits.SubjectBytes), checkName("the key's holder", given[i].HolderCommitment)); refused != nil {
			return nil, refused
		}
		verdicts = append(verdicts, given[i])
	}
	return verdicts, nil
}

func (ob *outboxStore) dropOutboxItems(h *head, q queue, ends span, outboxItems []*pb.OutboxItem, next place) {
	for _, outboxItem := range outboxItems {
		ob.remove(q.outboxItemKey(placeOf(outboxItem.Position, outboxItem.Index)))
		ob.count(h, q, outboxItem, -1)
	}
	if next == nil {
		ob.remove(q.key(queueTable))
	} else {
		ob.put(q.key(queueTable), slices.Concat(next, ends.last()))
	}
}
