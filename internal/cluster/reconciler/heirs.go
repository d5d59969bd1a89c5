package reconciler

import (
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// Heirs says, for each shard, which follower should campaign first if its leader fails, or has zero. A leader's
// shards go in turn to whichever leads the fewest, so that the survivors end up even. Every server works out the same.
func Heirs(m *pb.SiteMap, view *membership.View) []uint64 {
	leads, heirs := countLeads(view), make([]uint64, min(view.Shards(), len(m.GetGroups())))
	type bequest struct{ from, to string }
	given := map[bequest]int{}
	for shard := range heirs {
		var best bequest
		for _, id := range m.Groups[shard].Want {
			b := bequest{view.Leaders[shard].Link.Name, m.Server(id).GetName()}
			member, heard := view.Heard[b.to]
			fit := heard && b.to != b.from && member.Recovered && !member.Draining && !member.Far
			if fit && (heirs[shard] == 0 || leads[b.to]+given[b] < leads[best.to]+given[best]) {
				heirs[shard], best = id, b
			}
		}
		given[best]++
	}
	return heirs
}
