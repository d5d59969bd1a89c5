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
	var unsigned *tesselv1.Refusal
	if !req.DryRun {
		if strings.TrimSpace(req.By) == "" || strings.TrimSpace(req.Reason) == "" {
			return nil, refusal.New(refusal.Invalid, "a ruling needs by and reason, which the journal records")
		}
		unsigned = checkName("by", req.By)
	}
	at, err := s.shardOf(req.Subject, cmp.Or(unsigned, checkReason(req.Reason)))
	if err != nil {
		return nil, err
	}
	look := &tesselv1.ListParkedRequest{Subject: req.Subject, Limit: 1} // Any small query gives a validity.
	seen, err := at.query(ctx, &pb.Query{Query: &pb.Query_Parked{Parked: look}, WantsValidity: true})
	if err != nil {
		return nil, err
	}
	item := &tesselv1.InboxItem{Item: &tesselv1.InboxItem_EndEcho{EndEcho: &tesselv1.EchoEnding{By: req.By, Reason: req.Reason}}}
	result, err := at.command(ctx, &pb.Command{Command: &pb.Command_Post{Post: &pb.Post{Subject: req.Subject, Item: item, Validity: seen.Validity, DryRun: req.DryRun}}})
	if err != nil {
		return nil, err
	}
	return &tesselv1.EndEchoResponse{Subject: req.Subject, Ending: result.GetEchoesEnding(), Staying: result.GetEchoesStaying()}, nil
}
