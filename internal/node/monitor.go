package node

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/node/metrics"
)

// rollCallTime keeps a frozen peer from delaying a scrape.
const rollCallTime = 250 * time.Millisecond

func (n *lifetime) metrics(requests *metrics.Requests) http.Handler {
	return metrics.Handler(metrics.Server{
		Name: n.cfg.Name, Requests: requests, Host: n.host.Stats, Skew: n.clock.Skew, Unreadable: n.unreadable, Owed: n.groups.shards.Owed,
		Status: func(ctx context.Context) *tesselv1.SiteStatus {
			ctx, cancel := context.WithTimeout(ctx, rollCallTime)
			defer cancel()
			return n.backend().Status(ctx, 0)
		},
	})
}

// ready fails if a caller would be better served by another server. A shard
// with no leader anywhere is no reason, or one outage would close every door.
func (n *lifetime) ready() error {
	view := n.roster.View()
	if !slices.ContainsFunc(view.Routes.Leaders, func(leader int32) bool { return leader >= 0 }) {
		return refusal.New(refusal.Unavailable, "this server hears no shard's leader")
	}
	if view.Heard[n.cfg.Name].Draining {
		return refusal.New(refusal.Unavailable, "this server is draining")
	}
	return nil
}
