package shard

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// A ruling that was accepted leaves the inbox only for the journal. If the step that takes it finds its commitment settled, the
// shard puts it back as overtaken, for a later step to record. A tractor of version 6 is not given such an item, which waits for the next holder.
// No step follows a subject's last, so that one records all that still wait.

// mostRulingsAtTheEnd keeps them to a small part of that entry.
const mostRulingsAtTheEnd = 64

func overtaken(ruling *tesselv1.Ruling) *tesselv1.OvertakenRuling {
	return &tesselv1.OvertakenRuling{Commitment: ruling.Commitment, Settlement: ruling.Settlement}
}

// passesOverRuling reports whether a step takes a ruling, and does not apply it.
func (d *draft) passesOverRuling() bool {
	ruling := d.taken.GetRuling()
	return ruling != nil && !slices.ContainsFunc(d.entry.Commitments, func(change *tesselv1.CommitmentChange) bool {
		return change.Id == ruling.Commitment && change.GetSettle().GetBasis() == tesselv1.Basis_RULING
	})
}

// checkOvertaken demands that a step records exactly the rulings that leave the inbox with it. The step has passed every other check.
func (m *Machine) checkOvertaken(d *draft) *pb.Result {
	if d.taken.GetOvertakenRuling() == nil && d.entry.Retires == nil && len(d.entry.OvertakenRulings) == 0 {
		return nil
	}
	var due []*tesselv1.OvertakenRuling
	if taken := d.taken.GetOvertakenRuling(); taken != nil {
		due = append(due, taken.CloneVT()) // A result may have it.
	}
	if h := d.head; d.entry.Retires != nil && h.InboxItems > h.MailItems && m.follows(overtakenRulingsAreRecorded) {
		m.inboxRows(h, h.InboxFloor, func(_, value []byte) bool {
			switch item := decode[tesselv1.InboxItem](value); {
			case item.Sequence == d.entry.Takes:
			case item.GetRuling() != nil:
				due = append(due, overtaken(item.GetRuling()))
			case item.GetOvertakenRuling() != nil:
				due = append(due, item.GetOvertakenRuling())
			}
			return len(due) <= mostRulingsAtTheEnd
		})
	}
	switch {
	case len(due) > mostRulingsAtTheEnd:
		return refuse(CannotRetire(d.head.subject, "many rulings wait to be recorded"))
	case slices.EqualFunc(due, d.entry.OvertakenRulings, func(a, b *tesselv1.OvertakenRuling) bool { return proto.Equal(a, b) }):
		return nil
	}
	denied := refuse(wrongState("the step must record the %d overtaken rulings that leave the inbox with it, and no other", len(due)))
	if d.entry.Retires != nil {
		denied.UnrecordedRulings = due
	}
	return denied
}

// keepOvertaken follows the taking of a step's item.
func (m *Machine) keepOvertaken(d *draft) {
	if d.passesOverRuling() && m.follows(overtakenRulingsAreRecorded) && !m.mirrors {
		m.inboxes.enqueue(d.head, &tesselv1.InboxItem{Item: &tesselv1.InboxItem_OvertakenRuling{OvertakenRuling: overtaken(d.taken.GetRuling())}})
	}
}
