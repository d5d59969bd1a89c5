package gateway

import (
	"context"
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/core/version"
)

// DiscardMessages gives up undelivered messages. A shard takes a long queue in parts.
func (s *service) DiscardMessages(ctx context.Context, req *tesselv1.DiscardMessagesRequest) (*tesselv1.DiscardMessagesResponse, error) {
	if req.To == "" || req.Through == 0 || strings.TrimSpace(req.By) == "" || strings.TrimSpace(req.Reason) == "" {
		return nil, refusal.New(refusal.Invalid, "a discard needs to and through, and also by and reason, which the journal records")
	}
	if _, err := subject.Parse(req.To); err != nil {
		return nil, refusal.New(refusal.Invalid, "to: %v", err)
	}
	at, err := s.shardOf(req.Subject, checkName("by", req.By), checkReason(req.Reason))
	if err != nil {
		return nil, err
	}
	var earlier *tesselv1.DiscardedMessages
	for {
		// Only a leader that knows of labels knows of this too.
		seen, err := at.query(ctx, &pb.Query{Query: &pb.Query_Subjects{Subjects: &tesselv1.ListSubjectsRequest{Limit: 1}}, WantsValidity: true})
		if err != nil {
			return nil, err
		} else if !seen.KnowsLabels {
			return nil, refusal.AwaitsFinish("discarding messages", version.Current)
		}
		discard := &pb.DiscardMessages{Request: req, Validity: seen.Validity}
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
