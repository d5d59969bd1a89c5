package controller

import (
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// withVerdicts returns a map that has the verdicts which replicas announce, or nil if the current one does.
func withVerdicts(current *pb.SiteMap, view *membership.View) (next *pb.SiteMap) {
	for _, server := range current.Servers {
		for shard, index := range view.Heard[server.Name].GetVerdicts() {
			if int(shard) >= len(current.Groups) || index <= current.Groups[shard].VerdictAt {
				continue
			}
			if next == nil {
				next = current.CloneVT()
				next.Version++
			}
			next.Groups[shard].VerdictAt = max(next.Groups[shard].VerdictAt, index)
		}
	}
	return next
}
