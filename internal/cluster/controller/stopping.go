package controller

import (
	"fmt"
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/cluster/placement"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// lacksHistoryOf reports whether a replica may lack segments of a group that another server has.
func lacksHistoryOf(m *pb.SiteMap, view *membership.View, group uint32, replica, server uint64) bool {
	history := func(id uint64) *pb.HistoryReport { return view.Heard[m.Server(id).GetName()].GetHistory() }
	own, other := history(replica).GetShards()[group], history(server).GetShards()[group]
	if archiveFails(view.Heard[m.Server(replica).GetName()].GetArchive()) && own.GetAbsentBits()&^own.GetMissingBits()&^other.GetAbsentBits() != 0 {
		return true
	}
	// Segments that are lost everywhere hold up no stop. Version 5 gives only their count.
	lacksOthers := own.GetMissing() > other.GetMissing() || other.GetMissingBits() != 0 && own.GetMissingBits()&^other.MissingBits != 0
	return own.GetMissing() > 0 && (lacksOthers || history(replica).Unavailable == 0)
}

func archiveFails(status *tesselv1.ArchiveStatus) bool {
	return status.GetFailure() != "" || status.GetUnconfirmed()
}

// mayHoldOnlyHistory reports whether a server may have segments of a group that no voter which stays has.
func mayHoldOnlyHistory(m *pb.SiteMap, view *membership.View, group uint32, server uint64, staying []uint64) bool {
	return m.Groups[group].HoldsHistory(server) && !slices.ContainsFunc(staying, func(id uint64) bool { return !lacksHistoryOf(m, view, group, id, server) })
}

// needs reports whether a group could not save without a server, or not read its history. Whatever calls a server safe to stop asks this.
func needs(m *pb.SiteMap, view *membership.View, id uint32, server uint64) bool {
	group, report := membersOf(m, view, id), view.Report(id)
	stays := func(other uint64) bool {
		return other != server && dependable(m, view, other) && !slices.Contains(report.GetBehind(), other)
	}
	staying := slices.DeleteFunc(slices.Clone(group.voters), func(other uint64) bool { return !stays(other) })
	// A group with no leader may be waiting for any server, as its witness.
	return report == nil || slices.Contains(slices.Concat(group.all(), group.spares), server) && !group.saveWith(stays) || mayHoldOnlyHistory(m, view, id, server, staying)
}

// KeepsVoter reports whether a group that can save without its drained servers could not once a voter was removed.
// Those may have been called safe to stop, so no move may come to need them. A voter that does not stay itself is of no help.
func KeepsVoter(m *pb.SiteMap, view *membership.View, voters, witnesses []uint64, voter uint64) bool {
	stays := func(id uint64) bool {
		_, heard := view.Heard[m.Server(id).GetName()]
		return heard && m.Server(id).GetState() == tesselv1.ServerState_ACTIVE
	}
	rest := slices.DeleteFunc(slices.Clone(voters), func(id uint64) bool { return id == voter })
	return stays(voter) && withSpares(m, voters, witnesses).saveWith(stays) && !withSpares(m, rest, witnesses).saveWith(stays)
}

// weakBeside reports whether a server's group has another replica or witness that is not well, up to date and whole.
func weakBeside(m *pb.SiteMap, view *membership.View, id uint32, server uint64) bool {
	group := membersOf(m, view, id)
	unfit := func(other uint64) bool {
		heard := view.Heard[m.Server(other).GetName()]
		return other != server && (!heard.GetRecovered() || heard.Stopping || heard.GetStatus().GetTrouble() != "" ||
			slices.Contains(view.Report(id).GetBehind(), other) || m.Groups[id].HoldsHistory(server) && lacksHistoryOf(m, view, id, other, server))
	}
	return slices.Contains(group.all(), server) && (len(view.Report(id).GetVoters()) < placement.Copies || slices.ContainsFunc(group.all(), unfit))
}

func groupsThat(m *pb.SiteMap, match func(id uint32) bool) (groups []uint32) {
	for id := range uint32(len(m.GetGroups())) {
		if match(id) {
			groups = append(groups, id)
		}
	}
	return groups
}

// NeededBy lists the groups for which an orchestrator must not stop a server now. It leaves more slack than a drain,
// since they must be sure to take the server back, perhaps on an empty disk.
func NeededBy(m *pb.SiteMap, view *membership.View, server string) []uint32 {
	return groupsThat(m, func(id uint32) bool { return needs(m, view, id, m.ID(server)) || weakBeside(m, view, id, m.ID(server)) })
}

// holdBackNeeded takes back a server's word that it is safe to stop, which is only of its own work, and says why.
func holdBackNeeded(m *pb.SiteMap, view *membership.View, hosts []*tesselv1.HostStatus) (warnings []string) {
	for _, host := range hosts {
		if !host.SafeToStop || host.State == 0 || host.State == tesselv1.ServerState_REMOVED {
			continue
		}
		if groups := groupsThat(m, func(id uint32) bool { return needs(m, view, id, m.ID(host.Name)) }); len(groups) > 0 {
			host.SafeToStop = false
			needy := "the control group"
			if shards := slices.DeleteFunc(groups, func(group uint32) bool { return int(group) == len(m.Groups)-1 }); len(shards) > 0 {
				needy = placement.ShardList(shards)
			}
			if host.State != tesselv1.ServerState_ACTIVE {
				warnings = append(warnings, fmt.Sprintf("%s is not safe to stop: too few other servers of %s are active and up to date", host.Name, needy))
			}
		}
	}
	return warnings
}
