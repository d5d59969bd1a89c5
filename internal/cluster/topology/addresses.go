package topology

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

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
