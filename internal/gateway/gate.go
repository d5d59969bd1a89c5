package gateway

import (
	"sync"

	"github.com/tessel-freight/tessel/internal/refusal"
)

// gate bounds the calls under way, and lets Close wait for them.
type gate struct {
	mu     sync.Mutex
	count  int
	closed bool
	inside sync.WaitGroup
}

// pass runs call, unless there are too many.
func (g *gate) pass(from *conn, call func() error) error {
	if err := g.enter(from); err != nil {
		return err
	}
	defer g.leave(from)
	return call()
}

func (g *gate) enter(from *conn) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.closed {
		return refusal.New(refusal.Unavailable, "the server is stopping")
	}
	if g.count == maxCalls || g.count >= maxCalls*3/4 && from.calls >= fewCalls {
		return refusal.New(refusal.Overloaded, "the server has %d calls under way, %d of them on this connection", g.count, from.calls)
	}
	g.count++
	from.calls++
	g.inside.Add(1)
	return nil
}

func (g *gate) leave(from *conn) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.count--
	from.calls--
	g.inside.Done()
}

func (g *gate) close() {
	g.mu.Lock()
	g.closed = true
	g.mu.Unlock()
	g.inside.Wait()
}
