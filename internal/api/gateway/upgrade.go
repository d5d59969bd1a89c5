package gateway

import (
	"cmp"
	"context"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// FinishUpgrade has a site take up this version's format, for good.
func (a admin) FinishUpgrade(ctx context.Context, req *tesselv1.FinishUpgradeRequest) (*tesselv1.SiteStatus, error) {
	at, refused := a.site(cmp.Or(req.Site, a.home.Name))
	if refused != nil {
		return nil, refused
	}
	// The control group's leader checks again. One of the last version would only leave the command unanswered.
	switch before := status(ctx, at, 1).Upgrade; {
	case before == nil:
		return nil, refusal.FinishBlocked("a server of " + at.Name + " runs an earlier version")
	case !before.Finishing && len(before.Blockers) > 0:
		return nil, refusal.FinishBlocked(before.Blockers...)
	}
	return decide(ctx, at, &pb.Command{Command: &pb.Command_FinishUpgrade{FinishUpgrade: true}})
}
