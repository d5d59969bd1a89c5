package seeded

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/sim/reach"
)

// roomNames are groups too. The last is far on half the days.
var roomNames = []string{"quay", "gate", "inland"}

// writeRooms puts the first site's servers into the rooms in turn.
func (a *author) writeRooms() {
	a.times(Rooms, 1, func() {
		members := make([][]string, len(roomNames))
		for i, group := range slices.DeleteFunc(slices.Clone(a.servers), func(group string) bool { return strings.HasPrefix(group, "abroad") }) {
			members[i%len(members)] = append(members[i%len(members)], group)
		}
		for i, distance := range []string{"", "", pick(a.dice, "", ", far: 40ms")} {
			a.line("  %s: {servers: all, in: [%s], room: %[1]s%[3]s}", roomNames[i], strings.Join(members[i], ", "), distance)
		}
	})
}

// roomFaults strikes whole rooms.
func (a *author) roomFaults() {
	a.times(Rooms, 3, func() {
		a.line("  - {at: %v, for: %v, %s: %s}", a.upTo(a.duration), a.lasting(), pick(a.dice, "cut", "pause", "disk: synced, kill"), pick(a.dice, roomNames...))
	})
}

// watchRooms returns the first group that it sees with a quorum in one room or a far witness, or nil once ctx ends.
func watchRooms(ctx context.Context, at *reach.Site) error {
	for syncx.Sleep(ctx, lookEvery) {
		status, _ := at.Client.Admin().GetSite(ctx, &tesselv1.GetSiteRequest{Site: at.Name})
		for _, room := range status.GetRooms() {
			inside := func(names []string) int {
				return len(slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !slices.Contains(room.Servers, name) }))
			}
			for _, group := range append(status.Shards, status.Control) {
				if 2*inside(group.Voters) > len(group.Voters) || room.Far && inside(group.Witnesses) > 0 {
					return fmt.Errorf("the room of %v has a quorum or a far witness of %v", room.Servers, group)
				}
			}
		}
	}
	return nil
}

// survivesEachRoom is for a healthy site.
func survivesEachRoom(status *tesselv1.SiteStatus) error {
	for _, room := range status.Rooms {
		if len(room.WouldStop)+len(room.WouldLose) > 0 || room.WouldStopControl {
			return fmt.Errorf("it would not survive the room %s: %v", room.Name, status)
		}
	}
	return nil
}
