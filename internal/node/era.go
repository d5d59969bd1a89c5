package node

import (
	"context"

	"github.com/tessel-freight/tessel/internal/api/lane"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/routing/dispatch"
)

// Mapped implements gateway.Seeker.
func (b backend) Mapped() bool { return b.Routes().Era != 0 && b.node.closed.Err() == nil }

// queryInEra never says that a request is not known, if a restore may be why.
func (b backend) queryInEra(ctx context.Context, shard uint32, q *pb.Query) (*pb.Answer, error) {
	answer, err := b.queryWithHost(ctx, shard, q)
	outcome := answer.GetOutcome()
	if outcome == nil || outcome.Receipt != nil || outcome.Superseded || outcome.Refusable {
		return answer, err
	}
	era := b.Routes().Era
	switch forgotten := lane.Forgotten(era, q.GetOutcome().GetRequestId(), 0); {
	case era == 0:
		return nil, dispatch.ErrUnmapped
	case forgotten == nil:
		return answer, nil
	case forgotten.Refusal.Retryable():
		return nil, forgotten.Refusal
	}
	return &pb.Answer{Answer: &pb.Answer_Outcome{Outcome: &pb.Outcome{Superseded: true}}}, nil
}
