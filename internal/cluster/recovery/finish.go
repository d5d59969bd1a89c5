package recovery

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/version"
)

// Format 4 cannot put pending work in doubt, and a stuck site cannot finish its upgrade. So its shards are forced
// straight into this version's format. The map then follows them, as it does after a decision that was lost.

// finishes reports whether an abandonment does so.
func (r *Rescuer) finishes(req *tesselv1.AbandonRequest) (bool, error) {
	view := r.Roster.View()
	if view.Format >= version.DatesAbandonments {
		return false, nil
	}
	older := those(view, func(m membership.Member) bool { return m.GetCode().GetVersion() < version.Current })
	if len(older) > 0 && req.Yes && !req.MayRepeat {
		return false, refusal.New(refusal.WrongState, "the site still uses format 4, which cannot put pending work in doubt, so actions may run twice and messages be lost; "+
			"upgrade %s, so that this command can finish the upgrade, or bring a lost server back, or restore a backup, or accept that with --may-repeat", strings.Join(older, ", "))
	}
	return len(older) == 0, nil
}

func those(view *membership.View, picks func(membership.Member) bool) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(view.Heard)), func(name string) bool { return !picks(view.Heard[name]) })
}

// closeFolders bars each survivor's way back to an earlier version.
func (r *Rescuer) closeFolders(ctx context.Context, m *pb.SiteMap) error {
	ctx, cancel := context.WithTimeout(ctx, mapTime)
	defer cancel()
	r.Roster.Announce(func(p *pb.Presence) { p.FinishesAt = version.Current })
	defer r.Roster.Announce(func(p *pb.Presence) { p.FinishesAt = 0 })
	for {
		view, changed := r.Roster.Watch()
		open := those(view, func(s membership.Member) bool {
			return s.Class == tesselv1.HostClass_SERVER && s.SiteId == m.SiteId && s.FolderFormat < version.Current
		})
		if len(open) == 0 {
			return nil
		}
		select {
		case <-ctx.Done():
			return refusal.New(refusal.Unavailable, "%s could not close its data folder to earlier versions, so nothing was abandoned", open[0])
		case <-changed:
		}
	}
}
