package node

import (
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/cluster/reconciler"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/raft/multiraft"
)

// heirs returns multiraft.Config.Heir, which only Raft's loop calls.
func (n *lifetime) heirs() func(multiraft.GroupID) multiraft.NodeID {
	var seen *membership.View
	var heirs []uint64
	return func(group multiraft.GroupID) multiraft.NodeID {
		if m, view := n.maps.Map(), n.roster.View(); view != seen && m.Active() >= version.NamesHeirs {
			seen, heirs = view, reconciler.Heirs(m, view)
		}
		if int(group) >= len(heirs) {
			return 0
		}
		return multiraft.NodeID(heirs[group])
	}
}
