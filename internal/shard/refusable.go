package shard

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// A request to a tractor passes through the inbox even if its caller did not ask to queue it. If its handler fails, the
// server that waits for it has it refused, as it would be by a subject on a server. But once anyone has heard that it is
// queued, it must be kept. So nobody hears that while it is refusable, which ends when it is posted again or after refusableMs.

// refusableMs outlasts a server's wait for the tractor. It matters only if that server fails meanwhile.
const refusableMs = 2000

// ErrRefusable answers for a request that is neither decided nor sure to be kept.
var ErrRefusable = refusal.New(refusal.Unknown, "the request is on its way to a tractor, whose answer is not known yet")

// queuedItem is a request that waits, whether parked or not. It may be nil.
func (v *view) queuedItem(h *head, id *tesselv1.RequestID, parked *tesselv1.Parked) *tesselv1.InboxItem {
	if parked != nil {
		return parked.Item
	}
	return v.waiting(h, aboutRequest(id))
}

// refusable holds for a request that has been refused too, until its holder has recorded that.
func (v *view) refusable(item *tesselv1.InboxItem) bool {
	return item.GetRefusable() && (item.Discard != nil || v.clock <= item.GetRequest().GetQueuedMs()+refusableMs)
}

// keepQueued ends the time in which a request is refusable, unless it has been refused.
func (pk *parkingStore) keepQueued(h *head, id *tesselv1.RequestID, parked *tesselv1.Parked) {
	item := pk.queuedItem(h, id, parked)
	if !item.GetRefusable() || item.Discard != nil {
		return
	}
	item.Refusable = false
	if parked != nil {
		pk.writeParked(h, requestSender(id.Name), parked)
	} else {
		pk.write(inboxKey(h.subject, item.Sequence), item)
	}
}

// checkRefusable admits a discard that no operator asked for. One that would wait for another try is not worth making.
func (pk *parkingStore) checkRefusable(h *head, id uint64) *tesselv1.Refusal {
	row := pk.parkedByID(h, id)
	if row == nil || row.InboxSequence != 0 || !pk.refusable(row.Item) {
		return wrongState("item %d of %s is queued for good", id, h.subject)
	}
	return nil
}
