package placement

import (
	"maps"
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/version"
)

// HasSpares reports whether a site's groups can always have a fourth server flush a position.
// That takes four without any two servers, and four in any two rooms, since it goes on with only those.
func HasSpares(m *pb.SiteMap) bool {
	servers, inRoom := 0, map[string]int{}
	for _, server := range m.Servers {
		if server.State != tesselv1.ServerState_REMOVED {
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
