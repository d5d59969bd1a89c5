package controller

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// LacksRoom says which full disks leave a shard without a majority, or returns "".
// The control group never lacks room: it is tiny, and it brings in the servers that help.
func LacksRoom(m *pb.SiteMap, view *membership.View, shard uint32) string {
	if int(shard) >= len(m.GetGroups())-1 {
		return ""
	}
	group := membersOf(m, view, shard)
	var full []string
	for _, name := range m.Names(group.all()) {
		if view.Heard[name].GetDiskFull() {
			full = append(full, name)
		}
	}
	if len(full) == 0 || group.saveWith(func(id uint64) bool { return hasRoom(m, view, id) }) {
		return ""
	}
	slices.Sort(full)
	return "the disk is full on " + strings.Join(full, ", ")
}

// KeepsLeading reports whether a full leader should stay for the sake of reads. A successor could save
// nothing either, and would serve no read until a full disk had flushed its election, which that may refuse.
func KeepsLeading(m *pb.SiteMap, view *membership.View, shard uint32, leader string) bool {
	member := view.Heard[leader]
	stays := !member.GetStopping() && m.Server(m.ID(leader)).GetState() == tesselv1.ServerState_ACTIVE
	return stays && member.GetDiskFull() && LacksRoom(m, view, shard) != ""
}

// CanSave reports whether a shard has a leader, and enough servers that are heard and have room.
func CanSave(m *pb.SiteMap, view *membership.View, shard uint32) bool {
	return m != nil && view.Leaders[shard].Term != 0 && membersOf(m, view, shard).saveWith(func(id uint64) bool { return hasRoom(m, view, id) })
}

func hasRoom(m *pb.SiteMap, view *membership.View, id uint64) bool {
	member, heard := view.Heard[m.Server(id).GetName()]
	return heard && !member.DiskFull
}

func diskProblems(host *tesselv1.HostStatus, presence *pb.Presence) (problems []string) {
	if host.Trouble != "" {
		problems = append(problems, host.Name+": "+host.Trouble)
	}
	for _, shard := range slices.Sorted(maps.Keys(presence.GetFindings())) {
		problems = append(problems, fmt.Sprintf("%s: shard %d: %s", host.Name, shard, presence.Findings[shard]))
	}
	return problems
}
