package shard

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// A tractor cannot know how full its outbox is, so that is no reason to reject its
// steps. They wait in its spool instead, as any do that are neither saved nor listed.

// mayHoldBack is false while the subject's inbox may be turning a sender away. The steps that make room there
// may be among the ones that wait, and the outbox may be full only because that sender can take no more.
func (m *Machine) mayHoldBack(h *head) bool {
	return m.follows(uploadsAreHeldBack) && !usage{h.MailItems, h.MailBytes}.overHalf(senderLimit) && !usage{h.ParkedItems, h.ParkedBytes}.overHalf(behindLimit)
}

func (u usage) overHalf(limit usage) bool { return 2*u.items > limit.items || 2*u.bytes > limit.bytes }

func (d *draft) holdBack() *pb.Result {
	if full := d.outboxOverflow(false); full != nil {
		return &pb.Result{Verdict: pb.Verdict_REFUSED, Refusal: full, HeldBack: true}
	}
	return nil
}

// behindHeldBack reports whether a denied entry may only have overtaken one that was held back.
// While it salvages, a tractor of the first release can mark such an upload as anchored.
func (m *Machine) behindHeldBack(h *head, u *pb.Upload, denied []byte, why pb.Verdict) bool {
	if u.AnchorsTruly || m.follows(onlyHoldersAreHeldBack) && !m.mayFollowHolder(h, m.listable(denied)) {
		return false
	}
	crowded := usage{h.OutboxItems, h.OutboxBytes}.overHalf(usage{limits.OutboxItems, limits.OutboxBytes})
	return m.follows(uploadsAreHeldBack) && crowded && why != pb.Verdict_RUN_ENDED && m.listable(denied).GetPosition() > h.position+1
}

// mayFollowHolder reports whether an entry can descend from a step of the tractor that holds the subject. No other step is held back.
func (m *Machine) mayFollowHolder(h *head, entry *tesselv1.Entry) bool {
	return m.live[h.Run].GetHost().IsTractor() && (entry.GetEpoch() > h.Epoch || entry.GetEpoch() == h.Epoch && entry.GetRun() == h.Run)
}
