package gateway

import (
	"cmp"
	"context"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// SetRoomRule lets a site's replicas share a room, or forbids that again.
func (a admin) SetRoomRule(ctx context.Context, req *tesselv1.SetRoomRuleRequest) (*tesselv1.SiteStatus, error) {
	at, refused := a.site(cmp.Or(req.Site, a.home.Name))
	if refused != nil {
		return nil, refused
	}
	if before := status(ctx, at, 1); before.MapVersion == 0 {
		return nil, refusal.New(refusal.Unavailable, "this server does not know the site yet")
	}
	return decide(ctx, at, &pb.Command{Command: &pb.Command_RoomRule{RoomRule: req}})
}

// decide gives the control group a command that needs no token, and returns the status that shows it.
func decide(ctx context.Context, at *Site, command *pb.Command) (*tesselv1.SiteStatus, error) {
	result, err := controlGroup(at).command(ctx, command)
	if err != nil {
		return nil, err
	}
	after := status(ctx, at, result.MapVersion)
	after.DecidedIn = result.MapVersion
	return after, nil
}
