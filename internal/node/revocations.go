package node

import (
	"context"
	"time"

	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

const revocationsEvery = 500 * time.Millisecond

// shareRevocations has the process exchange the list with its peers. It comes before any link is made.
func (n *lifetime) shareRevocations() {
	keys := n.cfg.keys
	if keys == nil {
		return
	}
	n.mesh.Handle(membership.RevocationsChannel, func(_ string, list []byte) { keys.Learn(list) })
	n.spawn(n.passRevocations)
	if n.data == nil {
		return
	}
	keys.Recall(n.data)
	n.spawn(func(ctx context.Context) {
		// The folder of a server that only waits for its site must stay fit for a restore.
		for n.maps.Map() == nil {
			if !syncx.Sleep(ctx, revocationsEvery) {
				return
			}
		}
		keys.Keep(ctx, n.data, n.cfg.Log)
	})
}

func (n *lifetime) passRevocations(ctx context.Context) {
	for given := map[membership.Link][]byte{}; syncx.Sleep(ctx, revocationsEvery); {
		next := map[membership.Link][]byte{}
		for name, member := range n.roster.View().Heard {
			next[member.Link] = given[member.Link]
			list := n.cfg.keys.NewsAfter(given[member.Link])
			if list != nil && n.mesh.Offer(name, membership.RevocationsChannel, list) {
				next[member.Link] = list
			}
		}
		given = next
	}
}
