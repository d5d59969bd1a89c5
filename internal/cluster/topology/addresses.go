package topology

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/cluster/placement"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// knockEvery spaces a server's dials to removed ones, however many there are.
const knockEvery = 2 * time.Second

// knockOnRemoved dials the removed servers in turn. Those that run again may know of no server that is left,
// and would go on as the site for good if they never heard of their removal.
func (k *Keeper) knockOnRemoved(ctx context.Context) {
	for turn := rand.IntN(placement.MaxServers); syncx.Sleep(ctx, knockEvery); turn++ {
		m := k.Map()
		servers, view := m.GetServers(), k.cfg.Roster.View()
		removed := slices.DeleteFunc(slices.Clone(servers), isMember)
		if len(removed) == 0 {
			continue
		}
		server := removed[turn%len(removed)]
		address := k.addressOf(server, view)
		if !slices.ContainsFunc(servers, func(s *pb.Server) bool { return isMember(s) && k.addressOf(s, view) == address }) {
			k.cfg.Mesh.Knock(server.Name, address)
		}
	}
}

// setPeers tells the mesh where to dial each server.
func (k *Keeper) setPeers(m *pb.SiteMap, view *membership.View) {
	addresses := map[string]string{}
	for _, server := range m.Servers {
		if server.State != tesselv1.ServerState_REMOVED {
			addresses[server.Name] = k.addressOf(server, view)
		}
	}
	for name, address := range k.cfg.Addresses {
		// A restore brings removed founders back, and a process that stores nothing must meet them to follow it.
		if m.ID(name) == 0 || k.cfg.Folder == nil {
			addresses[name] = address
		}
	}
	if !maps.Equal(addresses, k.peers) {
		k.peers = addresses
		k.cfg.Mesh.SetPeers(addresses)
	}
}

// addressOf takes a later server's own word over its contact entry and the map, which only a control group with a leader
// can mend. That lasts only while it is heard, so a clone that goes away keeps nothing. A founder is where the config says.
func (k *Keeper) addressOf(server *pb.Server, view *membership.View) string {
	configured := k.cfg.Addresses[server.Name]
	if slices.Contains(k.cfg.Founders, server.Name) {
		return cmp.Or(configured, server.Address)
	}
	return cmp.Or(view.Heard[server.Name].GetPeerAddress(), configured, server.Address)
}
