package gateway

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// checkUnnamedHistory refuses a ruling that names no abandonments, if it may rest on a finding from before the last.
// It cannot if the commitment was opened since, or has an echo of that abandonment, which the ruling must name.
func (s *service) checkUnnamedHistory(seen *pb.Answer, req *tesselv1.ResolveCommitmentRequest) error {
	c := seen.GetCommitment()
	outdated := commitment.CheckRuledHistory(c, req.State, new(uint64))
	if req.Abandonments != nil || outdated == nil || seen.ForcingsBeforeOpening >= c.Abandonments {
		return nil
	}
	at, refused := s.siteOf(c.Subject)
	if refused != nil {
		return refused
	}
	if abandoned := at.Backend.Routes().GetAbandonedUnixMs(); abandoned != 0 && c.EchoUntilUnixMs == abandoned+pb.RestoreSlack.Milliseconds() {
		return nil
	}
	return outdated
}
