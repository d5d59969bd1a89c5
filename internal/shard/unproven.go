package shard

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// An abandonment keeps the survivor's whole log. The steps past its commit point are unproven: the lost servers may have
// saved others at their positions, and a receiver's mark may be from those. So the journal is cut before such steps,
// and their messages go as echoes from after the cut. A receiver that has heard from those positions holds them for a ruling.

func unprovenKey(subject string) rowKey { return unprovenTable.key().last(subject) }

// CoversFormatFour reports whether an abandonment in some format sets pb.Batch.AbandonedIn.
func CoversFormatFour(format uint32) bool { return abandonmentsCoverFormatFour.isIn(format) }

// noteUnproven records a journal's first unproven entry, and the cancels that hold only if no step is lost.
func (rc *recovery) noteUnproven(d *draft) {
	if !rc.unproven {
		return
	}
	if _, found := rc.get(unprovenKey(d.head.subject)); !found {
		rc.write(unprovenKey(d.head.subject), &pb.OutboxItem{Position: d.entry.Position, Era: rc.restored.GetEpochFloor(), Leaps: pb.Leaps(rc.term)})
	}
	if !rc.follows(unprovenCancelsAreWithdrawn) {
		return
	}
	for _, change := range d.entry.Commitments {
		if c := d.commitments.find(change.Id).after.Commitment; c.State == tesselv1.CommitmentState_CANCELLED && commitment.AssumesNoLoss(c, change) {
			rc.put(unprovenTable.of(d.head.subject).last(change.Id), nil)
		}
	}
}

// cutUnproven is part of the marking, so the journal still ends with its unproven entries.
func (rc *recovery) cutUnproven(h *head, again reecho) {
	cut := read[pb.OutboxItem](rc.view, unprovenKey(h.subject))
	rc.remove(unprovenKey(h.subject))
	cut.Index = uint32(h.position - cut.Position + 1)
	cut.Leaps = max(pb.Leaps(rc.term), cut.Leaps+1) // A restore during the marking begins the terms anew.
	cut.EchoMs, cut.EchoUntilUnixMs = again.echo.Fields()
	rc.write(cutsKey(h.subject), &pb.Marks{Last: append(rc.cuts(h.subject), cut)})
	for key, outboxItem := range rowsUnder[pb.OutboxItem](rc.view, outboxItemTable.of(h.subject).tag(toSubject)) {
		if outboxItem.Position < cut.Position {
			continue
		}
		h.OutboxBytes -= int64(outboxItem.SizeVT())
		outboxItem.Leaps = cut.Leaps
		outboxItem.EchoMs, outboxItem.EchoUntilUnixMs = again.of(outboxItem)
		h.OutboxBytes += int64(outboxItem.SizeVT())
		if queueAt([]byte(key)).abroad() {
			h.rare().Leaps = cut.Leaps
		}
		rc.write(rowKey(key), outboxItem)
	}
	rc.keepKeys(h, cut)
	rc.withdrawCancels(h)
	rc.save(h)
}

// keepKeys turns the unclaims of unproven steps into claims, since the lost steps may have used those keys.
func (rc *recovery) keepKeys(h *head, cut *pb.OutboxItem) {
	if !rc.follows(unprovenStepsFreeNoKeys) {
		return
	}
	for key, outboxItem := range rowsUnder[pb.OutboxItem](rc.view, outboxItemTable.of(h.subject).tag(toKey)) {
		if id := outboxItem.GetUnclaim(); id != "" && outboxItem.Position >= cut.Position {
			outboxItem.Content = &pb.OutboxItem_Claim{Claim: id}
			rc.write(rowKey(key), outboxItem)
		}
	}
}

// withdrawCancels comes before the subject's unsettled commitments are marked. The steps stay, since they may have been
// acknowledged and later verdicts rest on them. What their handlers began is pending work, and so an echo.
func (rc *recovery) withdrawCancels(h *head) {
	var ids []string
	rc.scanUnder(unprovenTable.of(h.subject), func(id, _ []byte) bool {
		ids = append(ids, string(id))
		return true
	})
	for _, id := range ids {
		rc.remove(unprovenTable.of(h.subject).last(id))
		if row := rc.commitments.find(h.subject, id); commitment.Settled.Has(row.GetCommitment()) && !wasShed(row) {
			rc.commitments.withdraw(h, row)
		}
	}
}

const withdrawnReason = "servers were abandoned, and it was cancelled in a step that may never have been saved; the lost steps may have carried it out"

// withdraw puts a cancelled commitment in doubt. Its next holder records that, and only a ruling can cancel it again.
func (s *commitmentStore) withdraw(h *head, settled *commitment.Record) {
	row := settled.CloneVT()
	c := row.Commitment
	if h.Retired { // It takes no further step.
		if c.Contradiction == nil {
			c.Contradiction = &tesselv1.Settlement{State: tesselv1.CommitmentState_IN_DOUBT, Reason: withdrawnReason}
			s.amend(row)
			s.listContradiction(nil, c)
		}
		return
	}
	commitment.Withdraw(row, withdrawnReason)
	s.retries.clear(retry{retryAlarm, h.subject, c.Id})
	s.store(h, h.nameOf(c.Id), settled, row)
	h.UnsettledItems, h.UnsettledBytes = h.UnsettledItems+1, h.UnsettledBytes+weighCommitment(row).bytes
	h.UnsettledFloor = min(h.UnsettledFloor, row.Ordinal-1)
}

// EchoOfMessages is the echo of an entry's messages, for sending them again from a journal with some cuts.
func EchoOfMessages(entry *tesselv1.Entry, cuts []*pb.OutboxItem) Echo {
	echo := EchoIn(entry)
	for _, cut := range cuts {
		if entry.Position >= cut.Position && entry.Position-cut.Position < uint64(cut.Index) {
			echo = echo.Join(EchoIn(cut))
		}
	}
	return echo
}
