package shard

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// forbids says why a step may not make a change to a commitment, or returns "".
// row is nil if there is no such commitment.
func (d *draft) forbids(row *pb.CommitmentRow, change *tesselv1.CommitmentChange) string {
	c := row.GetCommitment()
	switch {
	case change.GetOpen() != nil:
		return unless(c == nil, "it exists already")
	case c == nil:
		return "it does not exist"
	case change.GetContradict() != nil:
		return d.forbidsContradiction(c, change.GetContradict())
	case change.GetHandlerRetried():
		return unless(RetryIsDue(c, d.taken.GetHandlerRetry()), "only the step that takes the call to run its handler again may record that")
	case c.State.Settled():
		return "it is settled, which is final"
	case c.EchoMs > 0 && d.forbidsOfEcho(c, change) != "":
		return d.forbidsOfEcho(c, change)
	}
	switch change := change.Change.(type) {
	case *tesselv1.CommitmentChange_KeyGranted:
		verdict := d.taken.GetVerdict()
		granted := d.granted == c.Id || verdict.GetGranted() && verdict.Commitment == c.Id
		return unless(c.AwaitingKey && granted, "only the step that takes or brings the grant may record it")
	case *tesselv1.CommitmentChange_Release:
		return d.forbidsRelease(c)
	case *tesselv1.CommitmentChange_HandBack:
		return d.forbidsHandBack(row)
	case *tesselv1.CommitmentChange_FreshKey:
		return d.forbidsFreshKey(c, change.FreshKey)
	case *tesselv1.CommitmentChange_Doubt:
		return d.forbidsDoubt(row)
	case *tesselv1.CommitmentChange_Settle:
		return d.forbidsSettlement(c, change.Settle)
	case *tesselv1.CommitmentChange_Overdue:
		return unless(c.Promise.GetDeadline() != nil && !c.Overdue, "it has no deadline left to miss")
	default:
		return ""
	}
}

func unless(allowed bool, reason string) string {
	if allowed {
		return ""
	}
	return reason
}

func (d *draft) forbidsRelease(c *tesselv1.Commitment) string {
	switch {
	case c.Release != nil && (c.State != tesselv1.CommitmentState_IN_DOUBT || !MayRepeat(c)):
		return "it is released already"
	case c.AwaitingKey:
		return "its key is not granted"
	default:
		return unless(d.entry.HandOver == nil, "a step that hands over may release nothing")
	}
}

func (d *draft) forbidsHandBack(row *pb.CommitmentRow) string {
	switch c := row.Commitment; {
	case c.Release == nil:
		return "it is not released"
	case c.Repeats > 0:
		return "an earlier call may have been carried out"
	case c.State == tesselv1.CommitmentState_IN_DOUBT && c.EchoMs == 0 && !d.firstRules:
		return unless(d.reportOn(c).GetUnstarted(), "it is in doubt, and the run that has the release has not said that it never started")
	case c.State == tesselv1.CommitmentState_IN_DOUBT || d.orphaned(row):
		return "it is in doubt, and may never be sent again"
	default:
		return unless(d.owns(c) || d.reportOn(c).GetUnstarted(), "only the run that has the release can hand it back")
	}
}

func (d *draft) forbidsDoubt(row *pb.CommitmentRow) string {
	c := row.Commitment
	if c.EchoMs > 0 && c.State == tesselv1.CommitmentState_OPEN {
		return ""
	}
	if c.Release == nil || c.State != tesselv1.CommitmentState_OPEN {
		return "it is not open and released"
	}
	// Once the run has ended any step may record the doubt, since a tractor that
	// rebooted offline knows neither the notice nor the reports that wait for it.
	ended := d.orphaned(row) || d.live[c.Release.Run] == nil || d.taken.GetRunEnded().GetRun() == c.Release.Run
	return unless(ended || d.owns(c) || d.reportOn(c) != nil, "the run that has the release has neither ended nor reported")
}

func (d *draft) forbidsSettlement(c *tesselv1.Commitment, s *tesselv1.Settlement) string {
	inDoubt := c.State == tesselv1.CommitmentState_IN_DOUBT
	switch {
	case s.Basis == tesselv1.Basis_UNSTARTED && c.Release == nil:
		return ""
	case s.Basis == tesselv1.Basis_LOOKUP:
		return unless(inDoubt, "only a commitment in doubt is settled by a lookup")
	case s.Basis == tesselv1.Basis_KEY_CLOSED:
		return unless(inDoubt && c.Promise.GetKey() != "" && s.State == tesselv1.CommitmentState_CANCELLED, "only a commitment in doubt with a chosen key is cancelled by its closing")
	case s.Basis == tesselv1.Basis_RULING:
		// The ruling was accepted while it was in doubt, and comes before any new release.
		return unless((inDoubt || c.Doubt != "") && follows(s, d.taken.GetRuling(), c.Id), "only the step that takes a ruling on a commitment in doubt may apply it, as it was given")
	case s.State == tesselv1.CommitmentState_CANCELLED && c.Repeats > 0 && (s.Basis == tesselv1.Basis_UNSTARTED || !refusalSettles(c)):
		return "an earlier call may have been carried out"
	default:
		return unless(d.vouches(c, s), "the run that has the release did not say so")
	}
}

func follows(s *tesselv1.Settlement, ruling *tesselv1.Ruling, id string) bool {
	given := ruling.GetSettlement()
	return ruling.GetCommitment() == id && s.State == given.State && s.By == given.By && s.Reason == given.Reason
}

func (d *draft) forbidsContradiction(c *tesselv1.Commitment, evidence *tesselv1.Settlement) string {
	if c.Settlement.GetBasis() != tesselv1.Basis_RULING || evidence.State == c.State {
		return "it has no ruling that this disagrees with"
	}
	return unless(evidence.Basis == tesselv1.Basis_LOOKUP || d.vouches(c, evidence), "only evidence can contradict a ruling")
}

// vouches reports whether a settlement is the word of the run that has the release.
func (d *draft) vouches(c *tesselv1.Commitment, s *tesselv1.Settlement) bool {
	report := d.reportOn(c)
	switch s.Basis {
	case tesselv1.Basis_REPORT:
		return d.owns(c) || report.GetSettled().GetState() == s.State
	case tesselv1.Basis_UNSTARTED:
		return d.owns(c) || report.GetUnstarted() || report.GetSettled().GetBasis() == tesselv1.Basis_UNSTARTED
	default:
		return false
	}
}

// owns reports whether the step's writer has a commitment's release.
func (d *draft) owns(c *tesselv1.Commitment) bool { return c.Release.GetRun() == d.entry.Run }

// orphaned reports whether a commitment's run has lost it, before this step or by it.
func (d *draft) orphaned(row *pb.CommitmentRow) bool {
	c := row.Commitment
	return row.Orphaned != "" || c.Release.Run == d.rebooted && !d.reportOn(c).GetUnstarted()
}

// reportOn returns the report that the step takes, if it is on the commitment's present release.
func (d *draft) reportOn(c *tesselv1.Commitment) *tesselv1.Report {
	if report := d.taken.GetReport(); report.GetCommitment() == c.Id && Concerns(report, c) {
		return report
	}
	return nil
}

// SameRelease reports whether two releases are one.
func SameRelease(a, b *tesselv1.Release) bool {
	return a != nil && b != nil && a.Run == b.Run && a.Epoch == b.Epoch && a.Position == b.Position
}
