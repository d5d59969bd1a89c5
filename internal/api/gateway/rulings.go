package gateway

import (
	"context"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// tracedPages bounds how much of a journal a ruling reads.
const tracedPages = 100

// checkFirstDoubt is for a ruling that names no release, in a shard that has run an earlier release.
// That did not note hand-backs, so only the journal says whether c was released again after one.
func (s *service) checkFirstDoubt(ctx context.Context, c *tesselv1.Commitment, state tesselv1.CommitmentState) error {
	ifHandedBack := c.CloneVT()
	ifHandedBack.HandedBack = true
	later := commitment.CheckRuledRelease(ifHandedBack, state, 0)
	if later == nil || !commitment.MayFollowADoubt(c) {
		return nil
	}
	at, err := s.shardOf(c.Subject)
	if err != nil {
		return err
	}
	var traced *tesselv1.Commitment
	read := &tesselv1.ReadJournalRequest{Subject: c.Subject, After: c.OpenedAt - 1}
	for range tracedPages {
		answer, err := at.query(ctx, &pb.Query{Query: &pb.Query_Journal{Journal: read.CloneVT()}})
		if err != nil {
			return err
		}
		for _, listed := range answer.GetJournal().GetEntries() {
			for _, change := range listed.Entry.Commitments {
				if change.Id == c.Id {
					traced = commitment.Fold(traced, c.Subject, change, listed.Entry)
				}
			}
			if read.After = listed.Entry.Position; read.After < c.Release.Position {
				continue
			}
			if traced.GetHandedBack() {
				return later
			}
			return nil
		}
	}
	return refusal.New(refusal.WrongState, "commitment %s may have had an earlier release than that at position %d; find out what became of that call, and name that position in the ruling",
		c.Id, c.Release.Position)
}
