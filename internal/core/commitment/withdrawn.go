package commitment

import "github.com/tessel-freight/tessel/api/tesselv1"

// Withdraw is the one way back from a settlement, and no step takes it: an abandonment has kept a cancel that may never have been saved.
// The record then stands as an echo's that has no release. It is unwanted, so that not even a harmless action starts.
func Withdraw(r *Record, why string) {
	c := r.Commitment
	c.CancelWithdrawn = c.CancelWithdrawn || c.HandlerFailures == 0
	c.State, c.Settlement, c.Reopened, c.CancelRequested = tesselv1.CommitmentState_OPEN, nil, true, true
	c.Release, c.ReportWithinMs, c.Acceptance = nil, 0, nil
	c.HandlerFailure, c.HandlerFailures, c.OverduePutOff = "", 0, false
	r.Orphaned, r.ChangedAt = why, 0
	if c.Promise.GetRepeat() == tesselv1.Repeat_HARMLESS { // No holder doubts such an echo.
		c.State, c.Doubt = tesselv1.CommitmentState_IN_DOUBT, why
	}
}

// IsNoNews reports whether a subject has heard all that its handlers could of a commitment as it stands.
func IsNoNews(c *tesselv1.Commitment) bool {
	return c.CancelWithdrawn && c.State != tesselv1.CommitmentState_FULFILLED
}
