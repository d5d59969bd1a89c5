package placement

import (
	"slices"
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// On a site with rooms each of a group's three replicas has a room of its own, so every quorum spans two.
// No move gives that up unless an operator has relaxed the rule. journal/rooms.md has the reasons.

// noteRooms takes rooms up once every server names one, and gives them up once none does. A site that
// went by the first few labels would move all its replicas to those servers. In between, a server that names none keeps its last.
func (p planner) noteRooms() {
	all := func(named bool) bool {
		return !slices.ContainsFunc(stayingServers(p.SiteMap), func(id uint64) bool {
			return !p.sighting(id).Heard || (p.sighting(id).Room != "") != named
		})
	}
	none := all(false)
	if !p.HasRooms() && !all(true) {
		return
	}
	renaming := map[string]bool{}
	for _, server := range p.Servers {
		renaming[server.Name] = p.mayBeRenaming(server)
	}
	for _, server := range p.Servers {
		if seen := p.survey.Servers[server.Name]; none {
			server.Room, server.Far = "", false
		} else if seen.Room != "" && !renaming[server.Name] {
			server.Room, server.Far = seen.Room, seen.Far
		}
		// A room is spelt as its first server has it.
		server.Room = p.Servers[slices.IndexFunc(p.Servers, func(s *pb.Server) bool { return strings.EqualFold(s.Room, server.Room) })].Room
	}
	p.RoomsRelaxed = p.RoomsRelaxed && !none
}

// mayBeRenaming reports whether a server's new room may be its old one, which others there still call by the old name.
// It is not if a server of another room names it too. A site with too few rooms has nothing to lose by believing it.
func (p planner) mayBeRenaming(server *pb.Server) (awaited bool) {
	named, rooms := p.survey.Servers[server.Name].Room, map[string]bool{}
	if server.Room == "" || named == "" || strings.EqualFold(named, server.Room) {
		return false
	}
	for _, id := range stayingServers(p.SiteMap) {
		room, names := p.Server(id).Room, p.sighting(id).Room
		if room != server.Room && (strings.EqualFold(room, named) || strings.EqualFold(names, named)) {
			return false
		}
		rooms[room], awaited = true, awaited || room == server.Room && (names == "" || strings.EqualFold(names, room))
	}
	delete(rooms, "")
	return awaited && len(rooms) >= Copies
}

// housed is false of a server that names no room on a site that has them. It may stand in any.
func housed(m *pb.SiteMap, id uint64) bool { return m.Server(id).GetRoom() != "" || !m.HasRooms() }

// Near reports whether a server's place lets it lead and witness.
func Near(m *pb.SiteMap, id uint64) bool { return !m.Server(id).GetFar() && housed(m, id) }

func sameRoom(m *pb.SiteMap, id, other uint64) bool {
	room := m.Server(id).GetRoom()
	return room != "" && room == m.Server(other).GetRoom()
}

func bothFar(m *pb.SiteMap, id, other uint64) bool {
	return m.Server(id).GetFar() && m.Server(other).GetFar()
}

// RoomClashes counts the pairs of servers that share a room.
func RoomClashes(m *pb.SiteMap, ids []uint64) int { return clashes(m, ids, sameRoom) }

// mayMove reports whether the rooms let a group's replica go from one server to another.
func mayMove(m *pb.SiteMap, group *pb.Placement, from, to uint64) bool {
	next := setOf(group.Want, from, to)
	return m.RoomsRelaxed || RoomClashes(m, next[:]) <= RoomClashes(m, group.Want)
}

// Confined reports whether the rooms keep a replica on a server, though the able ones would take it.
func Confined(m *pb.SiteMap, id uint64, able []uint64) bool {
	return m.HasRooms() && slices.ContainsFunc(m.Groups, func(group *pb.Placement) bool {
		return slices.Contains(group.Want, id) && !slices.ContainsFunc(able, func(to uint64) bool {
			return !slices.Contains(group.Want, to) && housed(m, to) && mayMove(m, group, id, to)
		})
	})
}

// roomHolds is how many of a group's five servers it can do without.
const roomHolds = 2

// Witnessed reports whether the site has the servers to give a group its witnesses. Saves would wait for
// a far one, and a third server in one room would stop the group with that room, so it rather has none.
func Witnessed(m *pb.SiteMap, wanted []uint64) bool {
	spread, seats, inRoom := m.HasRooms() && RoomClashes(m, wanted) == 0, 0, map[string]int{}
	for i, server := range m.Servers {
		if id := uint64(i + 1); server.State == tesselv1.ServerState_REMOVED || !Near(m, id) && !slices.Contains(wanted, id) {
			continue
		}
		if inRoom[server.Room]++; !spread || inRoom[server.Room] <= roomHolds {
			seats++
		}
	}
	return seats >= Copies+WitnessCount
}

// SetRoomRule carries out an operator's command. One that changes nothing is noted too, so that no earlier one can undo it.
func SetRoomRule(current *pb.SiteMap, req *tesselv1.SetRoomRuleRequest) (*pb.SiteMap, *tesselv1.Refusal) {
	switch {
	case !current.HasRooms():
		return nil, refusal.New(refusal.WrongState, "the site has no rooms; it takes them up once every server has the setting room")
	case req.Relaxed != current.RoomsRelaxed && req.MapVersion != 0 && req.MapVersion < current.RoomsDecided:
		return nil, refusal.New(refusal.WrongState, "the rule for rooms was set again after this command began; see the status, and repeat the command if it still holds")
	}
	return amend(current, func(m *pb.SiteMap) { m.RoomsRelaxed, m.RoomsDecided = req.Relaxed, m.Version }), nil
}
