package shard

import (
	"cmp"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// shelveTries parks again what went back to the inbox before a tractor of the first release took the subject.
// Such a tractor would use up an item that fails, and run one that an operator has discarded.
// It copies the inbox only once it holds the subject, so it has none of them yet.
func (m *Machine) shelveTries(h *head) {
	if h.InboxItems == 0 {
		return
	}
	var tries []*tesselv1.InboxItem
	m.scan(inboxKey(h.subject, h.InboxFloor+1), inboxTable.of(h.subject).end(), func(_, value []byte) bool {
		if item := decode[tesselv1.InboxItem](value); item.ParkedId != 0 || item.Discard != nil {
			tries = append(tries, item)
		}
		return true
	})
	for _, item := range tries {
		m.dequeue(h, item)
		kept := item.CloneVT()
		kept.Discard = nil
		sender := SenderOf(kept)
		if item.Discard == nil && m.parked(h, sender, item.ParkedId) == nil {
			continue // It is a timer that has been replaced.
		}
		row := m.parkedRow(h, kept)
		row.InboxSequence, row.Item.Discard = 0, cmp.Or(item.Discard, row.Item.Discard)
		m.writeParked(h, sender, row)
		m.setRetry(retry{parkedAlarm, h.subject, string(sender)}, noRetry, h.Run)
	}
}

// markOtherKeys keeps a tractor of the first release from cancelling a restored commitment whose key is closed, though
// the earlier site may have run it under a fresh one. That release expects another key only of what was reopened.
func markOtherKeys(commitments []*tesselv1.Commitment) {
	for i, c := range commitments {
		if c.EchoMs > 0 && c.Promise.GetKey() == "" {
			commitments[i] = c.CloneVT()
			commitments[i].Reopened = true
		}
	}
}

// holdForRulings tells a tractor of the first release that a commitment is still in doubt, if it has left doubt while a
// ruling on it waits. That release drops a ruling on what is open, and starts the action with no Confirm.
// The copy also awaits its key, which keeps the tractor from checking it: the shard would reject the answer.
func (v *view) holdForRulings(h *head, commitments []*tesselv1.Commitment) {
	for i, c := range commitments {
		if c.State == tesselv1.CommitmentState_OPEN && c.Doubt != "" && v.rulingComesFirst(h, c) {
			commitments[i] = c.CloneVT()
			commitments[i].State, commitments[i].AwaitingKey = tesselv1.CommitmentState_IN_DOUBT, true
		}
	}
}

// rulingComesFirst reports whether a ruling waits, with no notice ahead of it that puts the commitment in doubt.
func (v *view) rulingComesFirst(h *head, c *tesselv1.Commitment) bool {
	ruling, notice := v.waiting(h, aboutRuling(c.Id)), v.waiting(h, aboutRunEnded(c.Release.GetRun()))
	return ruling != nil && (notice == nil || notice.Sequence > ruling.Sequence)
}
