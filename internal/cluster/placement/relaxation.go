package placement

import (
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// UnusedRelaxation is how long the rule stays relaxed while no room is missing, so that an operator can go on to remove one.
const UnusedRelaxation = 10 * time.Minute

// Relaxation follows an operator's word that replicas may share a room, so that it does not last until some later loss.
// A planner that has only just started may end it up to UnusedRelaxation late.
type Relaxation struct {
	// decided is the map's RoomsDecided, which was first seen at since.
	decided uint64
	since   time.Duration
	needed  bool
}

// IsOver reports whether the rule is relaxed though the site has enough rooms. It must see every survey.
func (r *Relaxation) IsOver(m *pb.SiteMap, survey Survey, now time.Duration) bool {
	if !m.GetRoomsRelaxed() {
		return false
	}
	if m.RoomsDecided != r.decided {
		*r = Relaxation{decided: m.RoomsDecided, since: now}
	}
	able := map[string]bool{}
	for _, server := range m.Servers {
		seen := survey.Servers[server.Name]
		if server.Room != "" && server.State == tesselv1.ServerState_ACTIVE && seen.Heard && !seen.Outgrown {
			able[server.Room] = true
		}
	}
	short := len(able) < Copies
	r.needed = r.needed || short
	return !short && (r.needed || now-r.since >= UnusedRelaxation)
}
