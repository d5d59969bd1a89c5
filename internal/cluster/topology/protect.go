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

// HidesFork reports whether no map has been planned since this server started, and asks for one. Only such a map
// shows that old disks went on. One that waits counts too, since it may wait for the very shard that asks.
func (k *Keeper) HidesFork() bool {
	return !k.outlives(k.postponed.Load()) && !k.ask(k.Map())
}

// MayErase reports whether a map is sure to know of all that the disk has of a group, and else asks for one that is.
// The map that a server starts with may be earlier than one that it had obeyed, if the file was damaged or not written.
func (k *Keeper) MayErase(m *pb.SiteMap, group uint32) bool {
	// A replica that outstayed its place may have been forced to go on since.
	if own, err := (*k.forcings.Load())(group); err != nil || own > m.Groups[group].Forcings {
		return false
	}
	// While the group has no leader, what is left here may be its last copy.
	return (k.beganEmpty || k.ask(m)) && k.cfg.Roster.View().Leaders[group].Term != 0
}

// ask reports whether a map was planned since this server started. If not, the planner is asked for another.
func (k *Keeper) ask(m *pb.SiteMap) bool {
	if k.outlives(m) {
		return true
	}
	if !k.self().AwaitsMap {
		k.cfg.Roster.Announce(func(p *pb.Presence) { p.AwaitsMap = true })
	}
	return false
}

func (k *Keeper) outlives(m *pb.SiteMap) bool {
	return m.Server(m.ID(k.cfg.Roster.Name())).GetBoot() == k.self().Link.Boot()
}

func (k *Keeper) self() membership.Member { return k.cfg.Roster.View().Heard[k.cfg.Roster.Name()] }
