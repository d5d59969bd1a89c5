package render

import (
	"fmt"
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/placement"
)

// Rooms shows what the loss of each of a site's rooms would do.
func Rooms(status *tesselv1.SiteStatus) string {
	var s sheet
	s.add("site", Text(status.Site))
	switch {
	case len(status.Rooms) == 0:
		s.add("rooms", "none; a site takes them up once every server has the setting room, and any upgrade is finished")
	case status.RoomsRelaxed:
		s.add("rule", "relaxed: replicas share a room if no other can take them")
	default:
		s.add("rule", "enforced: no replica goes to a room that has one of its shard")
	}
	s.add("rooms", list(status.Rooms, 0, room)...)
	return s.text()
}

func room(r *tesselv1.RoomStatus) string {
	name := Text(r.Name)
	if r.Far {
		name += " (far)"
	}
	var harms []string
	if len(r.WouldLose) > 0 {
		harms = append(harms, placement.ShardList(r.WouldLose)+" could lose saved steps")
	}
	if len(r.WouldStop) > 0 {
		harms = append(harms, placement.ShardList(r.WouldStop)+" would stop saving")
	} else if r.WouldStopControl {
		harms = append(harms, "the control group would stop")
	}
	if harms == nil {
		harms = []string{"every shard goes on and loses nothing"}
	}
	waiting := ""
	if len(r.AwaitedBy) > 0 {
		waiting = placement.ShardList(r.AwaitedBy) + " cannot save until it returns or is abandoned; "
	}
	return fmt.Sprintf("%s: %d of %d servers heard; %swithout it, %s", name, r.Heard, len(r.Servers), waiting, strings.Join(harms, ", and "))
}
