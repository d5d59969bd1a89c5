package shard

import (
	"cmp"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// No server serves a tractor of the first release, but logs and spools hold the steps of such tractors, so their rules stay.

// shelveTries parks again what went back to the inbox before a tractor of the first release took the subject.
// Such a tractor would use up an item that fails, and run one that an operator has discarded.
// It copies the inbox only once it holds the subject, so it has none of them yet.
func (pk *parkingStore) shelveTries(h *head) {
	if h.InboxItems == 0 {
		return
	}
	var tries []*tesselv1.InboxItem
	pk.scan(inboxKey(h.subject, h.InboxFloor+1), inboxTable.of(h.subject).end(), func(_, value []byte) bool {
		if item := decode[tesselv1.InboxItem](value); item.ParkedId != 0 || item.Discard != nil {
			tries = append(tries, item)
		}
		return true
	})
	for _, item := range tries {
		pk.inboxes.dequeue(h, item)
		kept := item.CloneVT()
		kept.Discard = nil
		sender := SenderOf(kept)
		if item.Discard == nil && pk.parked(h, sender, item.ParkedId) == nil {
			continue // It is a timer that has been replaced.
		}
		row := pk.parkedRow(h, kept)
		row.InboxSequence, row.Item.Discard = 0, cmp.Or(item.Discard, row.Item.Discard)
		pk.writeParked(h, sender, row)
		pk.retries.set(retry{parkedAlarm, h.subject, string(sender)}, noRetry, h.Run)
	}
}
