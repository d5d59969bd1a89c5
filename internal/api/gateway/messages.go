package gateway

import (
	"context"
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// DiscardMessages gives up undelivered messages. A shard takes a long queue in parts.
func (s *service) DiscardMessages(ctx context.Context, req *tesselv1.DiscardMessagesRequest) (*tesselv1.DiscardMessagesResponse, error) {
	if req.To == "" || req.Through == 0 || strings.TrimSpace(req.By) == "" || strings.TrimSpace(req.Reason) == "" {
		return nil, refusal.New(refusal.Invalid, "a discard needs to and through, and also by and reason, which the journal records")
	}
	at, err := s.shardOf(req.Subject, checkName("by", req.By), checkReason(req.Reason))
	if err != nil {
		return nil, err
	}
	var earlier *tesselv1.DiscardedMessages
	for {
		validity, err := at.validity(ctx, req.Subject)
		if err != nil {
			return nil, err
		}
		discard := &pb.DiscardMessages{Subject: req.Subject, To: req.To, Through: req.Through, By: req.By, Reason: req.Reason, Validity: validity}
		result, err := at.command(ctx, &pb.Command{Command: &pb.Command_DiscardMessages{DiscardMessages: discard}})
		if err != nil {
			return nil, err
		}
		answer := result.Discarded.CloneVT()
		if all := answer.Discarded; earlier != nil {
			all.Count, all.FirstPosition, all.MayHaveArrived = all.Count+earlier.Count, earlier.FirstPosition, all.MayHaveArrived || earlier.MayHaveArrived
		}
		if earlier = answer.Discarded; !result.MoreToDiscard {
			return answer, nil
		}
	}
}
