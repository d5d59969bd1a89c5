package recovery

import (
	"slices"
	"strings"

	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// checkRooms refuses to give up servers in two rooms of which nothing is heard. A room
// that is cut off sees just that, while the other two have a quorum and go on saving.
func checkRooms(m *pb.SiteMap, view *membership.View, without []uint64) error {
	var silent []string
	for _, id := range without {
		room := m.Server(id).Room
		heard := func(server *pb.Server) bool { return server.Room == room && view.Heard[server.Name].Presence != nil }
		if room != "" && !slices.Contains(silent, room) && !slices.ContainsFunc(m.Servers, heard) {
			silent = append(silent, room)
		}
	}
	if len(silent) < 2 {
		return nil
	}
	return refusal.New(refusal.WrongState, "the rooms %s may only be cut off, and still saving; to go on here too would repeat actions. "+
		"Make sure that their servers are stopped, and then add --rooms-down", strings.Join(silent, " and "))
}
