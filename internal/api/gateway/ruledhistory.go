package gateway

import (
	"context"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// checkUnnamedHistory refuses a ruling that names no abandonments, if it may rest on a finding from before the last.
// It cannot if the commitment was opened since, or has an echo of that abandonment, which the ruling must name.
func (s *service) checkUnnamedHistory(ctx context.Context, c *tesselv1.Commitment, req *tesselv1.ResolveCommitmentRequest) error {
	outdated := commitment.CheckRuledHistory(c, req.State, new(uint64))
	if req.Abandonments != nil || outdated == nil {
		return nil
	}
	at, refused := s.siteOf(c.Subject)
	if refused != nil {
		return refused
	}
	abandoned := at.Backend.Routes().GetAbandonedUnixMs()
	if abandoned == 0 {
		return outdated
	}
	if c.EchoUntilUnixMs > abandoned {
		return nil
	}
	opening := &tesselv1.ReadJournalRequest{Subject: c.Subject, After: c.OpenedAt - 1, Limit: 1, AnyHistory: true}
	answer, err := at.shardOf(c.Subject).query(ctx, &pb.Query{Query: &pb.Query_Journal{Journal: opening}})
	if entries := answer.GetJournal().GetEntries(); err == nil && len(entries) > 0 && entries[0].Entry.GetTime().AsTime().UnixMilli() > abandoned {
		return nil
	}
	return outdated
}
