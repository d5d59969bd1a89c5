package node

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// sharePacesEvery is well within the time from a restart to the next failover that the site can outlast.
const sharePacesEvery = time.Second

// sharePaces has a host announce its limits on calls, and take up the others'.
func (n *lifetime) sharePaces(ctx context.Context) {
	ticker := time.NewTicker(sharePacesEvery)
	defer ticker.Stop()
	for heard := 0; ; {
		view, changed := n.roster.Watch()
		if len(view.Heard) > heard { // A host that has just started does not wait for the next tick.
			n.host.TakePaces(presencesIn(view))
		}
		heard = len(view.Heard)
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-ticker.C:
			if paces := n.host.Paces(); !slices.EqualFunc(paces, view.Heard[n.cfg.Name].GetPaces(), func(a, b *pb.Pace) bool { return proto.Equal(a, b) }) {
				n.roster.Announce(func(p *pb.Presence) { p.Paces = paces })
			}
			n.host.TakePaces(presencesIn(view))
		}
	}
}

func presencesIn(view *membership.View) (all []*pb.Presence) {
	for _, member := range view.Heard {
		all = append(all, member.Presence)
	}
	return all
}
