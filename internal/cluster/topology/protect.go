package topology

import (
	"slices"

	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// Protect gives a server's keeper the count of forced recoveries in each of its replicas. It comes before the mesh starts.
func (k *Keeper) Protect(forcings func(group uint32) (uint64, error)) { k.forcings.Store(&forcings) }

// overlooksReplica reports whether a map takes a replica from this server, and was planned without knowing what that holds.
// Such a map waits. The planner mends it once it hears the group's leader.
func (k *Keeper) overlooksReplica(next *pb.SiteMap, view *membership.View) (bool, error) {
	current, self, forcings := k.Map(), next.ID(k.cfg.Roster.Name()), k.forcings.Load()
	if self == 0 || forcings == nil {
		return false, nil
	}
	for i, place := range next.Groups {
		var before *pb.Placement
		if current.ID(k.cfg.Roster.Name()) != 0 {
			before = current.Groups[i]
		}
		if place.Keeps(self) || before != nil && !before.Keeps(self) {
			continue
		}
		own, err := (*forcings)(uint32(i))
		if err != nil {
			return false, err
		}
		// The control group was forced to go on from a map that lacks the move which brought the replica here.
		moveLost := own == place.Forcings && place.Since < before.GetSince()
		voters := view.Report(uint32(i)).GetVoters()
		if own > place.Forcings || moveLost && (voters == nil || slices.Contains(voters, self)) {
			return true, nil
		}
	}
	return false, nil
}

// postpone has a map looked at again with the next view, unless a later one comes.
func (k *Keeper) postpone(m *pb.SiteMap) {
	if k.postponed.Swap(m).GetVersion() != m.Version {
		k.cfg.Log.Warn("a site map that predates an abandonment would erase a replica here, so it waits", "version", m.Version)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.offered.GetVersion() < m.Version {
		k.offered = m
	}
}

// Outlives reports whether a map has been planned for this server's present lifetime. One that waits
// counts too, since it may wait for the very shard that asks.
func (k *Keeper) Outlives(self membership.Link) bool {
	return slices.ContainsFunc([]*pb.SiteMap{k.Map(), k.postponed.Load()}, func(m *pb.SiteMap) bool {
		return m.Server(m.ID(self.Name)).GetBoot() == self.Boot()
	})
}
