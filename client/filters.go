package client

import (
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// checkFiltersKnown refuses a listing that a server of the first release would answer with too much, since it ignores
// the filters that came later. Such a server also lacks ListParked, which any other refuses at once for a subject like this.
func checkFiltersKnown(s *stay, req any) error {
	if !hasLaterFilters(req) {
		return nil
	}
	_, err := tesselv1.NewSubjectsClient(s.conn).ListParked(s.ctx, &tesselv1.ListParkedRequest{Subject: "/"})
	if err == nil {
		return nil
	}
	switch refused, answered := apiwire.FromStatus(err); {
	case refusal.Is(refused, refusal.Forbidden) && strings.Contains(refused.Reason, "is not in this server's table of calls"):
		return status.Error(codes.Unimplemented, "the server runs the first release, which does not know these filters; upgrade its site first")
	case answered && !refused.Retryable():
		return nil
	}
	return err
}

func hasLaterFilters(req any) bool {
	switch req := req.(type) {
	case *tesselv1.ListCommitmentsRequest:
		return req.GetAction()+req.GetKind()+req.GetNamePrefix() != "" || req.GetOpenedBefore() != nil || req != nil && req.Reopened != nil
	case *tesselv1.ListSubjectsRequest:
		return req.GetNameContains() != ""
	}
	return false
}
