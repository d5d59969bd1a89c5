package placement

import (
	"maps"
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/version"
)

// HasSpares reports whether a site's groups can always have a fourth server flush a position.
// That takes four without any two servers, and four in any two rooms, since it goes on with only those. A server that is leaving does not count.
func HasSpares(m *pb.SiteMap) bool {
	servers, inRoom := 0, map[string]int{}
	for _, server := range m.Servers {
		if server.State < tesselv1.ServerState_LEAVING {
			servers++
			inRoom[server.Room]++
		}
	}
	left := servers - WitnessCount
	if rooms := slices.Sorted(maps.Values(inRoom)); len(rooms) >= Copies {
		left = min(left, rooms[0]+rooms[1])
	}
	return m.Active() >= version.UsesSpares && left > Copies
}

// givesUpSpares reports whether a group has yet to record that the site has no spares. That takes four servers, so none may go meanwhile.
func (p planner) givesUpSpares() bool {
	return !HasSpares(p.SiteMap) && slices.ContainsFunc(p.survey.Leaders, (*pb.GroupReport).GetUsesSpares)
}
