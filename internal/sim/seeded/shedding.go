package seeded

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/sim/reach"
)

// demandLookups asks by id for some settled commitments, since a finish sheds them, and the audit only lists.
func (d *Day) demandLookups(ctx context.Context, cluster *reach.Cluster) error {
	const oneIn = 8
	if !d.has(Upgrade) {
		return nil
	}
	return reach.Each(ctx, 1, cluster.Sites, func(ctx context.Context, _ int, site *reach.Site) error {
		count := 0
		return site.Commitments(ctx, new(tesselv1.ListCommitmentsRequest), func(listed *tesselv1.Commitment) error {
			if count++; count%oneIn != 0 || !listed.State.Settled() {
				return nil
			}
			found, err := site.Client.API().GetCommitment(ctx, &tesselv1.GetCommitmentRequest{Subject: listed.Subject, Id: listed.Id})
			if site.Recall != nil && refusal.Is(err, refusal.Expired) {
				return nil
			} else if err != nil {
				return fmt.Errorf("commitment %s of %s is listed, but: %w", listed.Id, listed.Subject, err)
			}
			if !proto.Equal(found.Settlement, listed.Settlement) {
				return fmt.Errorf("commitment %s of %s is listed as %v, and found as %v", listed.Id, listed.Subject, listed.Settlement, found.Settlement)
			}
			return nil
		})
	})
}
