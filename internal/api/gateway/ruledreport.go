package gateway

import (
	"context"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// checkUnnamedReport lets a ruling that names no acceptance stand for the release's first doubt. The journal tells of an earlier one, unless only the shard showed it.
func (s *service) checkUnnamedReport(ctx context.Context, seen *pb.Answer, req *tesselv1.ResolveCommitmentRequest) error {
	c := seen.GetCommitment()
	later := commitment.CheckRuledReport(c, req.State, nil)
	if req.ReportBy != nil || later == nil {
		return nil
	}
	if seen.Reassured {
		return later
	}
	var doubted bool
	ended, err := s.trace(ctx, c, max(c.Release.GetPosition(), c.OpenedAt)-1, func(entry *tesselv1.Entry) bool {
		for _, change := range entry.Commitments {
			if change.Id != c.Id {
				continue
			}
			doubted = doubted && !change.GetRelease() || change.GetDoubt() != ""
			if accepted := change.GetAccept(); accepted != nil && (doubted || accepted.ReportBy.AsTime().UnixMilli() == commitment.ReportBy(c)) {
				return true
			}
		}
		return false
	})
	if err == nil && (doubted || !ended) {
		return later
	}
	return err
}

// checkWaitingReport refuses a ruling that a reported end has overtaken already.
func checkWaitingReport(c *tesselv1.Commitment) error {
	if c.Wait.GetCause() == tesselv1.Wait_REPORTED && c.PendingRuling == nil {
		return refusal.New(refusal.WrongState, "commitment %s takes no ruling, since a report on it waits: %s", c.Id, c.Wait.Reason)
	}
	return nil
}
