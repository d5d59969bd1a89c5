package gateway

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// Past its capacity a server reads its busy streams no faster than it answers them. What it
// cannot do soon then waits with its caller, where it costs no work and none of the server's memory.
const (
	// crowdRequests in flight keep a server busy, and more would only wait.
	crowdRequests = 8 << 10
	// While its cores are full it takes only what it answers in crowdTime, down to leastCrowd. Longer waits let
	// leases lapse and callers try again, which is more work. See journal/commitments-under-overload.md.
	crowdTime  = 100 * time.Millisecond
	leastCrowd = 1024
	// That is forgotten after calmTime with no crowd. The first crowd has crowdPerCore, since more could keep a core from its heartbeats.
	calmTime     = 2 * time.Second
	crowdPerCore = 2048
	// A stream with under fewRequests in flight is held back only for commitments, and one with under fewestRequests never.
	fewRequests, fewestRequests = 256, 16
	// Between them, the streams that wait look for room every crowdPoll, and each at least every longPoll.
	crowdPoll = time.Millisecond
	longPoll  = 20 * time.Millisecond
	// A crowd of which under one in stuckShare is answered in stuckTime does not wait for this
	// server's cores, but for a slow handler or a lost shard. It must keep nobody out.
	stuckTime  = 250 * time.Millisecond
	stuckShare = 8
)

// crowd holds streams back while their server has enough to do.
type crowd struct {
	// counted is the requests in flight that came since the last were given up as stuck.
	counted atomic.Pointer[tally]
	// waiting counts the streams that are held back.
	waiting atomic.Int64
	// size is how many requests make a crowd, and first is where that starts.
	size  atomic.Int64
	first int64
	// These may be nil.
	cores   env.Cores
	settler Settler

	// mu guards when the answers were last counted, and how many there had been.
	mu       sync.Mutex
	lookedAt time.Time
	answered int64
	// full is how many more of the looks since then found the cores full than not.
	full int
}

func newCrowd(cores env.Cores) *crowd {
	c := &crowd{cores: cores, first: crowdRequests}
	if cores != nil {
		count, _ := cores()
		c.first = min(c.first, crowdPerCore*int64(count))
	}
	c.size.Store(c.first)
	c.counted.Store(new(tally))
	return c
}

// join counts requests, until their ends are added to the tally.
func (c *crowd) join(requests int) *tally {
	counted := c.counted.Load()
	counted.began.Add(int64(requests))
	return counted
}

// share is a stream's part of the crowd, beside so many others.
func (c *crowd) share(others int64) int64 { return max(c.size.Load()/(others+1), fewRequests) }

// holdsBack reports whether a stream must wait, with so many others waiting. It may always have its share
// of the crowd, as if one more stream were busy. So a stream whose requests are slow cannot take all the room.
// But a request that opens a commitment leaves most of its work behind, so while those crowd the server the shares are small.
// One slow subject could fill such a share, so requests that were overtaken take none of it.
func (c *crowd) holdsBack(stream *caller, others int64) bool {
	crowd, size := c.counted.Load().open(), c.size.Load()
	if crowd >= size && stream.inFlight.requests.open() >= c.share(others+1) {
		return true
	}
	settling := c.settling()
	return settling >= size/2 && crowd+settling >= size && stream.moving.open() >= max(fewRequests/(others+2), fewestRequests)
}

func (c *crowd) settling() int64 {
	if c.settler == nil {
		return 0
	}
	return c.settler.Settling()
}

// awaitRoom returns when a stream may start another batch, or ctx ends. It reports whether the stream was held back.
func (c *crowd) awaitRoom(ctx context.Context, stream *caller, server *load) (held bool) {
	if !c.holdsBack(stream, c.waiting.Load()) {
		return false
	}
	waiting := c.waiting.Add(1)
	defer c.waiting.Add(-1)
	for c.holdsBack(stream, waiting-1) && syncx.Sleep(ctx, min(time.Duration(waiting)*crowdPoll, longPoll)) {
		c.look(server.requests.ended.Load())
		stream.moving.age(server.requests.ended.Load(), c.counted.Load().open()-stream.inFlight.requests.open())
		waiting = c.waiting.Load()
	}
	return true
}

// moving counts a stream's requests in flight, but for those that were overtaken: they have outlasted a whole span.
// Only the stream's reader uses it.
type moving struct {
	young, older *tally
	// The present span began at since, when the server had answered so many.
	since    time.Time
	answered int64
}

func newMoving() *moving { return &moving{young: new(tally), older: new(tally)} }

func (m *moving) open() int64 { return m.young.open() + m.older.open() }

// age ends a span once the rest of the crowd has been answered twice over. So a server that is slow for all overtakes nothing.
func (m *moving) age(answered, rest int64) {
	if time.Since(m.since) >= crowdTime/2 && answered-m.answered >= 2*rest {
		*m = moving{young: new(tally), older: m.young, since: time.Now(), answered: answered}
	}
}

// credit keeps what one stream has unread to about what its server starts in crowdTime.
type credit struct {
	started uint64
	heldAt  time.Time
}

// after counts some requests that have started, and returns ReceiptBatch.SendLimit.
func (cr *credit) after(started int, held bool, c *crowd) uint64 {
	if cr.started += uint64(started); held {
		cr.heldAt = time.Now()
	}
	if cr.heldAt.IsZero() || time.Since(cr.heldAt) >= calmTime {
		return 0
	}
	return cr.started + uint64(c.share(c.waiting.Load()))
}

// piece is how many of a stream's requests start together.
func (c *crowd) piece() int { return int(max(c.size.Load()-c.settling(), fewRequests) / 2) }

// look sizes the crowd, and gives it up if it is stuck.
func (c *crowd) look(answered int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.cores.Full() {
		c.full++
	} else {
		c.full--
	}
	since := time.Since(c.lookedAt)
	if since < stuckTime {
		return
	}
	size, lately := c.first, answered-c.answered
	// After a longer time the server was not crowded all along, which says nothing.
	if since < 2*stuckTime && lately < c.size.Load()/stuckShare {
		c.counted.Store(new(tally))
	}
	if since < calmTime {
		size = min(crowdRequests, 2*c.size.Load())
		if c.full > 0 {
			size = min(size, max(lately*int64(crowdTime)/int64(since), leastCrowd))
		}
	}
	c.size.Store(size)
	c.lookedAt, c.answered, c.full = time.Now(), answered, 0
}
