package placement

import (
	"cmp"
	"slices"

	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

const (
	// Up to smallSite servers, each leads so many shards that one more matters little.
	smallSite = 8
	// shardsEach is how many shards each founder of a larger site leads.
	shardsEach = 3
	// The work of a replica and of leading it, as whole numbers.
	keepWork, leadWork int = replicaShare * 10, 10
)

// DefaultShards is the number for a new site. With three for each founder all lead as many, and the work of one that fails is shared out.
// A small site gets 24, to grow into. Twice as many made steps on three servers an eighth slower; see journal/many-shards.md.
func DefaultShards(founders int) int {
	return min(shardsEach*max(founders, smallSite), limits.Shards)
}

// MostServers is how many servers so many shards can keep evenly at work: a leader for each, and up to three followers on each of the rest.
func MostServers(shards int) int { return max(shards+(Copies-1)*shards/Copies, smallSite) }

// spreader scores the move of a group's replica. It is negative if that evens out the servers.
type spreader func(group int, from, to uint64) int

// coarse reports whether a large site has so few shards for each server that it must even out work, and not just replicas.
func (p planner) coarse() bool {
	servers := len(p.keepers())
	return servers > smallSite && len(p.Groups) <= sparseGroups*servers && len(p.pools()) >= Copies
}

func (p planner) keepers() []uint64 {
	return slices.DeleteFunc(stayingServers(p.SiteMap), func(id uint64) bool { return p.lost(id) || !housed(p.SiteMap, id) })
}

// pools has the sets of servers that should keep one replica of a shard at most: each near room, all that is far, or else each server.
func (p planner) pools() map[string][]uint64 {
	pools := map[string][]uint64{}
	for _, id := range p.keepers() {
		name := ""
		if server := p.Server(id); !server.Far {
			name = cmp.Or(server.Room, server.Name)
		}
		pools[name] = append(pools[name], id)
	}
	return pools
}

// evenShares says, by id, how many replicas an even spread could give each server. Those of a small room get more.
func (p planner) evenShares(shards int) []int {
	shares, pools := make([]int, len(p.Servers)+1), p.pools()
	for level, placed := 1, 0; placed < Copies*shards; level++ {
		placed = 0
		for id := range shares {
			shares[id] = level
		}
		for _, pool := range pools {
			placed += min(level*len(pool), shards)
			for _, id := range pool {
				shares[id] = min(level, (shards+len(pool)-1)/len(pool))
			}
		}
	}
	return shares
}

func (p planner) shards() []*pb.Placement { return p.Groups[:len(p.Groups)-1] }

func (p planner) spreader() spreader {
	if p.coarse() {
		return p.spreadByWork(p.shards())
	}
	counts := p.countReplicas(p.Groups)
	return func(_ int, from, to uint64) int { return counts[to] - counts[from] + 1 }
}

// spreadByWork takes followers off the servers that must lead a shard more than others. None gets more replicas than an even
// spread would give the fullest. It heeds neither the load nor who leads now, since moving a replica is costly.
func (p planner) spreadByWork(shards []*pb.Placement) spreader {
	counts, most := p.countReplicas(shards), p.evenShares(len(shards))
	leaders, work := p.evenestLeaders(shards, counts)
	return func(group int, from, to uint64) int {
		score := work[to] - work[from] + keepWork
		switch {
		case group == len(shards): // The control group is no work, and goes where there is room.
			if counts[to] < most[to] && counts[from] >= most[from] {
				return -1
			}
		case counts[to] >= most[to]:
		case counts[from] > most[from]:
			return min(score, -1)
		case leaders[group] != from:
			return score
		}
		return max(score, work[to])
	}
}

// recastLeaders takes the leaders that the replicas were spread for, if that evens out the present load. No short chain of moves may lead there.
func (p planner) recastLeaders(weights []float64) bool {
	shards, burdens, gain := p.shards(), p.burdens(weights), 0.0
	leaders, _ := p.evenestLeaders(shards, p.countReplicas(shards))
	for i, to := range leaders {
		if !p.mayLead(to) {
			return false
		}
		from := shards[i].Leader
		burdens[from] -= weights[i]
		gain += weights[i] * (burdens[from] - burdens[to])
		burdens[to] += weights[i]
	}
	if gain <= leaderMargin-1 {
		return false
	}
	for i, to := range leaders {
		shards[i].Leader = to
	}
	return true
}

// countReplicas counts by the servers' ids.
func (p planner) countReplicas(groups []*pb.Placement) []int {
	counts := make([]int, len(p.Servers)+1)
	for _, group := range groups {
		for _, id := range group.Want {
			counts[id]++
		}
	}
	return counts
}

// evenestLeaders returns the best leaders for shards of equal load, and each server's work with them. Each shard in turn adds
// to the idlest server that it can reach, if need be through a chain of shards that change leader.
func (p planner) evenestLeaders(shards []*pb.Placement, counts []int) (leaders []uint64, work []int) {
	leaders, work = make([]uint64, len(shards)), make([]int, len(counts))
	for id, count := range counts {
		work[id] = count * keepWork
	}
	for added := range shards {
		var idlest uint64
		// takes has the shard that each server would take over.
		takes := map[uint64]int{}
		for queue := []int{added}; len(queue) > 0; queue = queue[1:] {
			for _, id := range p.nearest(shards[queue[0]].Want) {
				if _, reached := takes[id]; reached {
					continue
				}
				if takes[id] = queue[0]; idlest == 0 || work[id] < work[idlest] {
					idlest = id
				}
				for shard, leader := range leaders[:added] {
					if leader == id {
						queue = append(queue, shard)
					}
				}
			}
		}
		work[idlest] += leadWork
		for id := idlest; id != 0; {
			shard := takes[id]
			leaders[shard], id = id, leaders[shard]
		}
	}
	return leaders, work
}

// nearest leaves out the far servers, unless all are.
func (p planner) nearest(ids []uint64) []uint64 {
	far := func(id uint64) bool { return p.Server(id).Far }
	if near := slices.DeleteFunc(slices.Clone(ids), far); len(near) > 0 {
		return near
	}
	return ids
}
