package controller

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/cluster/placement"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// Status describes a site from one server's map, view and tractors, and the hosts that
// missed its roll call. It needs no leader, so it answers when nothing else can.
func Status(m *pb.SiteMap, view *membership.View, missing []string, tractors []*tesselv1.TractorStatus) *tesselv1.SiteStatus {
	status := &tesselv1.SiteStatus{Site: view.Routes.Site, Tractors: tractors, MapVersion: m.GetVersion()}
	if m == nil {
		status.Problems = []string{"this server waits for one that knows the site, or for all of the site's founders"}
	}
	status.Hosts = hostStatuses(m, view)
	for _, host := range status.Hosts {
		switch {
		case host.State == tesselv1.ServerState_REMOVED:
		case !host.Heard:
			status.Problems = append(status.Problems, host.Name+" is silent")
		case slices.Contains(missing, host.Name):
			status.Problems = append(status.Problems, host.Name+" did not answer")
		case host.Class == tesselv1.HostClass_SERVER && view.Heard[host.Name].Stopping:
			status.Problems = append(status.Problems, host.Name+" is stopping")
		case host.Class == tesselv1.HostClass_SERVER && !view.Heard[host.Name].Recovered:
			status.Problems = append(status.Problems, host.Name+" is catching up")
		}
		status.Stalled = status.Stalled.Plus(host.Stalled)
		status.Problems = append(status.Problems, diskProblems(host, view.Heard[host.Name].Presence)...)
		status.Problems = append(status.Problems, describeRepair(m, host, view.Heard[host.Name].GetHistory())...)
		status.Problems = append(status.Problems, clockProblems(host.Name, view.Heard[host.Name].Presence)...)
	}
	for _, tractor := range tractors {
		if hung := uint64(tractor.HungHandlers); hung > 0 {
			status.Stalled = status.Stalled.Plus(&tesselv1.Stalled{HungHandlers: hung, HungHandlerExample: tractor.Subject + ", on " + tractor.Name})
		}
	}
	status.Problems = append(status.Problems, stalledRemovals(m)...)
	for _, stranger := range view.Strangers {
		whence := "another cluster"
		if stranger.SiteId == m.GetSiteId() {
			whence = "another history of this site"
		}
		status.Problems = append(status.Problems, stranger.Link.Name+" has data from "+whence+", and is ignored")
	}
	troubled := map[string][]uint32{}
	for i := range m.GetGroups() {
		group := groupStatus(m, view, uint32(i))
		trouble := groupTrouble(group)
		if trouble == "" && unprotected(m, view, uint32(i)) {
			trouble = "its witnesses or its latest members are not saved yet, so a restart may wait for every server"
		}
		if full := LacksRoom(m, view, uint32(i)); full != "" {
			if trouble = "nothing can be saved, since " + full; group.Leader == "" {
				trouble += "; " + groupTrouble(group)
			}
		} else if away := lacksServers(m, view, uint32(i)); away != "" {
			trouble = strings.TrimSuffix(away+"; "+groupTrouble(group), "; ")
		}
		if i == len(m.Groups)-1 {
			if status.Control = group; trouble != "" {
				status.Problems = append(status.Problems, "the control group: "+trouble)
			}
		} else if status.Shards = append(status.Shards, group); trouble != "" {
			troubled[trouble] = append(troubled[trouble], group.Shard)
		}
	}
	for _, trouble := range slices.Sorted(maps.Keys(troubled)) {
		status.Problems = append(status.Problems, placement.ShardList(troubled[trouble])+": "+trouble)
	}
	status.Warnings = slices.Concat(slownessWarnings(status.Hosts), stalledWarnings(status.Stalled), holdBackNeeded(m, view, status.Hosts), tooFewShards(status))
	if m != nil {
		status.Rooms, status.RoomsRelaxed = roomStatuses(m, view, status.Shards), m.RoomsRelaxed
		status.Warnings = append(status.Warnings, roomWarnings(m, view, status.Rooms)...)
		status.Upgrade = upgradeStatus(m, view, missing)
		status.Warnings = append(status.Warnings, upgradeWarnings(status.Upgrade, view)...)
	}
	return status
}

// slownessWarnings are no problems, since a slow server's copies still count.
func slownessWarnings(hosts []*tesselv1.HostStatus) (warnings []string) {
	for _, host := range hosts {
		if host.Slowness != "" {
			warnings = append(warnings, host.Name+" is slow, so it has given up its work: "+host.Slowness)
		}
	}
	return warnings
}

func tooFewShards(status *tesselv1.SiteStatus) []string {
	active := 0
	for _, host := range status.Hosts {
		if host.State == tesselv1.ServerState_ACTIVE {
			active++
		}
	}
	if most := placement.MostServers(len(status.Shards)); active > most {
		return []string{fmt.Sprintf("the site has too few shards (%d) for its %d servers, since they spread evenly over %d at most", len(status.Shards), active, most)}
	}
	return nil
}

func clockProblems(host string, presence *pb.Presence) []string {
	skew := time.Duration(presence.GetClockSkewMs()) * time.Millisecond
	switch {
	case skew > 0:
		return []string{fmt.Sprintf("%s: its clock is %v ahead of the site's", host, skew)}
	case skew < 0:
		return []string{fmt.Sprintf("%s: its clock is %v behind the site's", host, -skew)}
	}
	return nil
}

// stalledRemovals finds those that were allowed before other servers were drained.
func stalledRemovals(m *pb.SiteMap) (problems []string) {
	ids := map[tesselv1.ServerState][]uint64{}
	for i, server := range m.GetServers() {
		ids[server.State] = append(ids[server.State], uint64(i+1))
	}
	for _, id := range ids[tesselv1.ServerState_LEAVING] {
		if server, active := m.Server(id), ids[tesselv1.ServerState_ACTIVE]; len(active) < placement.Copies {
			problems = append(problems, fmt.Sprintf("%s cannot leave until %d servers are active", server.Name, placement.Copies))
		} else if placement.Confined(m, id, active) {
			problems = append(problems, fmt.Sprintf("%s cannot leave until the room %s has another active server (see rooms relax)", server.Name, server.Room))
		}
	}
	return problems
}

func hostStatuses(m *pb.SiteMap, view *membership.View) []*tesselv1.HostStatus {
	hosts := map[string]*tesselv1.HostStatus{}
	for name, member := range view.Heard {
		if member.Guest && len(member.Kinds) == 0 {
			continue
		}
		host := cmp.Or(member.Status.CloneVT(), new(tesselv1.HostStatus))
		host.Name, host.Class, host.Heard, host.ApiAddress = name, member.Class, true, member.ApiAddress
		host.SetAside, host.StartedAt = member.SetAside, timestamppb.New(time.UnixMilli(member.StartedUnixMs))
		hosts[name] = host
	}
	for i, server := range m.GetServers() {
		host := cmp.Or(hosts[server.Name], &tesselv1.HostStatus{Name: server.Name, Class: tesselv1.HostClass_SERVER})
		host.State, host.Room, host.Rack, host.PeerAddress = server.State, server.Room, server.Rack, server.Address
		if since, known := view.SilentSince[server.Name]; known {
			host.SilentSince = timestamppb.New(since)
		}
		// With no reason to drain, its report is from before an undrain, and work is on its way back.
		if server.State == tesselv1.ServerState_ACTIVE && host.Heard && !view.Heard[server.Name].Stopping && host.Trouble == "" && host.Slowness == "" {
			host.Drained, host.SafeToStop = false, false
		}
		// A silent server's runs are fenced, once every shard has a leader to do it.
		if !host.Heard && server.State != tesselv1.ServerState_ACTIVE {
			host.Drained = !slices.Contains(view.Routes.Leaders, -1)
		}
		for shard, group := range m.Groups[:len(m.Groups)-1] {
			if group.Keeps(uint64(i + 1)) {
				host.Replicas++
			}
			if view.Leaders[shard].Link.Name == server.Name {
				host.Leads++
			}
		}
		hosts[server.Name] = host
	}
	return slices.SortedFunc(maps.Values(hosts), func(a, b *tesselv1.HostStatus) int { return cmp.Compare(a.Name, b.Name) })
}

// MayBeHandingOver reports whether a group lacks a leader, a copy or a witness though all its
// servers are well. That is how it looks while one leader hands it to another, or a replica has just moved.
func MayBeHandingOver(m *pb.SiteMap, view *membership.View) bool {
	unwell := func(name string) bool {
		return !view.Heard[name].GetRecovered() || view.Heard[name].GetStatus().GetTrouble() != ""
	}
	for i, group := range m.GetGroups() {
		lacking := view.Report(uint32(i)).GetCopies() < placement.Copies || unprotected(m, view, uint32(i))
		if lacking && !slices.ContainsFunc(m.Names(group.Want), unwell) {
			return true
		}
	}
	return false
}

func groupStatus(m *pb.SiteMap, view *membership.View, group uint32) *tesselv1.ShardStatus {
	var waitingFor, lost []uint64
	lostAfterForcing, awaitsAbandon := false, false
	for _, member := range view.Heard {
		report := member.Groups[group]
		waitingFor = append(waitingFor, report.GetWaitingFor()...)
		lost = append(lost, report.GetLostCopies()...)
		awaitsAbandon = awaitsAbandon || report.GetAwaitsAbandon()
		lostAfterForcing = lostAfterForcing || len(report.GetLostCopies()) > 0 && report.GetForcings() > 0
	}
	status := &tesselv1.ShardStatus{
		Shard: group, Leader: view.Leaders[group].Link.Name, Replicas: m.Names(m.Groups[group].Want),
		Copies: view.Report(group).GetCopies(), Moving: m.Groups[group].Moving(),
		Voters: m.Names(view.Report(group).GetVoters()), Witnesses: m.Names(view.Report(group).GetWitnesses()),
	}
	// One lost copy stops only a group that was forced to go on with no other. Replicas that have yet to hear from its leader stop none.
	if names := distinctNames(m, lost); status.Leader == "" && (len(names) > 1 || lostAfterForcing) {
		status.LostCopies = names
		for _, id := range m.Groups[group].Want {
			if _, heard := view.Heard[m.Server(id).GetName()]; !heard {
				waitingFor = append(waitingFor, id)
			}
		}
	}
	status.WaitingFor, status.AwaitsAbandon = distinctNames(m, waitingFor), awaitsAbandon && status.Leader == ""
	return status
}

func distinctNames(m *pb.SiteMap, ids []uint64) []string {
	slices.Sort(ids)
	return m.Names(slices.Compact(ids))
}

func groupTrouble(group *tesselv1.ShardStatus) string {
	var troubles []string
	if group.Leader == "" {
		troubles = append(troubles, "no leader among "+strings.Join(group.Replicas, ", "))
	} else if group.Copies < placement.Copies {
		troubles = append(troubles, fmt.Sprintf("%d of %d copies are up to date", group.Copies, placement.Copies))
	}
	switch {
	case len(group.LostCopies) == 1:
		troubles = append(troubles, group.LostCopies[0]+" has lost its copy, so saved steps may be missing (see server abandon)")
	case len(group.LostCopies) > 1:
		troubles = append(troubles, strings.Join(group.LostCopies, ", ")+" have lost their copies, so saved steps may be missing (see server abandon)")
	}
	if group.AwaitsAbandon {
		troubles = append(troubles, "the survivors of an abandonment have restarted, and their disks may be old (start any server with a later copy, or run server abandon again)")
	}
	if len(group.WaitingFor) > 0 {
		troubles = append(troubles, "a restarted replica waits for "+strings.Join(group.WaitingFor, ", "))
	}
	return strings.Join(troubles, "; ")
}
