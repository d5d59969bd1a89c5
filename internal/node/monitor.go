package node

import (
	"context"
	"net/http"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/node/metrics"
)

// rollCallTime keeps a frozen peer from delaying a scrape.
const rollCallTime = 250 * time.Millisecond

func (n *lifetime) metrics(requests *metrics.Requests) http.Handler {
	return metrics.Handler(metrics.Server{
		Name: n.cfg.Name, Requests: requests, Host: n.host.Stats, Skew: n.clock.Skew, Unreadable: n.unreadable, Owed: n.groups.shards.Owed,
		OnBoard: n.troublesOnBoard, Expiry: n.firstExpiry, ClaimsPutOff: n.groups.shards.ClaimsPutOff, Written: n.groups.state.Written,
		Messages: n.groups.shards.Messages,
		Status: func(ctx context.Context) *tesselv1.SiteStatus {
			ctx, cancel := context.WithTimeout(ctx, rollCallTime)
			defer cancel()
			return n.backend().Status(ctx, 0)
		},
	})
}
