package gateway

import (
	"cmp"
	"context"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// BeginDecision fences every earlier decision about a server or subject that has yet to take effect.
func (a admin) BeginDecision(ctx context.Context, req *tesselv1.BeginDecisionRequest) (*tesselv1.DecisionToken, error) {
	at, group, refused := a.issuer(req)
	if refused != nil {
		return nil, refused
	}
	result, err := group.command(ctx, &pb.Command{Command: &pb.Command_BeginDecision{BeginDecision: req}})
	switch {
	case refusal.Is(err, refusal.Unknown) && req.Previous == 0:
		return nil, refusal.New(refusal.Unavailable, "no leader of shard %d answered, and nothing was decided", group.id)
	case err != nil:
		return nil, err
	case req.Server != "" && result.Token.GetPreviousUsed():
		status(ctx, at, result.MapVersion) // The caller asks for it next, and must see its decision there.
	}
	return result.Token, nil
}

// issuer finds the group that keeps the tokens of a server or subject.
func (a admin) issuer(req *tesselv1.BeginDecisionRequest) (*Site, shard, *tesselv1.Refusal) {
	if (req.Server == "") == (req.Subject == "") {
		return nil, shard{}, refusal.New(refusal.Invalid, "a decision is about either a server or a subject")
	}
	if req.Subject != "" {
		at, refused := a.siteOf(req.Subject)
		if refused != nil {
			return nil, shard{}, refused
		}
		return at, at.shardOf(req.Subject), nil
	}
	at, refused := a.site(cmp.Or(req.Site, a.home.Name))
	if refused = cmp.Or(refused, checkName("server", req.Server)); refused != nil {
		return nil, shard{}, refused
	}
	return at, controlGroup(at), nil
}

func controlGroup(at *Site) shard { return shard{at.Backend, uint32(at.Shards)} }

// token returns the caller's token, or gets one for a caller that gave none.
func (a admin) token(ctx context.Context, given uint64, about *tesselv1.BeginDecisionRequest) (uint64, error) {
	if given != 0 {
		return given, nil
	}
	issued, err := a.BeginDecision(ctx, about)
	return issued.GetToken(), err
}
