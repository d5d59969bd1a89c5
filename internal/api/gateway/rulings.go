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
	var traced *tesselv1.Commitment
	ended, err := s.trace(ctx, c, c.OpenedAt-1, func(entry *tesselv1.Entry) bool {
		for _, change := range entry.Commitments {
			if change.Id == c.Id {
				traced = commitment.Fold(traced, c.Subject, change, entry)
			}
		}
		return entry.Position >= c.Release.Position
	})
	switch {
	case ended && traced.GetHandedBack():
		return later
	case ended || err != nil && !refusal.Is(err, refusal.Expired):
		return err
	}
	return refusal.New(refusal.WrongState, "commitment %s may have had an earlier release than that at position %d; find out what became of that call, and name that position in the ruling",
		c.Id, c.Release.Position)
}

// trace gives the entries of c's journal after a position to enough, and reports whether that ended it.
func (s *service) trace(ctx context.Context, c *tesselv1.Commitment, after uint64, enough func(*tesselv1.Entry) bool) (bool, error) {
	at, err := s.shardOf(c.Subject)
	if err != nil {
		return false, err
	}
	for range tracedPages {
		answer, err := at.query(ctx, &pb.Query{Query: &pb.Query_Journal{Journal: &tesselv1.ReadJournalRequest{Subject: c.Subject, After: after}}})
		if err != nil {
			return false, err
		}
		for _, listed := range answer.GetJournal().GetEntries() {
			if after = listed.Entry.Position; enough(listed.Entry) {
				return true, nil
			}
		}
	}
	return false, nil
}
