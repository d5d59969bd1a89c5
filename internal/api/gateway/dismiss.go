package gateway

import (
	"context"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// dismiss ends the warning of a contradiction. No plain ruling does, since that may be the retry of one which never saw it.
func (s *service) dismiss(ctx context.Context, req *tesselv1.ResolveCommitmentRequest, signed *tesselv1.Settlement) (*tesselv1.Decided, error) {
	seen, err := s.lookAt(ctx, &tesselv1.GetCommitmentRequest{Subject: req.Subject, Id: req.Id}, false)
	if err != nil {
		return nil, err
	}
	c := seen.GetCommitment()
	if c.Contradiction == nil || c.State != req.State {
		return nil, wrongState(c, "a dismissal needs a contradiction, and the state that the commitment is in")
	}
	ruling := &tesselv1.Ruling{Commitment: req.Id, Settlement: signed, DismissContradiction: true}
	if err := checkKnown(seen, ruling); err != nil {
		return nil, err
	}
	post := &pb.Post{Subject: req.Subject, Item: &tesselv1.InboxItem{Item: &tesselv1.InboxItem_Ruling{Ruling: ruling}}}
	if err := s.command(ctx, req.Subject, &pb.Command{Command: &pb.Command_Post{Post: post}}); err != nil {
		return nil, err
	}
	return &tesselv1.Decided{Commitment: c}, nil
}
