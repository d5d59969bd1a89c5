package shard

import (
	"strings"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/version"
)

// checkNotStarted is for a ruling that is news. While an earlier host may still start the action, nobody can have found that it never will.
func (m *Machine) checkNotStarted(h *head, c *tesselv1.Commitment, ruling *tesselv1.Settlement) *tesselv1.Refusal {
	if !ruling.NotStarted || !m.follows(rulingsMayFindNoStart) {
		return nil
	}
	if ruling.State != tesselv1.CommitmentState_CANCELLED || ruling.KeepsEcho {
		return invalid("an action that never started is cancelled, and has not failed")
	}
	if refused := commitment.CheckNotStarted(c); refused != nil {
		return refused
	}
	if wait := m.actionWait(h); wait != nil {
		left := (time.Duration(wait.RemainingMs)*time.Millisecond + time.Second - 1).Truncate(time.Second)
		return wrongState("commitment %s may yet start: %s; look again in %v", c.Id, wait.Cause, left)
	}
	if holder := m.authority(h).Holder.GetHost(); holder.IsTractor() && !rulingsMayFindNoStart.isIn(holder.Version) {
		return refusal.AwaitsTractor("the ruling not-started", uint32(rulingsMayFindNoStart), holder.Name, version.Of(holder.Version))
	}
	return nil
}

// noteStart shows a report against a ruling that its action never started. row may be nil.
func (s *commitmentStore) noteStart(row *commitment.Record, report *tesselv1.Report) {
	if found := commitment.ShowsStart(row.GetCommitment(), report); found != nil && !s.mirrors {
		found.By = strings.Clone(found.By)
		row.Commitment.Contradiction = found
		s.amend(row)
		s.listContradiction(nil, row.Commitment)
	}
}

// noteTakenStart is noteStart for a report that waited behind the ruling.
func (s *commitmentStore) noteTakenStart(d *draft) {
	report := d.taken.GetReport()
	if (report.GetOutside() != nil || report.GetAccepted() != nil) && d.commitments.find(report.Commitment) == nil && s.follows(rulingsMayFindNoStart) {
		s.noteStart(s.find(d.head.subject, report.Commitment), report)
	}
}
