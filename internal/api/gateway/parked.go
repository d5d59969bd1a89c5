package gateway

import (
	"cmp"
	"context"
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// ListParked lists the work that subjects' code could not decide.
func (s *service) ListParked(ctx context.Context, req *tesselv1.ListParkedRequest) (*tesselv1.ParkedPage, error) {
	at, first, last, refused := s.listScope(req)
	if refused != nil {
		return nil, refused
	}
	parked, next, err := fillPage(at, first, last, req, func(from shard, token string, limit uint32) ([]*tesselv1.Parked, string, error) {
		part := &tesselv1.ListParkedRequest{Subject: req.Subject, PageToken: token, Limit: limit}
		answer, err := from.query(ctx, &pb.Query{Query: &pb.Query_Parked{Parked: part}})
		return answer.GetParked().GetParked(), answer.GetParked().GetNextPageToken(), err
	})
	if err != nil {
		return nil, err
	}
	return &tesselv1.ParkedPage{Parked: parked, NextPageToken: next}, nil
}

// RetryParked has all of a subject's parked work tried at once.
func (s *service) RetryParked(ctx context.Context, req *tesselv1.RetryParkedRequest) (*tesselv1.RetryParkedResponse, error) {
	if _, err := s.unpark(ctx, &pb.Unpark{Subject: req.Subject, Id: req.Id}); err != nil {
		return nil, err
	}
	return new(tesselv1.RetryParkedResponse), nil
}

// DiscardParked gives up a parked item.
func (s *service) DiscardParked(ctx context.Context, req *tesselv1.DiscardParkedRequest) (*tesselv1.DiscardParkedResponse, error) {
	if req.Id == 0 || strings.TrimSpace(req.By) == "" || strings.TrimSpace(req.Reason) == "" {
		return nil, refusal.New(refusal.Invalid, "a discard needs id, and also by and reason, which the journal records")
	}
	if refused := cmp.Or(checkName("by", req.By), checkReason(req.Reason)); refused != nil {
		return nil, refused
	}
	result, err := s.unpark(ctx, &pb.Unpark{Subject: req.Subject, Id: req.Id, Discard: refusal.New(refusal.Discarded, "by %s: %s", req.By, req.Reason)})
	if err != nil {
		return nil, err
	}
	return &tesselv1.DiscardParkedResponse{Pending: result.QueuedAs != 0}, nil
}

func (s *service) unpark(ctx context.Context, u *pb.Unpark) (*pb.Result, error) {
	at, err := s.shardOf(u.Subject)
	if err != nil {
		return nil, err
	}
	if u.Validity, err = at.validity(ctx, u.Subject); err != nil {
		return nil, err
	}
	return at.command(ctx, &pb.Command{Command: &pb.Command_Unpark{Unpark: u}})
}

func (at shard) validity(ctx context.Context, subject string) (*pb.Validity, error) {
	look := &tesselv1.ListParkedRequest{Subject: subject, Limit: 1} // Any small query gives one.
	answer, err := at.query(ctx, &pb.Query{Query: &pb.Query_Parked{Parked: look}, WantsValidity: true})
	return answer.GetValidity(), err
}
