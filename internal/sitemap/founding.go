package sitemap

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/pb"
	"github.com/tessel-freight/tessel/internal/placement"
	"github.com/tessel-freight/tessel/internal/roster"
)

// found makes the site's first map, on its first founder. It needs to hear
// every founder say that it has none: otherwise the site may exist already,
// and this server has merely lost its disk.
func (k *Keeper) found(view *roster.View) {
	if k.cfg.Roster.Name() != k.cfg.Founders[0] || len(k.unheardFounders(view)) > 0 {
		return
	}
	for _, member := range view.Heard {
		if member.SiteId != 0 && member.Class == tesselv1.HostClass_SERVER {
			return
		}
	}
	var founders []*pb.Server
	for _, name := range k.cfg.Founders {
		member := view.Heard[name]
		founders = append(founders, &pb.Server{Name: name, Address: member.PeerAddress, Rack: member.Rack, State: tesselv1.ServerState_ACTIVE})
	}
	k.cfg.Log.Info("founding the site", "servers", k.cfg.Founders)
	k.Offer(placement.Found(rand.Uint64()|1, founders, k.cfg.Shards+1))
}

func (k *Keeper) unheardFounders(view *roster.View) []string {
	return slices.DeleteFunc(slices.Clone(k.cfg.Founders), func(name string) bool { return view.Link(name).Name != "" })
}

// mayBeOutdated keeps an empty process from a survivor of a site that a founder has since restored.
func (k *Keeper) mayBeOutdated(m *pb.SiteMap, view *roster.View) bool {
	return slices.ContainsFunc(k.cfg.Founders, func(name string) bool {
		founder, heard := view.Heard[name]
		return founder.GetEra() > m.Era || !heard && !k.cfg.Roster.Silent(name)
	})
}

// checkSite fails a process whose map is not that of the servers around it.
// They ignore it in any case; this tells the operator why.
func (k *Keeper) checkSite(view *roster.View) error {
	strangers, members := 0, 0
	for _, server := range k.Map().GetServers() {
		if server.State != tesselv1.ServerState_REMOVED {
			members++
			if slices.Contains(view.Strangers, server.Name) {
				strangers++
			}
		}
	}
	// A restored site may have fewer servers than the map, and a process that stores nothing has nothing to lose.
	if 2*strangers > members || k.cfg.Folder == nil && 2*strangers > len(k.cfg.Founders) {
		return fmt.Errorf("this process's data is from another cluster than that of %v", view.Strangers)
	}
	return nil
}
