package gateway

import (
	"context"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// PromoteSite ends a drill. It is for this server's own site, since a drill reaches no other.
func (a admin) PromoteSite(ctx context.Context, _ *tesselv1.PromoteSiteRequest) (*tesselv1.SiteStatus, error) {
	at, refused := a.site(a.home.Name)
	if refused != nil {
		return nil, refused
	}
	return decide(ctx, at, &pb.Command{Command: &pb.Command_Promote{Promote: true}})
}
