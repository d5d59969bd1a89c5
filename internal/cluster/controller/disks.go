package controller

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/cluster/placement"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// LacksRoom says which full disks leave a shard without a majority, or returns "".
// The control group never lacks room: it is tiny, and it brings in the servers that help.
func LacksRoom(m *pb.SiteMap, view *membership.View, shard uint32) string {
	if int(shard) >= len(m.GetGroups())-1 {
		return ""
	}
	var full []string
	able := 0
	for _, id := range m.Groups[shard].Want {
		name := m.Server(id).GetName()
		if member, heard := view.Heard[name]; member.GetDiskFull() {
			full = append(full, name)
		} else if heard {
			able++
		}
	}
	if len(full) == 0 || able > placement.Copies/2 {
		return ""
	}
	slices.Sort(full)
	return "the disk is full on " + strings.Join(full, ", ")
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
