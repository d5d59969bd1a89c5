package gateway

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/wait"
)

// Past its capacity a server reads its busy streams no faster than it answers them. What it
// cannot do soon then waits with its caller, where it costs no work and none of the server's memory.
const (
	// crowdRequests in flight keep a server busy, and more would only wait.
	crowdRequests = 16 << 10
	// A stream with under fewRequests in flight is never held back.
	fewRequests = 256
	// crowdPoll is how often the first in line looks for room.
	crowdPoll = time.Millisecond
	// A crowd of which under leastAnswered are answered in stuckTime does not wait for this
	// server's cores, but for a slow handler or a lost shard. It must keep nobody out.
	stuckTime     = 250 * time.Millisecond
	leastAnswered = 1024
)

// crowd holds streams back while their server has enough to do.
type crowd struct {
	// counted is the requests in flight that came since the last were given up as stuck.
	counted atomic.Pointer[tally]
	// turn is held by the first of the streams that wait.
	turn chan struct{}
	// The first in line keeps these: when the answers were last counted, and how many there had been.
	lookedAt time.Time
	answered int64
}

func newCrowd() *crowd {
	c := &crowd{turn: make(chan struct{}, 1)}
	c.counted.Store(new(tally))
	return c
}

// join counts a request, until its end is added to the tally.
func (c *crowd) join() *tally {
	counted := c.counted.Load()
	counted.began.Add(1)
	return counted
}

func (c *crowd) full() bool { return c.counted.Load().open() >= crowdRequests }

// awaitRoom returns when a stream may start another batch, or ctx ends.
func (c *crowd) awaitRoom(ctx context.Context, stream, server *load) {
	if stream.requests.open() < fewRequests || !c.full() && len(c.turn) == 0 {
		return
	}
	select {
	case c.turn <- struct{}{}:
	case <-ctx.Done():
		return
	}
	defer func() { <-c.turn }()
	for c.full() && wait.Sleep(ctx, crowdPoll) {
		c.look(server.requests.ended.Load())
	}
}

// look gives the crowd up if it is stuck.
func (c *crowd) look(answered int64) {
	since := time.Since(c.lookedAt)
	if since < stuckTime {
		return
	}
	// After a longer time the server was not crowded all along, which says nothing.
	if since < 2*stuckTime && answered-c.answered < leastAnswered {
		c.counted.Store(new(tally))
	}
	c.lookedAt, c.answered = time.Now(), answered
}
