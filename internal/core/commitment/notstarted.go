package commitment

import "github.com/tessel-freight/tessel/api/tesselv1"

// A ruling may say that an action never started. It cancels like any other, and its subject may then owe the work again.
// So any sign that the work did start counts against it, where only its success counts against a plain cancel.

// CheckNotStarted refuses such a ruling on a commitment in doubt that may be known to have started.
func CheckNotStarted(c *tesselv1.Commitment) *tesselv1.Refusal {
	switch {
	case c.Acceptance != nil:
		return wrongState("commitment %s did start, since its work was accepted; rule it fulfilled or cancelled", c.Id)
	case c.StrayReport != nil:
		return wrongState("commitment %s may have started, since %s has reported on it; rule it fulfilled or cancelled", c.Id, c.StrayReport.By)
	case c.Promise.GetStartsOffline():
		return wrongState("commitment %s starts offline, so it may start in steps that are never saved; rule it fulfilled or cancelled", c.Id)
	default:
		return nil
	}
}

// startedSince reports whether a ruling that an action never started has been overtaken on its way to the holder.
func startedSince(c *tesselv1.Commitment, ruling *tesselv1.Ruling) bool {
	releasedAgain := ruling.ReleasedAt != 0 && RuledRelease(c) > ruling.ReleasedAt
	return ruling.Settlement.GetNotStarted() && (CheckNotStarted(c) != nil || releasedAgain)
}

// ShowsStart returns the contradiction in a report that work did start, if a ruling said that it never had, or else nil. c may be nil.
// A report of success is left to the holder, whose journal can record it. Like CrossedRuling, this one is in no journal.
func ShowsStart(c *tesselv1.Commitment, report *tesselv1.Report) *tesselv1.Settlement {
	if !c.GetSettlement().GetNotStarted() || c.Contradiction != nil {
		return nil
	}
	found := &tesselv1.Settlement{State: tesselv1.CommitmentState_OPEN, Basis: tesselv1.Basis_OUTSIDE_REPORT}
	switch outside := report.GetOutside(); {
	case report.GetAccepted() != nil && Concerns(report, c):
		found.Basis, found.By, found.Reason = tesselv1.Basis_REPORT, report.GetAccepted().By, "the work was accepted, so it did start"
	case outside == nil || outside.State == tesselv1.CommitmentState_FULFILLED || !SameRelease(outside.Token.GetRelease(), c.Release):
		return nil
	case outside.State.Settled():
		found.By, found.Reason = outside.By, "the work was reported failed, so it did start"
	default:
		found.By, found.Reason = outside.By, "the work was reported under way, so it did start"
	}
	return found.CloneVT() // The report's text may not last.
}
