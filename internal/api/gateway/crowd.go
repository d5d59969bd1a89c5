package gateway

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// Past its capacity a server reads its busy streams no faster than it answers them. What it
// cannot do soon then waits with its caller, where it costs no work and none of the server's memory.
const (
	// crowdRequests in flight keep a server busy, and more would only wait.
	crowdRequests = 8 << 10
	// A stream with under fewRequests in flight is never held back.
	fewRequests = 256
	// Between them, the streams that wait look for room every crowdPoll, and each at least every longPoll.
	crowdPoll = time.Millisecond
	longPoll  = 20 * time.Millisecond
	// A crowd of which under leastAnswered are answered in stuckTime does not wait for this
	// server's cores, but for a slow handler or a lost shard. It must keep nobody out.
	stuckTime     = 250 * time.Millisecond
	leastAnswered = 1024
)

// crowd holds streams back while their server has enough to do.
type crowd struct {
	// counted is the requests in flight that came since the last were given up as stuck.
	counted atomic.Pointer[tally]
	// waiting counts the streams that are held back.
	waiting atomic.Int64

	// mu guards when the answers were last counted, and how many there had been.
	mu       sync.Mutex
	lookedAt time.Time
	answered int64
}

func newCrowd() *crowd {
	c := new(crowd)
	c.counted.Store(new(tally))
	return c
}

// join counts requests, until their ends are added to the tally.
func (c *crowd) join(requests int) *tally {
	counted := c.counted.Load()
	counted.began.Add(int64(requests))
	return counted
}

// holdsBack reports whether a stream must wait, with so many others waiting. It may always have its share
// of the crowd, as if one more stream were busy. So a stream whose requests are slow cannot take all the room.
func (c *crowd) holdsBack(stream *load, others int64) bool {
	share := max(crowdRequests/(others+2), fewRequests)
	return stream.requests.open() >= share && c.counted.Load().open() >= crowdRequests
}

// awaitRoom returns when a stream may start another batch, or ctx ends.
func (c *crowd) awaitRoom(ctx context.Context, stream, server *load) {
	if !c.holdsBack(stream, c.waiting.Load()) {
		return
	}
	waiting := c.waiting.Add(1)
	defer c.waiting.Add(-1)
	for c.holdsBack(stream, waiting-1) && syncx.Sleep(ctx, min(time.Duration(waiting)*crowdPoll, longPoll)) {
		c.look(server.requests.ended.Load())
		waiting = c.waiting.Load()
	}
}

// look gives the crowd up if it is stuck.
func (c *crowd) look(answered int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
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
