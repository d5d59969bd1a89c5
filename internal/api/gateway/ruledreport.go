package gateway

import (
	"context"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/pb"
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
