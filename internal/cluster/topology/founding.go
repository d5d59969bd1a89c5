package topology

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/cluster/placement"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/version"
)

const (
	// unusedFile holds a server's Presence.UnusedDisk, until its first replicas are on the disk.
	unusedFile = "unused"
	// foundAfter is how long the founders listen for a site that exists. Its servers dial them ten times in that span.
	foundAfter = time.Second
)

// markUnused gives the disk an id. A site's first map repeats those of its
// founders, so that these disks, and no later empty ones, may begin its groups.
func (k *Keeper) markUnused() error {
	if k.unusedDisk != 0 {
		return nil
	}
	k.unusedDisk = rand.Uint64() | 1
	return k.cfg.Folder.Save(unusedFile, wrapperspb.UInt64(k.unusedDisk))
}

// announceUnused tells the founders that this server holds nothing.
func (k *Keeper) announceUnused() error {
	if err := k.markUnused(); err != nil {
		return err
	}
	k.cfg.Roster.Announce(func(p *pb.Presence) { p.UnusedDisk = k.unusedDisk })
	return nil
}

// beginRestored gives a restored site its id. That is left to the first start, so that
// a copy of the folder from before then begins another site, and cannot fork this one.
func (k *Keeper) beginRestored(m *pb.SiteMap) error {
	if err := k.markUnused(); err != nil {
		return err
	}
	if err := k.bind(0); err != nil {
		return err
	}
	m.SiteId, k.restored = rand.Uint64()|1, true
	m.Begin(k.cfg.Clock.Now().UnixMilli())
	m.Server(m.ID(k.cfg.Roster.Name())).FoundingDisk = k.unusedDisk
	return k.cfg.Folder.Save(File, m)
}

// Restored reports whether this is the first start after a restore.
func (k *Keeper) Restored() bool { return k.restored }

// Unused reports whether the site began with this server's disk, on which no replica has run since.
func (k *Keeper) Unused() bool {
	m := k.Map()
	return k.unusedDisk != 0 && m.Server(m.ID(k.cfg.Roster.Name())).GetFoundingDisk() == k.unusedDisk
}

// MarkUsed says that the server's first replicas are on the disk, so that a later start without them is a loss.
func (k *Keeper) MarkUsed() error { return k.cfg.Folder.Remove(unusedFile) }

// mayFound reports whether this is the first founder, and hears every founder and contact say that it
// holds nothing. Otherwise the site may exist already, and some servers have merely lost their disks.
func (k *Keeper) mayFound(view *membership.View) bool {
	if k.Map() != nil || k.cfg.Roster.Name() != k.cfg.Founders[0] || len(k.unready(view)) > 0 {
		return false
	}
	for _, member := range view.Heard {
		if (member.SiteId != 0 || member.UnusedDisk == 0) && member.Class == tesselv1.HostClass_SERVER {
			return false
		}
	}
	return true
}

// found makes the site's first map, unless something forbids that.
func (k *Keeper) found(ctx context.Context) {
	reason := k.forbidden(ctx)
	k.forbiddance.Store(&reason)
	view := k.cfg.Roster.View()
	if reason != "" || !k.mayFound(view) {
		return
	}
	var founders []*pb.Server
	format := k.cfg.FoundsAt
	for _, name := range k.cfg.Founders {
		member := view.Heard[name]
		format = min(format, member.GetCode().GetVersion())
		founders = append(founders, &pb.Server{
			Name: name, Address: member.PeerAddress, Rack: member.Rack, State: tesselv1.ServerState_ACTIVE, FoundingDisk: member.UnusedDisk,
		})
	}
	if !slices.ContainsFunc(k.cfg.Founders, func(name string) bool { return view.Heard[name].Room == "" }) {
		for _, founder := range founders {
			founder.Room, founder.Far = view.Heard[founder.Name].Room, view.Heard[founder.Name].Far
		}
	}
	k.cfg.Log.Info("founding the site", "servers", k.cfg.Founders)
	m := placement.Found(rand.Uint64()|1, founders, k.cfg.Shards+1)
	m.Begin(k.cfg.Clock.Now().UnixMilli())
	m.StartAt(max(format, version.Oldest))
	m.Founding = rand.Uint32() | 1
	k.Offer(m)
}

// unready lists the servers in the config that have not said that they hold nothing.
func (k *Keeper) unready(view *membership.View) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(k.cfg.Addresses)), func(name string) bool { return view.Heard[name].GetUnusedDisk() != 0 })
}

// Obstacles says which servers keep the site from being founded, while this process has no map.
func (k *Keeper) Obstacles() (problems []string) {
	if k.Map() != nil {
		return nil
	}
	view := k.cfg.Roster.View()
	for _, name := range k.unready(view) {
		who, advice := "the founder "+name, ""
		if !slices.Contains(k.cfg.Founders, name) {
			who, advice = "the contact "+name, ", and may hold the site's data; start it, or to found a new site without it, take it out of contacts"
		}
		if member, heard := view.Heard[name]; !heard {
			problems = append(problems, who+" is silent"+advice)
		} else if member.SiteId == 0 {
			problems = append(problems, who+" has data, but has lost the site's map")
		}
	}
	if reason := k.forbiddance.Load(); reason != nil && *reason != "" {
		problems = append(problems, *reason)
	} else if len(problems) == 0 && k.awaitsWord() {
		problems = append(problems, k.lacksWord())
	}
	return problems
}

// mayBeOutdated keeps an empty process from a survivor of a site that a founder has since restored.
func (k *Keeper) mayBeOutdated(m *pb.SiteMap, view *membership.View) bool {
	return slices.ContainsFunc(k.cfg.Founders, func(name string) bool {
		founder, heard := view.Heard[name]
		return founder.GetEra() > m.Era || !heard && !k.cfg.Roster.Silent(name)
	})
}
