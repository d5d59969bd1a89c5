package shard

import (
	"bytes"
	"cmp"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/version"
)

// A step that cannot decide a message, a timer or a queued request parks it. The item leaves the inbox, with all
// that its sender has there, for a queue of that sender's own. For a try, a copy goes back to the inbox under a new
// sequence, so hosts read an inbox only forwards. The parked row stays until a step uses the copy up.
//
// The rows of a queue that have copies are always its first. If none has, the queue has a retry set, or its first awaits a ruling.

// lastLimitRetry is the longest wait after a failure for want of room, which passes with no new code.
const lastLimitRetry = 30 * time.Second

// catchUp is how much of a queue goes back to the inbox at a time, once its first item is decided.
var catchUp = page{items: 256, bytes: 256 << 10}

// EndsParkedRequests is the first format in which a request has no more tries once EndsRequest holds, whoever parked it.
const EndsParkedRequests = 6

// EndsRequest reports whether a failure refuses even a queued request: its decision does not fit the subject's state.
// No new code would mend that. A later try would fail alike, or retire a subject that has since gone on.
func EndsRequest(failure *tesselv1.Refusal) bool {
	return refusal.Is(failure, refusal.WrongState) && !refusal.IsAwaitingFinish(failure)
}

func checkParking(e *tesselv1.Entry) *tesselv1.Refusal {
	p := e.Parked
	if e.Takes == 0 || p.Cause == nil || p.Failure == nil {
		return invalid("a step that parks needs an item, a cause and a failure")
	}
	if e.Request != nil || e.Cause != nil || e.Retires != nil || len(e.Events)+len(e.Messages)+len(e.Timers) > 0 {
		return invalid("a step that parks an item must not decide it")
	}
	return cmp.Or(checkCause(p.Cause), checkName("the request id", p.Request.GetName()), checkName("a refusal's code", p.Failure.Code), checkReason(p.Failure.Reason))
}

func (m *Machine) checkParkable(d *draft) *tesselv1.Refusal {
	if SenderOf(d.taken) == "" {
		return wrongState("only a message, a timer or a request can be parked")
	}
	if fired := d.taken.GetTimer(); fired != nil && m.schedule.editTimer(d, fired.Name).before.GetSetAt() != fired.SetAt {
		return wrongState("timer %q was cancelled or replaced", fired.Name)
	}
	return nil
}

// parkingStore keeps the items that handlers failed on, and offers them again.
type parkingStore struct {
	*common
	inboxes *inboxStore
	retries *retryIndex
}

// commitTake sees to the item that a step takes.
func (pk *parkingStore) commitTake(d *draft) {
	h, item := d.head, d.taken
	pk.inboxes.dequeue(h, item)
	if d.entry.Parked != nil {
		pk.park(h, item, d.entry)
		return
	}
	if item.ParkedId == 0 {
		return
	}
	// A timer that was replaced meanwhile has no row.
	sender := SenderOf(item)
	if row := pk.parked(h, sender, item.ParkedId); row != nil {
		pk.removeParked(h, sender, row)
		pk.offer(h, sender, row.Id, catchUp)
	}
}

func (pk *parkingStore) park(h *head, item *tesselv1.InboxItem, entry *tesselv1.Entry) {
	sender, row := SenderOf(item), pk.parkedRow(h, item)
	hungBefore := refusal.Is(row.Failure, refusal.HandlerHung)
	row.Command, row.Failure, row.Failures, row.Since = entry.Parked.Cause.Command, entry.Parked.Failure, row.Failures+1, cmp.Or(row.Since, entry.Time)
	discarded := row.Item.Discard != nil
	var later []uint64
	if WaitsBehind(item) {
		pk.inboxes.indexSenders(h)
		pk.scanUnder(sender.key(bySenderTable, h.subject), func(sequence, _ []byte) bool {
			later = append(later, decodeNumber(sequence))
			return true
		})
	}
	pk.shelve(h, sender, row)
	for _, sequence := range later {
		next := read[tesselv1.InboxItem](pk.view, inboxKey(h.subject, sequence))
		pk.inboxes.dequeue(h, next)
		pk.shelve(h, sender, pk.parkedRow(h, next))
	}
	if discarded {
		pk.offer(h, sender, row.Id, catchUp)
	} else {
		pk.retries.set(retry{parkedAlarm, h.subject, string(sender)}, pk.nextTry(row, hungBefore), entry.Run)
	}
}

// nextTry is by the shard's clock.
func (pk *parkingStore) nextTry(row *tesselv1.Parked, hungBefore bool) uint64 {
	var at uint64
	switch {
	case refusal.Is(row.Failure, refusal.HandlerHung):
		at = pk.retries.afterHang(hungBefore || !pk.follows(hungHandlersAreRetried))
	case row.Failure.Retryable():
		at = pk.retries.after(row.Failures, lastLimitRetry)
	default:
		at = pk.retries.after(row.Failures, lastRetry)
	}
	request := row.Item.GetRequest()
	if expiry := request.GetQueuedMs() + uint64(request.GetSeconds())*1000 + 1; request != nil && expiry > pk.clock {
		at = min(at, expiry)
	}
	return at
}

// shelve stores a row whose item has left the inbox undecided, unless an operator has discarded it meanwhile.
func (pk *parkingStore) shelve(h *head, sender Sender, row *tesselv1.Parked) {
	if row.Item.Discard != nil {
		pk.evict(h, sender, row)
		return
	}
	row.InboxSequence = 0
	pk.writeParked(h, sender, row)
}

// evict hands a discarded item to the holder, which records that in the journal.
func (pk *parkingStore) evict(h *head, sender Sender, row *tesselv1.Parked) {
	pk.removeParked(h, sender, row)
	pk.inboxes.enqueue(h, row.Item)
}

// offer copies the front of a queue, which is after an id, to the inbox. It does nothing while earlier copies are there.
func (pk *parkingStore) offer(h *head, sender Sender, after uint64, room page) {
	var rows []*tesselv1.Parked
	pk.scan(sender.key(parkedTable, h.subject).number(after+1), sender.key(parkedTable, h.subject).end(), func(_, value []byte) bool {
		row := decode[tesselv1.Parked](value)
		return row.InboxSequence == 0 && !awaitsRuling(row) && gather(&room, &rows, row)
	})
	for i, row := range rows {
		if row.Item.GetRequest() != nil && row.Item.AnsweredAt == 0 && EndsRequest(row.Failure) && pk.follows(unfitRequestsAreRefused) {
			row.Item.Discard = cmp.Or(row.Item.Discard, row.Failure)
		}
		if row.Item.Discard != nil {
			// Its discard had to wait; see shelveTries.
			pk.evict(h, sender, row)
			if i == 0 {
				pk.offer(h, sender, row.Id, catchUp)
				return
			}
			continue
		}
		item := row.Item.CloneVT()
		item.ParkedId = row.Id
		pk.inboxes.enqueue(h, item)
		row.InboxSequence = item.Sequence
		pk.writeParked(h, sender, row)
	}
}

func (v *view) parked(h *head, sender Sender, id uint64) *tesselv1.Parked {
	return read[tesselv1.Parked](v, sender.key(parkedTable, h.subject).number(id))
}

// parkedRow returns the row of which an item is a copy, or else counts a new one, which the caller must write.
func (pk *parkingStore) parkedRow(h *head, item *tesselv1.InboxItem) *tesselv1.Parked {
	if item.ParkedId != 0 {
		if row := pk.parked(h, SenderOf(item), item.ParkedId); row != nil {
			return row
		}
	}
	pk.countParked(h, item, 1)
	return &tesselv1.Parked{Id: item.Sequence, Item: item, Command: cmp.Or(item.GetMessage().GetCommand(), item.GetMessage().GetAnswer().GetCommand(), item.GetRequest().GetCommand())}
}

func (pk *parkingStore) writeParked(h *head, sender Sender, row *tesselv1.Parked) {
	pk.write(sender.key(parkedTable, h.subject).number(row.Id), row)
}

func (pk *parkingStore) removeParked(h *head, sender Sender, row *tesselv1.Parked) {
	pk.remove(sender.key(parkedTable, h.subject).number(row.Id))
	pk.countParked(h, row.Item, -1)
}

func (pk *parkingStore) countParked(h *head, item *tesselv1.InboxItem, change int64) {
	h.ParkedItems += change
	h.ParkedBytes += change * weighItem(item).bytes
	pk.inboxes.countRequest(h, item.GetRequest().GetCaller(), item, change)
	pk.put(parkedCountTable.key(), encodeNumber(pk.parkedCount()+uint64(change)))
}

func (v *view) parkedCount() uint64 {
	if count, found := v.get(parkedCountTable.key()); found {
		return decodeNumber(count)
	}
	return 0
}

// findParked returns the first row of a subject's under a prefix that matches, or nil.
func (v *view) findParked(h *head, prefix func() rowKey, match func(*tesselv1.Parked) bool) (found *tesselv1.Parked) {
	if h.ParkedItems == 0 {
		return nil
	}
	v.scanUnder(prefix(), func(_, value []byte) bool {
		if row := decode[tesselv1.Parked](value); match(row) {
			found = row
		}
		return found == nil
	})
	return found
}

// parkedByID goes by the keys, since decoding every row of a large backlog would stall the shard.
func (v *view) parkedByID(h *head, id uint64) (found *tesselv1.Parked) {
	end := rowKey{}.number(id)
	v.scanUnder(parkedTable.of(h.subject), func(key, value []byte) bool {
		if bytes.HasSuffix(key, end) {
			found = decode[tesselv1.Parked](value)
		}
		return found == nil
	})
	return found
}

func (v *view) firstParked(h *head, sender Sender) *tesselv1.Parked {
	return v.findParked(h, func() rowKey { return sender.key(parkedTable, h.subject) }, func(*tesselv1.Parked) bool { return true })
}

func (v *view) parkedRequest(h *head, id *tesselv1.RequestID) *tesselv1.Parked {
	return v.findParked(h, func() rowKey { return requestSender(id.Name).key(parkedTable, h.subject) },
		func(row *tesselv1.Parked) bool { return row.Item.GetRequest().Id.Sequence == id.Sequence })
}

// unparkTimer forgets the failure of a timer that is cancelled or replaced.
func (pk *parkingStore) unparkTimer(h *head, name string) {
	if h.ParkedItems == 0 {
		return
	}
	sender := timerSender(name)
	if row := pk.firstParked(h, sender); row != nil {
		pk.removeParked(h, sender, row)
		pk.retries.clear(retry{parkedAlarm, h.subject, string(sender)})
	}
}

// heldByFirstRelease reports whether the holder is a tractor that cannot park, and would use up an item that fails.
func (v *view) heldByFirstRelease(h *head) bool {
	host := v.authority(h).Holder.GetHost()
	return host.IsTractor() && version.Of(host.Version) == version.First
}

// echoParked marks a subject's parked items, as lost steps may have decided them. A timer's echo is in its own row.
func (pk *parkingStore) echoParked(h *head, again reecho) {
	for key, row := range rowsUnder[tesselv1.Parked](pk.view, parkedTable.of(h.subject)) {
		if row.Item.GetTimer() == nil {
			row.Item.EchoMs, row.Item.EchoUntilUnixMs = again.of(row.Item)
			pk.write(rowKey(key), row)
		}
	}
}
