package dispatch

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/core/limits"
)

// readings holds the latest reading of each peer's clock. A forwarded request
// bears it, so that the peer can tell how old the request is at most.
type readings struct{ byPeer sync.Map }

func (r *readings) of(peer string) *atomic.Uint64 {
	reading, known := r.byPeer.Load(peer)
	if !known {
		reading, _ = r.byPeer.LoadOrStore(peer, new(atomic.Uint64))
	}
	return reading.(*atomic.Uint64)
}

func (r *readings) forgetSilent(view *membership.View) {
	for peer := range r.byPeer.Range {
		if view.Link(peer.(string)).Name == "" {
			r.byPeer.Delete(peer)
		}
	}
}

func longestHop(req *tesselv1.SendRequest) time.Duration {
	return limits.RequestAge(req.QueueSeconds, len(req.Data))
}
