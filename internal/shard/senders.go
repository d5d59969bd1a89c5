package shard

import (
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// Sender names a source of inbox items whose order is kept: a subject, a lane, a request with an id of its own, or a timer.
type Sender string

func newSender(sort, name string) Sender {
	return Sender(sort + strings.ReplaceAll(name, "\x00", "\x01"))
}

func timerSender(name string) Sender   { return newSender("t", name) }
func requestSender(name string) Sender { return newSender("q", name) }

// SenderOf is empty for an item that is never parked.
func SenderOf(item *tesselv1.InboxItem) Sender {
	if item.Discard != nil {
		return ""
	}
	switch item := item.Item.(type) {
	case *tesselv1.InboxItem_Message:
		return newSender("m", item.Message.From)
	case *tesselv1.InboxItem_Request:
		return requestSender(item.Request.Id.GetName())
	case *tesselv1.InboxItem_Timer:
		return timerSender(item.Timer.Name)
	default:
		return ""
	}
}

// WaitsBehind reports whether an item leaves the inbox to wait when an earlier one of its sender is parked. A timer has no later ones.
func WaitsBehind(item *tesselv1.InboxItem) bool {
	return item.Discard == nil && (item.GetMessage() != nil || item.GetRequest() != nil)
}

func (s Sender) key(t table, subject string) rowKey { return t.of(subject).text(string(s)) }

// unindexed visits the messages and requests that came since the inbox was last indexed.
func (v *view) unindexed(h *head, visit func(*tesselv1.InboxItem)) {
	v.scan(inboxKey(h.subject, max(h.IndexedThrough, h.InboxFloor)+1), inboxTable.of(h.subject).end(), func(_, value []byte) bool {
		if item := decode[tesselv1.InboxItem](value); WaitsBehind(item) {
			visit(item)
		}
		return true
	})
}

// indexSenders is called only for an inbox that is long or has had a failure, so that others pay nothing for the index.
func (ib *inboxStore) indexSenders(h *head) {
	var items []*tesselv1.InboxItem
	ib.unindexed(h, func(item *tesselv1.InboxItem) { items = append(items, item) })
	for _, item := range items {
		ib.put(SenderOf(item).key(bySenderTable, h.subject).number(item.Sequence), encodeNumber(uint64(weighItem(item).bytes)))
	}
	h.IndexedThrough = h.LastSequence
}

func (ib *inboxStore) unindexSender(h *head, item *tesselv1.InboxItem) {
	if item.Sequence <= h.IndexedThrough && WaitsBehind(item) {
		ib.remove(SenderOf(item).key(bySenderTable, h.subject).number(item.Sequence))
	}
}

// inboxShare is how much of an inbox one sender has.
func (v *view) inboxShare(h *head, sender Sender) (share usage) {
	v.scanUnder(sender.key(bySenderTable, h.subject), func(_, size []byte) bool {
		share.add(usage{1, int64(decodeNumber(size))})
		return true
	})
	v.unindexed(h, func(item *tesselv1.InboxItem) {
		if SenderOf(item) == sender {
			share.add(weighItem(item))
		}
	})
	return share
}

func (u *usage) add(more usage) { u.items, u.bytes = u.items+more.items, u.bytes+more.bytes }

var (
	senderLimit = usage{limits.SenderItems, limits.SenderBytes}
	behindLimit = usage{limits.BehindItems, limits.BehindBytes}
	parkedLimit = usage{limits.ParkedItems, limits.ParkedBytes}
	queuedLimit = usage{limits.ParkedItemsForQueued, limits.ParkedBytesForQueued}
)

// parkedLimitFor keeps room that callers cannot take by queueing, as each id makes them a new sender.
func parkedLimitFor(item *tesselv1.InboxItem) usage {
	if item.GetRequest() != nil && !item.Refusable {
		return queuedLimit
	}
	return parkedLimit
}

// intake takes one sender's new messages or requests: into the inbox, or else behind its parked ones.
type intake struct {
	m *Machine
	h *head
	// share is what the sender has waiting. It is counted only once that may matter.
	share           usage
	counted, parked bool
}

// check says why there is no room for an item.
func (in *intake) check(item *tesselv1.InboxItem) *tesselv1.Refusal {
	h, weight := in.h, weighItem(item)
	if !in.m.follows(inboxesAreShared) {
		return checkInboxRoom(h, item)
	}
	if full := in.m.inboxes.checkCallersRoom(h, item); full != nil {
		return full
	}
	if h.ParkedItems > 0 && !in.counted {
		if weight.exceeds(usage{h.ParkedItems, h.ParkedBytes}, parkedLimitFor(item)) {
			return refusal.New(refusal.InboxFull, "%s has %d parked items, of %d bytes", h.subject, h.ParkedItems, h.ParkedBytes)
		}
		in.m.scanUnder(SenderOf(item).key(parkedTable, h.subject), func(_, row []byte) bool {
			in.share.add(usage{1, int64(len(row))})
			in.counted, in.parked = true, true
			return !weight.exceeds(in.share, behindLimit)
		})
	}
	if in.parked {
		if weight.exceeds(in.share, behindLimit) {
			return refusal.New(refusal.InboxFull, "%s has parked an earlier item from this sender, and has no room for more to wait behind it", h.subject)
		}
		return nil
	}
	if full := checkInboxRoom(h, item); full != nil {
		return full
	}
	if !in.counted && weight.exceeds(usage{h.MailItems, h.MailBytes}, senderLimit) {
		in.share, in.counted = in.m.inboxShare(h, SenderOf(item)), true
	}
	if in.counted && weight.exceeds(in.share, senderLimit) {
		return refusal.New(refusal.InboxFull, "this sender has its share of the inbox of %s: %d items, of %d bytes", h.subject, in.share.items, in.share.bytes)
	}
	return nil
}

// take gives an item that has passed check its sequence, and stores it. The caller saves the head.
func (in *intake) take(item *tesselv1.InboxItem) {
	m, h := in.m, in.h
	if in.counted {
		in.share.add(weighItem(item))
	}
	if !in.parked {
		m.inboxes.enqueue(h, item)
		if in.counted {
			m.inboxes.indexSenders(h)
		}
		return
	}
	item.Sequence = m.inboxes.nextSequence(h)
	if h.InboxItems == 0 {
		h.InboxFloor = h.LastSequence
	}
	if row := m.parking.parkedRow(h, item); h.Retired {
		m.parking.strand(h, row)
	} else {
		m.parking.writeParked(h, SenderOf(item), row)
	}
}
