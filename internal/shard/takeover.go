package shard

import (
	"cmp"
	"slices"
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// maxTakeovers bounds the different takeovers of one epoch that bear no token.
const maxTakeovers = 100

func (m *Machine) takeover(t *pb.Takeover) *tesselv1.Refusal {
	if refused := cmp.Or(checkSubject(t.Subject), checkPin(t.To), checkReason(t.Reason)); refused != nil {
		return refused
	}
	h := m.head(t.Subject)
	switch {
	case h.Retired:
		return Retired(t.Subject)
	case t.Epoch > h.Epoch:
		return wrongState("%s is under epoch %d, not %d", t.Subject, h.Epoch, t.Epoch)
	case t.Token != 0:
		return m.underToken(t.Subject, t.Token, func(row *pb.DecisionRow) *tesselv1.Refusal { return m.operatorsTakeover(h, t, row) })
	case t.Epoch < h.Epoch, m.overtaken(t.Subject, t.Seen):
		return nil
	default:
		return m.plainTakeover(h, t)
	}
}

// plainTakeover is a leader's own, or an operator's in the first release. Its words tell a repeat.
func (m *Machine) plainTakeover(h *head, t *pb.Takeover) *tesselv1.Refusal {
	digest := chain.Digest(t.Subject, t.To, []byte(t.Reason))
	switch earlier := h.rare().Ouster.GetTakeovers(); {
	case t.IfAwaiting != "":
		if now := m.authority(h); now.Holder != nil || now.PinnedTo != t.IfAwaiting {
			return nil
		}
		m.oust(h, t)
	case slices.Contains(earlier, digest):
	case len(earlier) >= maxTakeovers:
		return refusal.New(refusal.Overloaded, "epoch %d of %s was taken over %d times", h.Epoch, t.Subject, len(earlier))
	default:
		m.oust(h, t)
		h.rare().Ouster.Takeovers = append(h.rare().Ouster.Takeovers, digest)
	}
	if t.Stopped {
		m.stopWaiting(h, h.rare().Ouster.Run, h.rare().Ouster.Tractor)
	}
	m.save(h)
	return nil
}

func (m *Machine) operatorsTakeover(h *head, t *pb.Takeover, row *pb.DecisionRow) *tesselv1.Refusal {
	switch {
	case t.Epoch < h.Epoch && t.Current:
		return refusal.New(refusal.Moving, "%s has begun epoch %d meanwhile", t.Subject, h.Epoch)
	case t.Epoch < h.Epoch && t.Stopped:
		return m.vouchForEnded(h, t)
	case t.Epoch < h.Epoch:
		return nil
	case t.Unnamed != 0 && t.Unnamed == row.UnnamedTakeover && m.clock-row.UnnamedTakeoverMs < uint64(limits.RequestMemory.Milliseconds()):
		return wrongState("this takeover of %s was carried out already; to end epoch %d too, name it", t.Subject, h.Epoch)
	case t.Unnamed != 0:
		row.UnnamedTakeover, row.UnnamedTakeoverMs = t.Unnamed, m.clock
	}
	docked, refused := m.dockedToOust(h, t)
	if refused != nil {
		return refused
	}
	// The next holder would otherwise carry out an earlier move, and so undo this decision.
	if wish := m.waiting(h, aboutMove()); wish != nil {
		m.inboxes.dequeue(h, wish)
	}
	m.oustDocked(h, docked, t)
	m.oust(h, t)
	m.recovery.stopAwaiting(h.subject, 0)
	if t.Stopped {
		m.stopWaiting(h, h.rare().Ouster.Run, cmp.Or(h.rare().Ouster.Tractor, m.awaitedTractor(h)))
	}
	m.save(h)
	return nil
}

// vouchForEnded takes an operator's word that the holder of an earlier epoch has stopped. That says nothing of a tractor that has run since.
func (m *Machine) vouchForEnded(h *head, t *pb.Takeover) *tesselv1.Refusal {
	if holder := m.authority(h).Holder.GetHost(); holder.IsTractor() && holder.Name != t.To {
		return wrongState("epoch %d of %s is over, and the tractor %s holds epoch %d", t.Epoch, t.Subject, holder.Name, h.Epoch)
	}
	for _, b := range h.rare().Barriers {
		if host := m.run(b.Run).GetHost(); b.Epoch > t.Epoch && host.IsTractor() && m.stands(b) {
			return wrongState("epoch %d of %s is over, and the tractor %s has held epoch %d since", t.Epoch, t.Subject, host.Name, b.Epoch)
		}
	}
	docked, refused := m.dockedToOust(h, t)
	if refused != nil {
		return refused
	}
	m.oustDocked(h, docked, t)
	m.recovery.stopAwaiting(h.subject, 0)
	tractor := m.awaitedTractor(h)
	if tractor != "" {
		m.stopWaiting(h, 0, tractor)
	}
	if tractor != "" || len(docked) > 0 {
		m.save(h)
	}
	return nil
}

// awaitedTractor names the last tractor whose lease the subject waits for, if there is one.
func (v *view) awaitedTractor(h *head) string {
	for _, b := range slices.Backward(h.rare().Barriers) {
		if host := v.run(b.Run).GetHost(); host.IsTractor() && v.stands(b) {
			return host.Name
		}
	}
	return ""
}

// stopWaiting lifts the barriers of a run, and of every run of a tractor: one whose
// disk was replaced cannot vouch for its earlier runs, but an operator can.
func (m *Machine) stopWaiting(h *head, run uint64, tractor string) {
	h.rare().Barriers = slices.DeleteFunc(h.rare().Barriers, func(b *pb.Barrier) bool {
		return b.Restored || b.Run == run || isTractor(m.run(b.Run).GetHost(), tractor)
	})
}

func (m *Machine) oust(h *head, t *pb.Takeover) {
	if h.rare().Ouster == nil {
		h.rare().Ouster = &pb.Ouster{Run: h.Run, Tractor: m.oustedTractor(h)}
	}
	if t.IfAwaiting == "" {
		h.rare().Ouster.Reason = strings.Clone(t.Reason)
	}
	if run := m.live[h.Run]; run != nil {
		m.runs.orphanReleases(h, h.Run, run, t.Reason, t.Stopped)
	}
	m.vacate(h, t.To)
}
