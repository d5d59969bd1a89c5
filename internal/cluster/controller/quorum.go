package controller

import (
	"fmt"
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/cluster/placement"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// members are the servers that count when a group saves.
type members struct{ voters, witnesses []uint64 }

// membersOf goes by the group's leader, since the map names a new replica long before it votes.
// With no leader, any server that keeps a replica may be a voter.
func membersOf(m *pb.SiteMap, view *membership.View, group uint32) members {
	if report := view.Report(group); len(report.GetVoters()) > 0 {
		return members{report.Voters, report.Witnesses}
	}
	return members{voters: slices.Concat(m.Groups[group].Want, m.Groups[group].Leaving)}
}

func (g members) all() []uint64 { return slices.Concat(g.voters, g.witnesses) }

// saveWith reports whether the able servers are most of the voters and, with witnesses, three in all.
func (g members) saveWith(able func(id uint64) bool) bool {
	count := func(ids []uint64) (n int) {
		for _, id := range ids {
			if able(id) {
				n++
			}
		}
		return n
	}
	return 2*count(g.voters) > len(g.voters) && (len(g.witnesses) == 0 || count(g.all()) >= placement.Copies)
}

// unprotected reports whether a restart of a group that has a leader would wait for more servers than its site's size promises.
// One witness is enough, but a new server that has never been one holds nothing, and then its answer does not count.
func unprotected(m *pb.SiteMap, view *membership.View, group uint32) bool {
	var heard, well int
	want := m.Groups[group].Want
	witnessed := placement.Witnessed(m, want)
	for i, server := range m.Servers {
		counts := witnessed && (placement.Near(m, uint64(i+1)) || slices.Contains(want, uint64(i+1)))
		if member, ok := view.Heard[server.Name]; ok && counts && server.State != tesselv1.ServerState_REMOVED {
			if heard++; server.State == tesselv1.ServerState_ACTIVE && !member.Draining {
				well++
			}
		}
	}
	const whole = placement.Copies + placement.WitnessCount
	report := view.Report(group)
	voters, witnesses := len(report.GetVoters()), len(report.GetWitnesses())
	return report.GetMayRevert() || voters > 0 && (heard >= whole && witnesses == 0 || well >= whole && voters+witnesses < whole)
}

// dependable is false of a server that is drained, since it may have been called safe to stop, and of
// one that is stopping, or whose disk is stalled or about to be set aside. One that is only slow still saves.
func dependable(m *pb.SiteMap, view *membership.View, id uint64) bool {
	member := view.Heard[m.Server(id).GetName()]
	return m.Server(id).GetState() == tesselv1.ServerState_ACTIVE && hasRoom(m, view, id) && !member.Stopping && member.GetStatus().GetTrouble() == ""
}

// mayHoldOnlyHistory reports whether a server may have segments of a group that no voter which stays has.
func mayHoldOnlyHistory(m *pb.SiteMap, view *membership.View, group uint32, server uint64, staying []uint64) bool {
	history := func(id uint64) *pb.HistoryReport { return view.Heard[m.Server(id).GetName()].GetHistory() }
	missing := func(id uint64) uint32 { return history(id).GetShards()[group].GetMissing() }
	return m.Groups[group].HoldsHistory(server) && !slices.ContainsFunc(staying, func(id uint64) bool {
		// Segments that are lost everywhere hold up no drain.
		return missing(id) == 0 || missing(id) <= missing(server) && history(id).Unavailable > 0
	})
}

// needing lists the groups that could not save without a server, or not read their history.
func needing(m *pb.SiteMap, view *membership.View, server uint64) (groups []uint32) {
	for i := range m.GetGroups() {
		group, report := membersOf(m, view, uint32(i)), view.Report(uint32(i))
		stays := func(id uint64) bool {
			return id != server && dependable(m, view, id) && !slices.Contains(report.GetBehind(), id)
		}
		staying := slices.DeleteFunc(slices.Clone(group.voters), func(id uint64) bool { return !stays(id) })
		// A group with no leader may be waiting for any server, as its witness.
		if report == nil || slices.Contains(group.all(), server) && !group.saveWith(stays) || mayHoldOnlyHistory(m, view, uint32(i), server, staying) {
			groups = append(groups, uint32(i))
		}
	}
	return groups
}

// holdBackNeeded takes back a server's word that it is safe to stop, which is only of its own work, and says why.
func holdBackNeeded(m *pb.SiteMap, view *membership.View, hosts []*tesselv1.HostStatus) (warnings []string) {
	for _, host := range hosts {
		if !host.SafeToStop || host.State == 0 || host.State == tesselv1.ServerState_REMOVED {
			continue
		}
		if groups := needing(m, view, m.ID(host.Name)); len(groups) > 0 {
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
