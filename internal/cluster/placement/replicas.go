package placement

import (
	"cmp"
	"slices"

	"github.com/tessel-freight/tessel/internal/core/pb"
)

// move replaces one replica of one group, with what that gains. Lower is better for each figure.
type move struct {
	group    *pb.Placement
	from, to uint64
	// These are the changes in the pairs of the group's replicas that share a room, are both far, and share a rack.
	rooms, far, racks int
	// spread is negative if the move evens out the servers.
	spread int
	// novelty is lower for a set of three that more groups have already.
	novelty int
}

func (m move) compare(other move) int {
	return cmp.Or(cmp.Compare(m.rooms, other.rooms), cmp.Compare(m.far, other.far), cmp.Compare(m.racks, other.racks),
		cmp.Compare(m.spread, other.spread), cmp.Compare(m.novelty, other.novelty))
}

// repair moves one replica off a lost server. It may redirect a move under way,
// since the lost server may be the very one that was joining.
func (p planner) repair() bool {
	affords := p.affords()
	return p.take(func(m move) bool { return p.lost(m.from) && affords(m.group) })
}

// balanceReplicas makes one move that spreads a group over more rooms or racks, or
// evens out the servers. It leaves alone a group with a replica away.
func (p planner) balanceReplicas() bool {
	settled := map[*pb.Placement]bool{}
	for i, group := range p.Groups {
		settled[group] = p.settled(i)
	}
	return p.take(func(m move) bool {
		whole := settled[m.group] && !slices.ContainsFunc(m.group.Want, func(id uint64) bool { return !p.sighting(id).Heard })
		return whole && cmp.Or(m.rooms, m.far, m.racks, m.spread) < 0
	})
}

// take makes the best of the moves that are allowed, if there is one.
func (p planner) take(allowed func(move) bool) bool {
	spread, sets := p.spreader(), map[[Copies]uint64]int{}
	for _, group := range p.Groups {
		sets[setOf(group.Want, 0, 0)]++
	}
	var welcoming []uint64
	for i := range p.Servers {
		if id := uint64(i + 1); p.welcomes(id) {
			welcoming = append(welcoming, id)
		}
	}
	var best move
	hasRooms := p.HasRooms()
	for i, group := range p.Groups {
		if p.survey.Leaders[i] == nil {
			continue
		}
		for _, from := range group.Want {
			for _, to := range welcoming {
				if slices.Contains(group.Want, to) {
					continue
				}
				set := setOf(group.Want, from, to)
				added := func(alike likeness) int {
					return clashes(p.SiteMap, set[:], alike) - clashes(p.SiteMap, group.Want, alike)
				}
				m := move{
					group: group, from: from, to: to,
					racks:  added(sameRack),
					spread: spread(i, from, to), novelty: -sets[set],
				}
				if hasRooms {
					m.rooms, m.far = added(sameRoom), added(bothFar)
				}
				if (!hasRooms || mayMove(p.SiteMap, group, from, to)) && allowed(m) && (best.group == nil || m.compare(best) < 0) {
					best = m
				}
			}
		}
	}
	if group := best.group; group != nil {
		p.replace(group, best.from, best.to)
	}
	return best.group != nil
}

// setOf returns ids in order, with one replaced.
func setOf(ids []uint64, from, to uint64) [Copies]uint64 {
	set := [Copies]uint64(ids)
	if i := slices.Index(set[:], from); i >= 0 {
		set[i] = to
	}
	slices.Sort(set[:])
	return set
}

// likeness says whether two servers may fail together.
type likeness func(m *pb.SiteMap, id, other uint64) bool

// clashes counts the pairs of servers that are alike.
func clashes(m *pb.SiteMap, ids []uint64, alike likeness) (pairs int) {
	for i, id := range ids {
		pairs += int(mates(m, id, ids[:i], alike))
	}
	return pairs
}

// mates counts the others that are like a server.
func mates(m *pb.SiteMap, id uint64, others []uint64, alike likeness) (count uint64) {
	for _, other := range others {
		count += one(alike(m, id, other))
	}
	return count
}

// sameRack is false for an unlabelled server. Each room has its own racks.
func sameRack(m *pb.SiteMap, id, other uint64) bool {
	a, b := m.Server(id), m.Server(other)
	return a.GetRack() != "" && a.Rack == b.GetRack() && a.Room == b.Room
}
