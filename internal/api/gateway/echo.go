package gateway

import (
	"cmp"
	"context"
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// EndEcho lets a subject's echoes start actions again after a restore.
func (s *service) EndEcho(ctx context.Context, req *tesselv1.EndEchoRequest) (*tesselv1.EndEchoResponse, error) {
	at, err := s.shardOf(req.Subject, checkSigned("a ruling", req))
	if err != nil {
		return nil, err
	}
	validity, err := at.validity(ctx, req.Subject)
	if err != nil {
		return nil, err
	}
	item := &tesselv1.InboxItem{Item: &tesselv1.InboxItem_EndEcho{EndEcho: &tesselv1.EchoEnding{By: req.By, Reason: req.Reason}}}
	result, err := at.command(ctx, &pb.Command{Command: &pb.Command_Post{Post: &pb.Post{Subject: req.Subject, Item: item, Validity: validity, DryRun: req.DryRun}}})
	if err != nil {
		return nil, err
	}
	return &tesselv1.EndEchoResponse{Subject: req.Subject, Ending: result.GetEchoesEnding(), Staying: result.GetEchoesStaying()}, nil
}

// signedRequest is a decision that has a dry run.
type signedRequest interface {
	GetBy() string
	GetReason() string
	GetDryRun() bool
}

func checkSigned(what string, req signedRequest) *tesselv1.Refusal {
	switch {
	case req.GetDryRun():
		return checkReason(req.GetReason())
	case strings.TrimSpace(req.GetBy()) == "" || strings.TrimSpace(req.GetReason()) == "":
		return refusal.New(refusal.Invalid, "%s needs by and reason, which the journal records", what)
	default:
		return cmp.Or(checkName("by", req.GetBy()), checkReason(req.GetReason()))
	}
}
