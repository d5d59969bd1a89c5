package replica

import "slices"

// hasLostHistory reports whether each server that keeps a shard's history lacks some that is not archived, and has failed to fetch it.
// One that is away may have it, unless it was abandoned.
func (r *Replica) hasLostHistory(shard uint32) bool {
	m, view, lacking := r.Map(), r.Roster.View(), 0
	return !slices.ContainsFunc(m.Groups[shard].HistoryHolders(), func(id uint64) bool {
		member, heard := view.Heard[m.Server(id).GetName()]
		if !heard {
			return !m.Server(id).GetAbandoned()
		}
		lacking++
		return member.GetHistory().GetShards()[shard].GetMissing() == 0 || member.History.Unavailable == 0
	}) && lacking > 0
}
