package placement

import (
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/pb"
)

// witnessCount is how many witnesses a group has, so that it can spare one along with a replica.
const witnessCount = 2

// Witnesses returns, in order, the witnesses that a group should have. The
// group's leader asks, and the group's own log records the answer, so they are
// not in the map. A site of fewer than five servers has none.
//
// A witness that is not well stays until another can take its place. Servers
// lose power one by one, and the last must not be left without witnesses.
//
// One that is well moves to a rack with fewer of the group's servers, since the
// loss of a rack that holds a replica and both witnesses stops the group.
func Witnesses(m *pb.SiteMap, voters, current []uint64, well func(id uint64) bool) []uint64 {
	var candidates []uint64
	staying := 0
	for i, server := range m.Servers {
		id := uint64(i + 1)
		if server.State == tesselv1.ServerState_LEAVING || server.State == tesselv1.ServerState_REMOVED {
			continue
		}
		if staying++; !slices.Contains(voters, id) && (well(id) || slices.Contains(current, id)) {
			candidates = append(candidates, id)
		}
	}
	if staying < Copies+witnessCount || len(voters) < Copies {
		return nil
	}
	var chosen []uint64
	for len(chosen) < witnessCount && len(candidates) > 0 {
		// Counting on from the voters gives groups with the same voters the same
		// witnesses, so that their notes share frames.
		count, last := uint64(len(m.Servers)), slices.Max(voters)
		cost := func(id uint64) []uint64 {
			var rackMates uint64
			for _, other := range slices.Concat(voters, chosen) {
				rackMates += one(sameRack(m, id, other))
			}
			return []uint64{one(!well(id)), rackMates, one(!slices.Contains(current, id)), (id + count - last) % count}
		}
		best := slices.MinFunc(candidates, func(x, y uint64) int { return slices.Compare(cost(x), cost(y)) })
		chosen, candidates = append(chosen, best), slices.DeleteFunc(candidates, func(id uint64) bool { return id == best })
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
