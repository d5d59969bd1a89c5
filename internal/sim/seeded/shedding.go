package seeded

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/sim/reach"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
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
			if err != nil {
				return fmt.Errorf("commitment %s of %s is listed, but: %w", listed.Id, listed.Subject, err)
			}
			if !proto.Equal(found.Settlement, listed.Settlement) {
				return fmt.Errorf("commitment %s of %s is listed as %v, and found as %v", listed.Id, listed.Subject, listed.Settlement, found.Settlement)
			}
			return nil
		})
	})
}

// demandFinality takes the first few fulfilled commitments in a listing, which are their subjects' oldest.
func (d *Day) demandFinality(ctx context.Context, cluster *reach.Cluster) error {
	if !d.has(LateWord) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, scenario.Settling)
	defer cancel()
	own, _ := d.diceOf(LateWord)
	for range 4 {
		subject := uint32(own.IntN(len(cluster.IDs)))
		c, fulfilled := cluster.Home(subject).Client, []tesselv1.CommitmentState{tesselv1.CommitmentState_FULFILLED}
		page, err := c.API().ListCommitments(ctx, &tesselv1.ListCommitmentsRequest{Subject: cluster.IDs[subject], States: fulfilled, Limit: 3})
		if err != nil && !refusal.Is(err, refusal.NotFound) {
			return err
		}
		for _, old := range page.GetCommitments() {
			if err := syncx.Insist(ctx, lookEvery, func() error { return contest(ctx, c, old) }); err != nil {
				return fmt.Errorf("late word on commitment %s of %s: %w", old.Id, old.Subject, err)
			}
		}
	}
	return nil
}

// contest demands that a cancel and a failure are refused, and that the commitment stays as it was settled. A long one must show the failure.
func contest(ctx context.Context, c *client.Client, old *tesselv1.Commitment) error {
	if answer, err := c.API().CancelCommitment(ctx, &tesselv1.CancelCommitmentRequest{Subject: old.Subject, Id: old.Id, By: operator}); !refusal.Is(err, refusal.WrongState) {
		return errors.Join(fmt.Errorf("a cancel got %v", answer), err)
	}
	call := &tesselv1.Commitment{Subject: old.Subject, Id: old.Id, FreshKeys: old.FreshKeys, Release: cmp.Or(old.Release, new(tesselv1.Release)), ReportWithinMs: 1}
	answer, refused := c.ReportFailed(ctx, commitment.TokenOf(call), "too late")
	if !refusal.Is(refused, refusal.WrongState) {
		return errors.Join(fmt.Errorf("a report of failure got %+v", answer), refused)
	}
	found, err := c.API().GetCommitment(ctx, &tesselv1.GetCommitmentRequest{Subject: old.Subject, Id: old.Id})
	shown := found.GetContradiction() != nil || found.GetStrayReport() != nil || old.ReportWithinMs == 0
	if !shown || !proto.Equal(found.GetSettlement(), old.Settlement) {
		return errors.Join(fmt.Errorf("it was %v, and is %v", old, found), err)
	}
	return nil
}
