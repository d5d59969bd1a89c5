package gateway

import (
	"sync"

	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// gate bounds the calls under way, and lets Close wait for them.
type gate struct {
	mu            sync.Mutex
	count, probes int
	closed        bool
	inside        sync.WaitGroup
}

// pass runs call, unless there are too many.
func (g *gate) pass(from *conn, probe bool, call func() error) error {
	if err := g.enter(from, probe); err != nil {
		return err
	}
	defer g.leave(from, probe)
	return call()
}

func (g *gate) enter(from *conn, probe bool) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case g.closed:
		return refusal.New(refusal.Unavailable, "the server is stopping")
	case probe && (g.probes == maxProbes || from.probes == fewCalls):
		return refusal.New(refusal.Overloaded, "the server has %d health checks under way, %d of them on this connection", g.probes, from.probes)
	case !probe && (g.count == maxCalls || g.count >= maxCalls*3/4 && from.calls >= fewCalls):
		return refusal.New(refusal.Overloaded, "the server has %d calls under way, %d of them on this connection", g.count, from.calls)
	}
	g.add(from, probe, 1)
	return nil
}

func (g *gate) leave(from *conn, probe bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.add(from, probe, -1)
}

func (g *gate) add(from *conn, probe bool, n int) {
	if probe {
		g.probes, from.probes = g.probes+n, from.probes+n
	} else {
		g.count, from.calls = g.count+n, from.calls+n
	}
	g.inside.Add(n)
}

func (g *gate) close() {
	g.mu.Lock()
	g.closed = true
	g.mu.Unlock()
	g.inside.Wait()
}
