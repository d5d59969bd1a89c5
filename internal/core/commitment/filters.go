package commitment

import "github.com/tessel-freight/tessel/api/tesselv1"

// FailsNewerFilters applies those of a listing that a leader of version 6 ignores, and that a gateway therefore applies again.
func FailsNewerFilters(c *tesselv1.Commitment, q *tesselv1.ListCommitmentsRequest) bool {
	if q.GetWaiting() && (c.State != tesselv1.CommitmentState_OPEN || c.Release != nil) {
		return true
	}
	return q.GetDestination() != "" && q.Destination != c.Promise.GetDestination() || q.GetContradicted() && c.Contradiction == nil && c.StrayReport == nil
}
