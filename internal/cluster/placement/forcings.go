package placement

import (
	"slices"

	"github.com/tessel-freight/tessel/internal/core/pb"
)

// A forced recovery has a group go on from wherever a copy is left, which the map may not know.
// So a map says how many it has taken into account, and no server lets one that missed some erase a replica.

// versionLeap is more maps than abandoned servers can have planned unknown to the rest.
const versionLeap = 1_000_000_000

// followForcings brings the map into line with the groups that went on without it.
func (p planner) followForcings() {
	control := len(p.Groups) - 1
	p.Version = max(p.Version, p.survey.Leaders[control].GetForcings()*versionLeap)
	for i, group := range p.Groups {
		report := p.survey.Leaders[i]
		if report.GetForcings() > group.Forcings {
			p.noteAbandoned(group)
		}
		group.Forcings = max(group.Forcings, report.GetForcings())
		for _, id := range report.GetVoters() {
			if group.Keeps(id) || p.Server(id) == nil {
				continue
			}
			group.Leaving, group.Since = append(group.Leaving, id), p.Version
			if i != control && !slices.ContainsFunc(group.Formers, func(f *pb.Former) bool { return f.Server == id }) {
				group.Formers = append(group.Formers, &pb.Former{Server: id})
			}
		}
	}
	for i, server := range p.Servers {
		server.Abandoned = server.Abandoned && !p.sighting(uint64(i+1)).Heard
	}
}

func (p planner) noteAbandoned(forced *pb.Placement) {
	for _, id := range slices.Concat(forced.Want, forced.Leaving) {
		p.Server(id).Abandoned = !p.sighting(id).Heard
	}
}
