package shard

import (
	"github.com/tessel-freight/tessel/internal/limits"
	"github.com/tessel-freight/tessel/internal/pb"
)

// A tractor cannot know how full its outbox is, so that is no reason to reject its
// steps. They wait in its spool instead, as any do that are neither saved nor listed.

// mayHoldBack is false while a subject has messages for itself on their way, since
// the steps that make room for those in its inbox may be among the ones that wait.
func (m *Machine) mayHoldBack(h *head) bool {
	if m.firstRules {
		return false
	}
	if h.OutboxItems == 0 {
		return true
	}
	_, toItself := m.get(queue{h.subject, toSubject, h.subject}.key(queueTable))
	return !toItself
}

func (d *draft) holdBack() *pb.Result {
	if full := d.outboxOverflow(); full != nil {
		return &pb.Result{Verdict: pb.Verdict_REFUSED, Refusal: full, HeldBack: true}
	}
	return nil
}

// behindHeldBack reports whether a denied entry may only have overtaken one that was held back.
// While it salvages, a tractor of the first release can mark such an upload as anchored.
func (m *Machine) behindHeldBack(h *head, denied []byte, why pb.Verdict) bool {
	crowded := 2*h.OutboxItems > limits.OutboxItems || 2*h.OutboxBytes > limits.OutboxBytes
	return !m.firstRules && crowded && why != pb.Verdict_RUN_ENDED && listable(denied).GetPosition() > h.position+1
}
