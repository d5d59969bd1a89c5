package shard

import (
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// An outside report is acknowledged once it is in the inbox, where its holder may not have seen it. Until it is taken, nothing
// that cannot be undone happens to its commitment: no call starts, its key is not freed, and no other input ends its release.
// A tractor's step is never refused for that, and neither is one that takes an item, since those keep the inbox's order.

// lastReportKey has the sequence of the last report that waits for a commitment, and was no stray when it came.
func lastReportKey(h *head, id string) rowKey { return keyRoom().lastReport(h, id) }

func (k rowKey) lastReport(h *head, id string) rowKey {
	return k.waiting(h.subject, topic{'O'}).last(id)
}

// lastReportKeyOf returns nil for any other item.
func (ib *inboxStore) lastReportKeyOf(room rowKey, h *head, item *tesselv1.InboxItem) rowKey {
	if outside := item.GetReport().GetOutside(); outside == nil || outside.Stray || !ib.follows(reportsAreNotOvertaken) {
		return nil
	}
	return room.lastReport(h, item.GetReport().Commitment)
}

func (ib *inboxStore) indexReport(h *head, item *tesselv1.InboxItem) {
	if key := ib.lastReportKeyOf(keyRoom(), h, item); key != nil {
		ib.set(key, encodeNumber(item.Sequence), h.InboxItems == 1)
	}
}

func (ib *inboxStore) unindexReport(h *head, item *tesselv1.InboxItem) {
	if key := ib.lastReportKeyOf(keyRoom(), h, item); key != nil {
		if last, found := ib.get(key); found && decodeNumber(last) == item.Sequence {
			ib.remove(key)
		}
	}
}

// heldForReport takes a commitment before a change or after it, or nil.
func (s *commitmentStore) heldForReport(h *head, c *tesselv1.Commitment) bool {
	if h.InboxItems == 0 || max(c.GetReportWithinMs(), c.GetPromise().GetReportWithinMs()) == 0 {
		return false
	}
	_, found := s.rows.get(lastReportKey(h, c.Id))
	return found
}

const reportComesFirst = "a report waits in the inbox for commitment "

// IsBehindReport reports whether a step was refused only until its writer has caught up with the inbox.
func IsBehindReport(refused *tesselv1.Refusal) bool {
	return refused.GetCode() == string(refusal.Unavailable) && strings.HasPrefix(refused.Reason, reportComesFirst)
}

func (s *commitmentStore) checkOrder(d *draft, change *tesselv1.CommitmentChange, c *tesselv1.Commitment) *tesselv1.Refusal {
	endsRelease := change.GetSettle() != nil || change.GetHandBack() || change.GetFreshKey() != nil || change.GetRelease()
	if !endsRelease || d.byTractor || d.taken != nil || !s.heldForReport(d.head, c) {
		return nil
	}
	return refusal.New(refusal.Unavailable, "%s%s", reportComesFirst, change.Id)
}
