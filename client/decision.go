package client

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// decision is a drain, undrain, removal, move or takeover, through all of its attempts.
// Each has its own token, and getting that fences the attempts that went unanswered.
type decision struct {
	// begin.Previous is the token of the attempt that may have taken effect, if there is one.
	begin *tesselv1.BeginDecisionRequest
	// req is the client's copy, and token is its field.
	req   proto.Message
	token *uint64
}

// newDecision returns nil for any other call, and for one whose caller keeps the tokens.
func newDecision(req any) *decision {
	if own, ok := req.(interface{ GetToken() uint64 }); !ok || own.GetToken() != 0 {
		return nil
	}
	switch req := proto.Clone(req.(proto.Message)).(type) {
	case *tesselv1.ServerRequest:
		return &decision{&tesselv1.BeginDecisionRequest{Site: req.Site, Server: req.Server}, req, &req.Token}
	case *tesselv1.MoveSubjectRequest:
		return &decision{&tesselv1.BeginDecisionRequest{Subject: req.Subject}, req, &req.Token}
	case *tesselv1.TakeOverSubjectRequest:
		return &decision{&tesselv1.BeginDecisionRequest{Subject: req.Subject}, req, &req.Token}
	}
	return nil
}

func (d *decision) attempt(s *stay, method string, reply any, options []grpc.CallOption) error {
	given, err := tesselv1.NewAdminClient(s.conn).BeginDecision(s.ctx, d.begin)
	switch {
	case err != nil:
		return err
	case given.PreviousUsed && d.begin.Subject != "":
		return s.conn.Invoke(s.ctx, tesselv1.Subjects_Describe_FullMethodName, &tesselv1.DescribeRequest{Subject: d.begin.Subject}, reply, options...)
	case given.PreviousUsed:
		return s.conn.Invoke(s.ctx, tesselv1.Admin_GetSite_FullMethodName, &tesselv1.GetSiteRequest{Site: d.begin.Site}, reply, options...)
	}
	*d.token, d.begin.Previous = given.Token, 0
	if err = s.conn.Invoke(s.ctx, method, d.req, reply, options...); err != nil && leavesDoubt(apiwire.FromStatus(err)) {
		d.begin.Previous = given.Token
	}
	return err
}

// leavesDoubt reports whether an attempt that failed so may have taken effect.
func leavesDoubt(refused *tesselv1.Refusal, answered bool) bool {
	return !answered || refused.Code == string(refusal.Unknown)
}

// rulesOutAll reports whether the refusal of one attempt at a decision proves that no other can take effect.
func (c *Client) rulesOutAll(ctx context.Context, req any, refused *tesselv1.Refusal) bool {
	code := refusal.Code(refused.Code)
	switch req := req.(type) {
	case *tesselv1.CancelCommitmentRequest, *tesselv1.ReportCommitmentRequest:
		if code == refusal.NotFound || code == refusal.WrongState { // It has ended otherwise, or the token is of no use, for good.
			return true
		}
	case *tesselv1.ResolveCommitmentRequest:
		if code == refusal.WrongState {
			// An open commitment may yet come into doubt, and take the earlier attempt.
			now, err := c.API().GetCommitment(ctx, &tesselv1.GetCommitmentRequest{Subject: req.Subject, Id: req.Id})
			first := now.GetPendingRuling()
			if now.GetState().Settled() {
				first = now.Settlement
			}
			return err == nil && first != nil && (first.State != req.State || first.Reason != req.Reason)
		}
		if code == refusal.NotFound {
			return true
		}
	}
	return code == refusal.Invalid || code == refusal.TooLarge
}
