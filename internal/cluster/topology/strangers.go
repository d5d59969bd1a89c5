package topology

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// Processes whose data is of another site, or of another history of this one, ignore each other.
// This file decides which side must stop.

// ErrSuperseded says that a server which holds nothing has joined a site that has since been restored. It may begin again.
var ErrSuperseded = errors.New("this server joined an earlier site than the one that a founder has restored")

// ErrOtherHistory says that a process which stores nothing has the map of a history that its site has left. It may begin again.
var ErrOtherHistory = errors.New("the site's servers went on in another history than this process knew")

// checkSite fails a process that is on the wrong side.
func (k *Keeper) checkSite(ctx context.Context, view *membership.View) error {
	m := k.Map()
	if m == nil {
		return k.checkDisk(view)
	}
	if k.cfg.Folder != nil {
		if err := k.checkHistory(ctx, m, view); err != nil {
			return err
		}
	}
	var against []string
	for _, stranger := range view.Strangers {
		name := stranger.Link.Name
		switch {
		case stranger.Class != tesselv1.HostClass_SERVER:
		case stranger.SiteId == m.SiteId:
			if k.cfg.Folder == nil && (m.LineageNow().GivesWayTo(stranger.Lineage) || !hearsServerOf(m, view)) {
				return ErrOtherHistory
			}
		case k.cfg.Folder == nil:
			against = append(against, name)
		case stranger.Era > m.Era && slices.Contains(k.cfg.Founders, name) && k.cfg.HoldsNothing():
			return ErrSuperseded
		case !k.outranks(m, stranger):
			against = append(against, name)
		}
	}
	against = slices.DeleteFunc(against, func(name string) bool {
		return !isMember(m.Server(m.ID(name))) && (k.cfg.Folder != nil || !k.isRestoredFounder(name, m, view))
	})
	members := len(slices.DeleteFunc(slices.Clone(m.Servers), func(s *pb.Server) bool { return !isMember(s) }))
	// A restored site may have fewer servers than the map, and a process that stores nothing has nothing to lose.
	if 2*len(against) > members || k.cfg.Folder == nil && 2*len(against) > len(k.cfg.Founders) {
		return otherCluster(against)
	}
	return nil
}

// hearsServerOf reports whether any server of a map's own history is heard.
func hearsServerOf(m *pb.SiteMap, view *membership.View) bool {
	for _, member := range view.Heard {
		if member.Class == tesselv1.HostClass_SERVER && member.SiteId == m.SiteId {
			return true
		}
	}
	return false
}

func (k *Keeper) isRestoredFounder(name string, m *pb.SiteMap, view *membership.View) bool {
	return slices.Contains(k.cfg.Founders, name) && slices.ContainsFunc(view.Strangers, func(s membership.Member) bool { return s.Link.Name == name && s.Era > m.Era })
}

func isMember(s *pb.Server) bool { return s != nil && s.State != tesselv1.ServerState_REMOVED }

// outranks reports whether this server stays, however many such strangers it hears: those that a
// restore has left behind, and founders that began anew without this server, which must hear it to stop.
func (k *Keeper) outranks(m *pb.SiteMap, stranger membership.Member) bool {
	lacksSelf := uint64(len(stranger.Lineage.GetJoinedUnixMs())) < m.ID(k.cfg.Roster.Name())
	if stranger.Era == 0 && (k.foundsUnasked() && lacksSelf || stranger.Lineage.GetFoundedUnixMs() > m.Lineage.GetFoundedUnixMs()) {
		return !k.isFounder()
	}
	return stranger.Era < m.Era
}

func (k *Keeper) isFounder() bool { return slices.Contains(k.cfg.Founders, k.cfg.Roster.Name()) }

// foundsUnasked says that empty founders begin anew by themselves. A later server that they lack then shows that they did, whatever the clocks say.
func (k *Keeper) foundsUnasked() bool { return !k.cfg.NeedsWord }

// checkDisk fails a server that has lost its map, if most founders are of another site than its data.
func (k *Keeper) checkDisk(view *membership.View) error {
	against := slices.DeleteFunc(slices.Clone(k.cfg.Founders), func(name string) bool { return k.isOwn(view.Heard[name].GetSiteId()) })
	if 2*len(against) > len(k.cfg.Founders) {
		return otherCluster(against)
	}
	return nil
}

// isOwn reports whether nothing on the disk is known to be of another site.
func (k *Keeper) isOwn(siteID uint64) bool {
	own := k.siteID.Load()
	return own == 0 || siteID == 0 || siteID == own
}

func otherCluster(names []string) error {
	return fmt.Errorf("this process's data is from another cluster than that of %v", names)
}
