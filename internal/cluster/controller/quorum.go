package controller

import (
	"slices"
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/cluster/placement"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// members are the servers that count when a group saves.
type members struct {
	voters, witnesses []uint64
	// spares are the rest of a site that has spares. A group with witnesses then needs four servers in all.
	spares []uint64
}

// membersOf goes by the group's leader, since the map names a new replica long before it votes.
// With no leader, any server that keeps a replica may be a voter.
func membersOf(m *pb.SiteMap, view *membership.View, group uint32) members {
	if report := view.Report(group); len(report.GetVoters()) > 0 {
		return withSpares(m, report.Voters, report.Witnesses)
	}
	return members{voters: slices.Concat(m.Groups[group].Want, m.Groups[group].Leaving)}
}

func withSpares(m *pb.SiteMap, voters, witnesses []uint64) members {
	g := members{voters: voters, witnesses: witnesses}
	if len(witnesses) > 0 && placement.HasSpares(m) {
		for i, server := range m.Servers {
			if id := uint64(i + 1); server.State != tesselv1.ServerState_REMOVED && !slices.Contains(g.all(), id) {
				g.spares = append(g.spares, id)
			}
		}
	}
	return g
}

func (g members) all() []uint64 { return slices.Concat(g.voters, g.witnesses) }

// saveWith reports whether the able servers are most of the voters and, with witnesses, three in all, or four with a spare.
func (g members) saveWith(able func(id uint64) bool) bool {
	count := func(ids []uint64) (n int) {
		for _, id := range ids {
			if able(id) {
				n++
			}
		}
		return n
	}
	own := count(g.all())
	enough := own > placement.Copies || own == placement.Copies && (len(g.spares) == 0 || slices.ContainsFunc(g.spares, able))
	return 2*count(g.voters) > len(g.voters) && (len(g.witnesses) == 0 || enough)
}

// lacksServers says whose absence keeps a group that has a leader from saving, or returns "".
func lacksServers(m *pb.SiteMap, view *membership.View, group uint32) string {
	servers := membersOf(m, view, group)
	away := slices.DeleteFunc(distinctNames(m, servers.all()), func(name string) bool { return view.Heard[name].Presence != nil })
	serves := func(id uint64) bool {
		member, heard := view.Heard[m.Server(id).GetName()]
		return heard && (!slices.Contains(servers.witnesses, id) || len(slices.DeleteFunc(slices.Clone(away), member.Met)) < 2)
	}
	if view.Report(group) == nil || servers.saveWith(serves) {
		return ""
	}
	if !slices.ContainsFunc(servers.spares, serves) {
		away = append(away, m.Names(servers.spares)...)
	}
	return "nothing can be saved while " + strings.Join(away, ", ") + " are away"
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
	lacksSpares := witnesses > 0 && placement.HasSpares(m) && !report.GetUsesSpares()
	return report.GetMayRevert() || lacksSpares || voters > 0 && (heard >= whole && witnesses == 0 || well >= whole && voters+witnesses < whole)
}

// dependable is false of a server that is drained, since it may have been called safe to stop, and of
// one that is stopping, or whose disk is stalled or about to be set aside. One that is only slow still saves.
func dependable(m *pb.SiteMap, view *membership.View, id uint64) bool {
	member := view.Heard[m.Server(id).GetName()]
	return m.Server(id).GetState() == tesselv1.ServerState_ACTIVE && hasRoom(m, view, id) && !member.Stopping && member.GetStatus().GetTrouble() == ""
}
