package node

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/monitor"
	"github.com/tessel-freight/tessel/internal/node/metrics"
)

// rollCallTime keeps a frozen peer from delaying a scrape.
const rollCallTime = 250 * time.Millisecond

func (n *lifetime) metrics(requests *metrics.Requests) http.Handler {
	return metrics.Handler(metrics.Server{
		Name: n.cfg.Name, Requests: requests, Host: n.host, Skew: n.clock.Skew, Unreadable: n.unreadable, Owed: n.groups.shards.Owed,
		OnBoard: n.troublesOnBoard, Expiry: n.firstExpiry, ClaimsPutOff: n.groups.shards.ClaimsPutOff, Written: n.groups.state.Written,
		Messages: n.groups.shards.Messages, Questions: n.groups.shards.Questions,
		Status: func(ctx context.Context) *tesselv1.SiteStatus {
			ctx, cancel := context.WithTimeout(ctx, rollCallTime)
			defer cancel()
			return n.backend().Status(ctx, 0)
		},
	})
}

var errStarting = errors.New("this process is starting, or waits for room on its disk")

// serveMonitor opens a port that outlasts each lifetime, so that no orchestrator kills a process which is mending itself.
func (p *Process) serveMonitor() (stop func(), _ error) {
	ofLife := func(probe func(*lifetime) error) func() error {
		return func() error {
			if life := p.life.Load(); life != nil {
				return probe(life)
			}
			return errStarting
		}
	}
	c := monitor.Config{Ready: ofLife((*lifetime).workerReady), Metrics: http.HandlerFunc(p.serveMetrics)}
	if p.cfg.isServer() {
		c.Ready, c.Stoppable = ofLife((*lifetime).ready), ofLife((*lifetime).stoppable)
	}
	return monitor.Serve(p.cfg.Env.Net, p.cfg.MetricsListen, c)
}

func (p *Process) serveMetrics(w http.ResponseWriter, r *http.Request) {
	if life := p.life.Load(); life != nil {
		life.scrapes.ServeHTTP(w, r)
	} else {
		http.Error(w, errStarting.Error(), http.StatusServiceUnavailable)
	}
}

// scrapes lets a lifetime's metrics be read only until its parts begin to close.
type scrapes struct {
	mu sync.RWMutex
	// handler is nil after that.
	handler http.Handler
}

// offerMetrics comes after the parts that a handler reads, so that it is withdrawn before them.
func (n *lifetime) offerMetrics(handler http.Handler) http.Handler {
	n.scrapes.handler = handler
	n.parts.AddStop(func() {
		n.scrapes.mu.Lock()
		defer n.scrapes.mu.Unlock()
		n.scrapes.handler = nil
	})
	return handler
}

func (s *scrapes) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.handler == nil {
		http.Error(w, errStarting.Error(), http.StatusServiceUnavailable)
		return
	}
	s.handler.ServeHTTP(w, r)
}

// workerReady fails while a rolling update must not stop another worker.
func (n *lifetime) workerReady() error {
	switch view := n.roster.View(); {
	case !hearsLeader(view):
		return errors.New("this worker hears no shard's leader")
	case view.Heard[n.cfg.Name].GetDraining():
		return errors.New("this worker is draining")
	}
	return nil
}
