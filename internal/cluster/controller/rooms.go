package controller

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/cluster/placement"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// setRoomRule returns nil if the outcome is unknown.
func (r *Replica) setRoomRule(ctx context.Context, current *pb.SiteMap, req *tesselv1.SetRoomRuleRequest) *pb.Result {
	next, refused := placement.SetRoomRule(current, req)
	if refused != nil {
		return &pb.Result{Verdict: pb.Verdict_REFUSED, Refusal: refused}
	}
	if !r.propose(ctx, next) {
		return nil
	}
	r.Log.Info("the rule for rooms was set", "relaxed", req.Relaxed)
	return &pb.Result{MapVersion: next.Version}
}

// roomStatuses goes by each group's members as they are now, and not by where the map wants them.
func roomStatuses(m *pb.SiteMap, view *membership.View, shards []*tesselv1.ShardStatus) []*tesselv1.RoomStatus {
	rooms := map[string]*tesselv1.RoomStatus{}
	for _, server := range m.GetServers() {
		if server.Room == "" || server.State == tesselv1.ServerState_REMOVED {
			continue
		}
		room := cmp.Or(rooms[server.Room], &tesselv1.RoomStatus{Name: server.Room})
		rooms[server.Room], room.Far, room.Servers = room, room.Far || server.Far, append(room.Servers, server.Name)
		if _, heard := view.Heard[server.Name]; heard {
			room.Heard++
		}
	}
	for _, room := range rooms {
		for shard := range uint32(view.Shards()) {
			if !savesWithout(m, view, shard, room.Name) {
				room.WouldStop = append(room.WouldStop, shard)
			}
			if mayBeOnlyIn(m, view, shard, room.Name) {
				room.WouldLose = append(room.WouldLose, shard)
			}
			if awaits(view, shards[shard], room) {
				room.AwaitedBy = append(room.AwaitedBy, shard)
			}
		}
		room.WouldStopControl = !savesWithout(m, view, uint32(view.Shards()), room.Name)
	}
	return slices.SortedFunc(maps.Values(rooms), func(a, b *tesselv1.RoomStatus) int { return cmp.Compare(a.Name, b.Name) })
}

func awaits(view *membership.View, shard *tesselv1.ShardStatus, room *tesselv1.RoomStatus) bool {
	return shard.Leader == "" && slices.ContainsFunc(shard.WaitingFor, func(name string) bool {
		_, heard := view.Heard[name]
		return !heard && slices.Contains(room.Servers, name)
	})
}

// upToDate takes a leader's word. Without one, a server that is heard may have lost its copy, or be waiting for any other.
func upToDate(m *pb.SiteMap, view *membership.View, group uint32, id uint64) bool {
	_, heard := view.Heard[m.Server(id).GetName()]
	report := view.Report(group)
	return heard && len(report.GetVoters()) > 0 && !slices.Contains(report.Behind, id)
}

func savesWithout(m *pb.SiteMap, view *membership.View, group uint32, room string) bool {
	return membersOf(m, view, group).saveWith(func(id uint64) bool {
		return m.Server(id).GetRoom() != room && hasRoom(m, view, id) && upToDate(m, view, group, id)
	})
}

// mayBeOnlyIn reports whether a room holds a quorum of a shard, a copy while none elsewhere is known
// to be up to date, or history that has yet to reach any replica elsewhere.
func mayBeOnlyIn(m *pb.SiteMap, view *membership.View, shard uint32, room string) bool {
	inside := func(id uint64) bool { return m.Server(id).GetRoom() == room }
	voters := membersOf(m, view, shard).voters
	outside := slices.DeleteFunc(slices.Clone(voters), inside)
	current := slices.DeleteFunc(slices.Clone(outside), func(id uint64) bool { return !upToDate(m, view, shard, id) })
	if 2*len(outside) < len(voters) || len(current) == 0 && len(outside) < len(voters) {
		return true
	}
	return slices.ContainsFunc(m.Groups[shard].HistoryHolders(), func(id uint64) bool {
		return inside(id) && mayHoldOnlyHistory(m, view, shard, id, current)
	})
}

// roomWarnings are no problems, since the restarts that mend them must not wait for them to go.
func roomWarnings(m *pb.SiteMap, view *membership.View, rooms []*tesselv1.RoomStatus) (warnings []string) {
	for _, room := range rooms {
		if len(room.AwaitedBy) > 0 {
			warnings = append(warnings, fmt.Sprintf("%s cannot save until the room %s returns or is abandoned, since replicas have restarted without it", placement.ShardList(room.AwaitedBy), room.Name))
		}
		if len(room.WouldLose) > 0 {
			warnings = append(warnings, fmt.Sprintf("without the room %s, %s could lose saved steps", room.Name, placement.ShardList(room.WouldLose)))
		}
		if len(room.WouldStop) > 0 && !slices.Equal(room.WouldStop, room.WouldLose) {
			warnings = append(warnings, fmt.Sprintf("without the room %s, %s would stop saving", room.Name, placement.ShardList(room.WouldStop)))
		} else if len(room.WouldStop) == 0 && room.WouldStopControl {
			warnings = append(warnings, fmt.Sprintf("without the room %s, the control group would stop", room.Name))
		}
	}
	servers := 0
	for _, room := range rooms {
		servers += len(room.Servers)
		if room.Far && slices.ContainsFunc(room.Servers, func(name string) bool { return !m.Server(m.ID(name)).Far }) {
			warnings = append(warnings, "only some servers of the room "+room.Name+" have far_room set")
		}
	}
	switch {
	case len(rooms) == 0:
	case len(rooms) < placement.Copies:
		warnings = append(warnings, fmt.Sprintf("a site needs %d rooms to survive the loss of any one, and this has %d", placement.Copies, len(rooms)))
	case !slices.ContainsFunc(rooms, func(room *tesselv1.RoomStatus) bool { return !room.Far }):
		warnings = append(warnings, "every room has far_room set, so leaders are not spread and no shard has witnesses")
	case servers >= placement.Copies+placement.WitnessCount && slices.ContainsFunc(m.Groups, func(p *pb.Placement) bool { return !placement.Witnessed(m, p.Want) }):
		warnings = append(warnings, "some shards have no witnesses, so a restart waits for every replica; witnesses need two near rooms of two servers each")
	}
	if m.GetRoomsRelaxed() {
		warnings = append(warnings, "replicas may share a room, until there are three rooms again, or tessel rooms enforce")
	}
	return append(warnings, labelWarnings(m, view)...)
}

// labelWarnings says why the map's rooms differ from the servers' settings.
func labelWarnings(m *pb.SiteMap, view *membership.View) (warnings []string) {
	var awaited []string
	labelled := false
	for _, server := range m.GetServers() {
		switch member, heard := view.Heard[server.Name]; {
		case server.State >= tesselv1.ServerState_LEAVING:
		case member.GetRoom() != "":
			if labelled = true; server.Room != "" && !strings.EqualFold(member.Room, server.Room) {
				warnings = append(warnings, fmt.Sprintf("%s names the room %s, and counts as in %s until no server there names that; if it has moved, remove it and add it anew", server.Name, member.Room, server.Room))
			}
		case !m.HasRooms():
			awaited = append(awaited, server.Name)
		case heard && server.Room == "":
			warnings = append(warnings, server.Name+" names no room, so it is given no replicas")
		case heard:
			warnings = append(warnings, fmt.Sprintf("%s names no room, and still counts as in %s", server.Name, server.Room))
		}
	}
	if labelled && !m.HasRooms() && awaited != nil {
		warnings = append(warnings, "the site does not go by rooms until it has heard one from "+strings.Join(awaited, ", "))
	}
	return warnings
}
