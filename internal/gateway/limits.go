package gateway

import (
	"sync"
	"time"

	"github.com/tessel-freight/tessel/internal/refusal"
)

// Connections and calls.
const (
	maxConnections = 8192
	// maxCalls counts gRPC and HTTP calls under way, streams included.
	maxCalls              = 16384
	maxCallsPerConnection = 4096
	// The last quarter of maxCalls is kept for connections that have under fewCalls.
	fewCalls = 16
	// maxHeldBytes counts the requests that have partly arrived, and the answers that wait for their readers.
	maxHeldBytes      = 256 << 20
	maxHeaderBytes    = 32 << 10
	maxPageTokenBytes = 4 << 10

	headerTimeout = 10 * time.Second
	// transferTimeout bounds the reading of a single request, and each write of an HTTP answer.
	transferTimeout = 30 * time.Second
	// lingerTimeout is how long the rest of a refused body is waited for, so that its sender can read the refusal.
	lingerTimeout = time.Second
	idleTimeout   = 2 * time.Minute
)

// Requests in flight.
const (
	maxRequests           = 256 << 10
	maxRequestBytes       = 256 << 20
	maxStreamRequests     = 64 << 10
	maxStreamRequestBytes = 64 << 20
	// A stream's requests are not read while this many bytes of receipts wait to be sent.
	pauseReceiptBytes = 4 << 20
	// maxReceiptBytes ends a stream, since requests already running can add to the wait.
	maxReceiptBytes = 128 << 20
)

// Patience.
const (
	// readTimeout outlasts an election.
	readTimeout = 3 * time.Second
	// statusTimeout is how long a site's status waits for the site map to show a change.
	statusTimeout = 500 * time.Millisecond
	// sendTimeout bounds a single Send whose handler does not finish.
	sendTimeout = 30 * time.Second
	// applyTimeout is how long a decision waits for the holder before it is called pending.
	applyTimeout = time.Second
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
