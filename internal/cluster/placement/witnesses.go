package placement

import (
	"cmp"
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// WitnessCount is how many witnesses a group has, so that it can spare one along with a replica.
const WitnessCount = 2

// Witnesses returns, in order, the witnesses that a group should have. The
// group's leader asks, and the group's own log records the answer, so they are
// not in the map. A site of fewer than five servers has none, nor has one whose rooms cannot seat them.
//
// A witness that is not well stays until another can take its place. Servers
// lose power one by one, and the last must not be left without witnesses.
// So servers that are leaving serve too, if there is no other, and even a dead
// one is taken on before the last witness is removed or becomes a wanted voter.
// It must not silence a witness, which notes nothing while it has yet to meet two of a group's servers.
// One that is not heard may come back, so it counts as having met nobody.
// For the same reason, a witness that a new server has never met is replaced first, and alone.
//
// One that is well moves to a rack with fewer of the group's servers, since the
// loss of a rack that holds a replica and both witnesses stops the group. Once no
// replica is moving, it also moves to where the site's witnesses are spread evenly.
//
// Rooms come before racks. A room gets a third of the group's servers only in place of one that is silent,
// since the group would not survive that room with the silent one either. No far server is a witness.
func Witnesses(m *pb.SiteMap, voters, wanted, current []uint64, well func(id uint64) bool, met func(witness, id uint64) bool) []uint64 {
	chosen := bestWitnesses(m, voters, wanted, current, well, met)
	for {
		i := slices.IndexFunc(chosen, func(id uint64) bool {
			return well(id) && !slices.Contains(current, id) && cannotNote(id, slices.Concat(voters, chosen), well, met)
		})
		if i < 0 {
			return chosen
		}
		// It waits until one of those that it has not met has left the group. Whoever it was to replace stays, and may come back.
		chosen = slices.Delete(chosen, i, i+1)
		if j := slices.IndexFunc(current, func(id uint64) bool {
			return !slices.Contains(chosen, id) && m.Server(id).GetState() != tesselv1.ServerState_REMOVED
		}); j >= 0 {
			chosen = append(chosen, current[j])
			slices.Sort(chosen)
		}
	}
}

// cannotNote reports whether a server has yet to meet two of a group's, which are away.
func cannotNote(witness uint64, group []uint64, well func(id uint64) bool, met func(witness, id uint64) bool) bool {
	return len(slices.DeleteFunc(group, func(id uint64) bool { return well(id) || met(witness, id) })) > 1
}

func bestWitnesses(m *pb.SiteMap, voters, wanted, current []uint64, well func(id uint64) bool, met func(witness, id uint64) bool) []uint64 {
	staying := slices.DeleteFunc(stayingServers(m), func(id uint64) bool { return !Near(m, id) })
	// A server that is leaving may be dead, and until it is removed a restart without witnesses waits for it.
	var servers []uint64
	for i, server := range m.Servers {
		if server.State != tesselv1.ServerState_REMOVED && Near(m, uint64(i+1)) {
			servers = append(servers, uint64(i+1))
		}
	}
	if !Witnessed(m, wanted) || len(voters) < Copies {
		return nil
	}
	var even []uint64
	if len(voters) == Copies && !slices.ContainsFunc(m.Groups, (*pb.Placement).Moving) {
		even = spreadWitnesses(m, staying)[setOf(voters, 0, 0)]
	}
	stranger := func(id uint64) bool {
		return !well(id) && slices.ContainsFunc(staying, func(other uint64) bool { return well(other) && !met(other, id) })
	}
	unfit := func(id, roomMates uint64) uint64 {
		serves := well(id) || m.HasRooms() && slices.ContainsFunc(voters, func(voter uint64) bool { return met(id, voter) })
		return 2*one(!serves || roomMates >= roomHolds) + one(!well(id))
	}
	if slices.ContainsFunc(current, stranger) {
		unfit = func(id, _ uint64) uint64 { return 2*one(stranger(id)) + one(!slices.Contains(current, id)) }
	}
	choose := func(from []uint64) []uint64 {
		candidates := slices.DeleteFunc(slices.Clone(from), func(id uint64) bool { return !well(id) && !slices.Contains(current, id) })
		return chooseWitnesses(m, voters, candidates, func(id, roomMates, rackMates uint64) preference {
			return preference{unfit(id, roomMates), roomMates, rackMates, one(!slices.Contains(even, id)), one(!slices.Contains(current, id))}
		})
	}
	chosen := choose(staying)
	crowded := func(id uint64) bool { return mates(m, id, slices.Concat(voters, chosen), sameRoom) > roomHolds }
	if chosen == nil || slices.ContainsFunc(chosen, crowded) {
		chosen = choose(servers)
	}
	// A server that would note nothing is no successor. One that is leaving serves on, and one that is away may come back.
	silent := func(witness uint64) bool {
		return !slices.Contains(current, witness) && cannotNote(witness, slices.Concat(voters, chosen), well, met)
	}
	if slices.ContainsFunc(chosen, silent) || !slices.ContainsFunc(chosen, well) && slices.ContainsFunc(current, well) {
		chosen = choose(servers)
	}
	gone := func(id uint64) bool { return !slices.Contains(staying, id) || slices.Contains(wanted, id) }
	if len(current) == WitnessCount && !slices.ContainsFunc(current, gone) && slices.ContainsFunc(chosen, silent) {
		return current
	}
	// With a lone witness a save needs three of four servers, two of which may share a room. So a drained one that runs joins it.
	if m.HasRooms() && len(chosen) == 1 && well(chosen[0]) && !slices.ContainsFunc(voters, func(id uint64) bool { return !well(id) }) {
		taken := slices.Concat(voters, chosen)
		for _, id := range staying {
			unmet := func(other uint64) bool { return !met(id, other) || !met(other, id) }
			if !slices.Contains(taken, id) && !slices.Contains(wanted, id) && !slices.ContainsFunc(taken, unmet) && mates(m, id, taken, sameRoom) < roomHolds {
				return []uint64{min(id, chosen[0]), max(id, chosen[0])}
			}
		}
	}
	lasts := func(id uint64) bool { return !slices.Contains(wanted, id) }
	if len(current) == 0 || len(chosen) == WitnessCount || slices.ContainsFunc(chosen, lasts) {
		return chosen
	}
	spare := slices.DeleteFunc(servers, func(id uint64) bool {
		silenced := func(witness uint64) bool {
			unmet := func(other uint64) bool { return other != witness && !met(witness, other) }
			return m.Server(witness).GetState() != tesselv1.ServerState_REMOVED && unmet(id) && slices.ContainsFunc(slices.Concat(voters, chosen), unmet)
		}
		return !lasts(id) || slices.Contains(voters, id) ||
			!well(id) && !slices.Contains(current, id) && slices.ContainsFunc(slices.Concat(current, chosen), silenced)
	})
	if len(spare) == 0 {
		return chosen
	}
	rank := func(id uint64) uint64 { return 2*one(!well(id)) + one(!slices.Contains(current, id)) }
	chosen = append(chosen, slices.MinFunc(spare, func(a, b uint64) int { return cmp.Compare(rank(a), rank(b)) }))
	slices.Sort(chosen)
	return chosen
}

// preference orders candidates, the lowest first.
type preference [5]uint64

func stayingServers(m *pb.SiteMap) (ids []uint64) {
	for i, server := range m.Servers {
		if server.State != tesselv1.ServerState_LEAVING && server.State != tesselv1.ServerState_REMOVED {
			ids = append(ids, uint64(i+1))
		}
	}
	return ids
}

// spreadWitnesses gives each set of voters the witnesses with the least to do. Groups with the
// same voters get the same ones, so that their notes share frames and flushes.
func spreadWitnesses(m *pb.SiteMap, servers []uint64) map[[Copies]uint64][]uint64 {
	// A replica is about this many times a witness's work.
	const replicaWork = 3
	work, witnesses := make([]uint64, len(m.Servers)+1), map[[Copies]uint64][]uint64{}
	groups := map[[Copies]uint64]uint64{}
	for _, group := range m.Groups {
		groups[setOf(group.Want, 0, 0)]++
		for _, id := range group.Want {
			work[id] += replicaWork
		}
	}
	for _, group := range m.Groups {
		set := setOf(group.Want, 0, 0)
		if witnesses[set] != nil {
			continue
		}
		witnesses[set] = chooseWitnesses(m, set[:], servers, func(id, roomMates, rackMates uint64) preference { return preference{roomMates, rackMates, work[id]} })
		for _, id := range witnesses[set] {
			work[id] += groups[set]
		}
	}
	return witnesses
}

// chooseWitnesses takes the candidates that are preferred, and among equals those that come next after the voters.
func chooseWitnesses(m *pb.SiteMap, voters, candidates []uint64, prefer func(id, roomMates, rackMates uint64) preference) (chosen []uint64) {
	count, last := uint64(len(m.Servers)), slices.Max(voters)
	for range WitnessCount {
		taken := slices.Concat(voters, chosen)
		var best uint64
		var bestOrder preference
		for step := range count {
			id := (last+step)%count + 1
			if _, candidate := slices.BinarySearch(candidates, id); !candidate || slices.Contains(taken, id) {
				continue
			}
			if order := prefer(id, mates(m, id, taken, sameRoom), mates(m, id, taken, sameRack)); best == 0 || slices.Compare(order[:], bestOrder[:]) < 0 {
				best, bestOrder = id, order
			}
		}
		if best != 0 {
			chosen = append(chosen, best)
		}
	}
	slices.Sort(chosen)
	return chosen
}

func one(condition bool) uint64 {
	if condition {
		return 1
	}
	return 0
}
