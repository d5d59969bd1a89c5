package controller

import (
	"context"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/placement"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// issue is when this replica gave out a server's latest token. The group has no clock
// in its log, so no other replica can tell that the token is in time, and none takes it.
type issue struct {
	token uint64
	at    time.Duration
}

// tokenKeeper is the planner's part in operators' decisions.
type tokenKeeper struct {
	*Replica
	// issues is by server.
	issues map[string]issue
}

// beginDecision and setState return nil if the outcome is unknown.
func (r tokenKeeper) beginDecision(ctx context.Context, current *pb.SiteMap, q *tesselv1.BeginDecisionRequest, now time.Duration) *pb.Result {
	next, result := placement.BeginDecision(current, q)
	if next == nil {
		result.MapVersion = current.Version
		return result
	}
	if !r.propose(ctx, next) {
		return nil
	}
	r.issues[q.Server] = issue{result.Token.Token, now}
	return result
}

func (r tokenKeeper) setState(ctx context.Context, current *pb.SiteMap, survey placement.Survey, c *pb.SetServerState, now time.Duration) *pb.Result {
	issued := r.issues[c.Server]
	repeat, refused := current.Server(current.ID(c.Server)).GetTokens().Check(c.Token, issued.token == c.Token && now-issued.at <= limits.CommandAge)
	var next *pb.SiteMap
	if !repeat && refused == nil {
		next, refused = placement.SetState(current, survey, c)
	}
	switch {
	case refused != nil:
		return &pb.Result{Verdict: pb.Verdict_REFUSED, Refusal: refused}
	case next == nil:
		return &pb.Result{MapVersion: current.Version}
	}
	next.Server(next.ID(c.Server)).Tokens.Use()
	if !r.propose(ctx, next) {
		return nil
	}
	r.Log.Info("a server's state changed", "server", c.Server, "state", c.State)
	return &pb.Result{MapVersion: next.Version}
}
