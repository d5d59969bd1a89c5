package membership

import (
	"maps"
	"slices"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/subject"
)

// lastTargets outlasts a server's silence, since that is when others take up its doubts.
func lastTargets(old *View, heard map[string]Member) map[string]*pb.Presence {
	last := map[string]*pb.Presence{}
	maps.Copy(last, old.targets)
	for name, member := range heard {
		if len(member.GetTargets())+len(member.GetLeftTargets()) > 0 {
			last[name] = targetsAfter(last[name], member.Presence)
		}
	}
	return last
}

// targetsAfter sees for itself what a server has left, since that one's disk may be new, or may not have stored it yet.
func targetsAfter(last, now *pb.Presence) *pb.Presence {
	if last != nil && maps.Equal(last.Targets, now.Targets) {
		return last
	}
	present := slices.Collect(maps.Values(now.Targets))
	left := slices.AppendSeq(slices.Concat(last.GetLeftTargets(), now.LeftTargets), maps.Values(last.GetTargets()))
	slices.Sort(left)
	left = slices.DeleteFunc(slices.Compact(left), func(address uint64) bool { return slices.Contains(present, address) })
	return &pb.Presence{Guest: now.Guest, Targets: now.Targets, LeftTargets: left}
}

// KeepsTarget reports whether just one of the site's own hosts has an address that matches, and no server has left it.
// One that hosts share is no host's own way to a system, so a host with another may be the first of a change.
func (v *View) KeepsTarget(matches func(address uint64) bool) bool {
	keepers := 0
	for _, server := range v.targets {
		if slices.ContainsFunc(server.LeftTargets, matches) {
			return false
		}
		if !server.Guest && slices.ContainsFunc(slices.Collect(maps.Values(server.Targets)), matches) {
			keepers++
		}
	}
	return keepers == 1
}

// callsElsewhere reports whether a guest means another system by some target than the site's own hosts do.
// That system would truthfully close a key which it has never seen, and the work would be done again.
func (v *View) callsElsewhere(guest Member, kind string) bool {
	if !guest.Guest || kind != subject.LogKind {
		return false
	}
	for target, address := range guest.Targets {
		known, alike := false, false
		for _, member := range v.Heard {
			if own, has := member.GetTargets()[target]; has && !member.Guest {
				known, alike = true, alike || uint32(own) == uint32(address) // See kind.Hosted.Addresses.
			}
		}
		if known && !alike {
			return true
		}
	}
	return false
}
