package topology

import (
	"context"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// closeWhenAsked closes the folder to earlier versions while a server is finishing the upgrade, and says how far it is closed.
func (k *Keeper) closeWhenAsked(ctx context.Context) {
	for {
		view, changed := k.cfg.Roster.Watch()
		if err := k.cfg.Folder.Raise(k.askedFormat(view)); err != nil {
			k.cfg.Log.Warn("closing the data folder to earlier versions", "error", err)
		}
		if format := k.cfg.Folder.Format(); format != k.self().FolderFormat {
			k.cfg.Roster.Announce(func(p *pb.Presence) { p.FolderFormat = format })
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		}
	}
}

func (k *Keeper) askedFormat(view *membership.View) (format uint32) {
	for _, member := range view.Heard {
		if member.FinishesAt > format && member.Class == tesselv1.HostClass_SERVER && member.SiteId == k.Map().GetSiteId() && member.FinishesAt <= k.self().GetCode().GetVersion() {
			format = member.FinishesAt
		}
	}
	return format
}
