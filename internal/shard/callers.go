package shard

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// Order is kept by sender, but room is shared out by caller, since a caller can be any number of senders.
// A caller's share includes its parked requests, all of which may return to the inbox at once.
// A request with no caller is from the first release, and is not counted.

// allCallers keys the count of all the requests that are in an inbox.
const allCallers = 0

var requestsLimit = usage{limits.QueuedItems, limits.QueuedBytes}

func callerKey(subject string, caller uint64) rowKey { return callerTable.of(subject).number(caller) }

func (v *view) requestsOf(h *head, caller uint64) usage {
	row, found := v.get(callerKey(h.subject, caller))
	if !found {
		return usage{}
	}
	return usage{int64(decodeNumber(row[:numberBytes])), int64(decodeNumber(row[numberBytes:]))}
}

// checkCallersRoom says why there is no room for a request.
func (ib *inboxStore) checkCallersRoom(h *head, item *tesselv1.InboxItem) *tesselv1.Refusal {
	caller, weight := item.GetRequest().GetCaller(), weighItem(item)
	if caller == 0 {
		return nil
	}
	share, all := ib.requestsOf(h, caller), ib.requestsOf(h, allCallers)
	if weight.exceeds(share, senderLimit) {
		return refusal.New(refusal.InboxFull, "this caller has its share of the inbox of %s: %d requests, of %d bytes, are queued or parked", h.subject, share.items, share.bytes)
	}
	if weight.exceeds(all, requestsLimit) {
		return refusal.New(refusal.InboxFull, "the inbox of %s holds %d requests, of %d bytes, and the rest is kept for messages", h.subject, all.items, all.bytes)
	}
	// A caller that has twice what would be left takes no more. So each leaves a third of what it found for the next.
	left := usage{requestsLimit.items - all.items - weight.items, requestsLimit.bytes - all.bytes - weight.bytes}
	if ib.follows(callersLeaveRoom) && (share.items > 2*left.items || share.bytes > 2*left.bytes) {
		return refusal.New(refusal.InboxFull, "this caller has %d requests, of %d bytes, queued or parked for %s, and the room that is left is kept for others", share.items, share.bytes, h.subject)
	}
	return nil
}

// countInboxRequest notes an item that enters or leaves the inbox. The copy of a parked one is in its caller's share already.
func (ib *inboxStore) countInboxRequest(h *head, item *tesselv1.InboxItem, change int64) {
	ib.countRequest(h, allCallers, item, change)
	if item.ParkedId == 0 {
		ib.countRequest(h, item.GetRequest().GetCaller(), item, change)
	}
}

func (ib *inboxStore) countRequest(h *head, under uint64, item *tesselv1.InboxItem, change int64) {
	if item.GetRequest().GetCaller() == 0 {
		return
	}
	count, key := ib.requestsOf(h, under), callerKey(h.subject, under)
	count.add(usage{change, change * weighItem(item).bytes})
	if count.items == 0 {
		ib.remove(key)
	} else {
		ib.put(key, append(encodeNumber(uint64(count.items)), encodeNumber(uint64(count.bytes))...))
	}
}
