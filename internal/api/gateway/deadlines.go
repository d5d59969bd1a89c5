package gateway

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pagetoken"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// listByDeadline merges every shard's share of a page. Each has an index of deadlines, in which a token means the same.
func (at *Site) listByDeadline(ctx context.Context, req *tesselv1.ListCommitmentsRequest, unwanted func(*tesselv1.Commitment) bool) (*tesselv1.CommitmentPage, error) {
	if req.DueBefore == nil || req.Subject != "" || req.Key != "" {
		return nil, refusal.New(refusal.Invalid, "by_deadline needs overdue or due_before, and takes neither subject nor key")
	}
	if len(req.PageToken) > maxPageTokenBytes {
		return nil, refusal.New(refusal.Invalid, "page_token did not come from this listing")
	}
	limit := int(min(cmp.Or(req.Limit, limits.PageSubjects), limits.PageSubjects))
	share := req.CloneVT()
	share.States, share.Limit = nil, uint32(min(limit, 3*limit/(2*at.Shards)+8)) // States would choose another index.
	parts := make([]*tesselv1.CommitmentPage, at.Shards)
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(shardsAtOnce)
	for i := range parts {
		asking.Go(func() error {
			answer, err := shard{at.Backend, uint32(i)}.query(ctx, &pb.Query{Query: &pb.Query_Commitments{Commitments: share}})
			parts[i] = answer.GetCommitments()
			return err
		})
	}
	if err := asking.Wait(); err != nil {
		return nil, err
	}
	page := pagetoken.MergeByDeadline(parts, limit)
	page.Commitments = slices.DeleteFunc(page.Commitments, unwanted)
	return page, nil
}
