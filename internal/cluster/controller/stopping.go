package controller

import (
	"slices"

	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/cluster/placement"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// NeededBy lists the groups that could not be sure to save, or to take a server back after a restart, if it stopped now.
// That is each of its groups which has no leader, or another replica or witness that is not well and up to date.
func NeededBy(m *pb.SiteMap, view *membership.View, server string) (groups []uint32) {
	self := m.ID(server)
	for i, place := range m.GetGroups() {
		report := view.Report(uint32(i))
		members := slices.Concat(report.GetVoters(), report.GetWitnesses())
		if len(members) == 0 {
			members = place.Want
		}
		unfit := func(id uint64) bool {
			other := view.Heard[m.Server(id).GetName()]
			return id != self && (!other.GetRecovered() || other.Stopping || other.GetStatus().GetTrouble() != "" || slices.Contains(report.GetBehind(), id))
		}
		if slices.Contains(members, self) && (len(report.GetVoters()) < placement.Copies || slices.ContainsFunc(members, unfit)) {
			groups = append(groups, uint32(i))
		}
	}
	return groups
}
