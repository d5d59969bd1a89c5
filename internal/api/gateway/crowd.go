package gateway

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// A server whose cores are full works on as much as it has finished in the last crowdTime. Longer waits let leases lapse and callers try again, which is more work.
// It reads its busy streams no faster than that allows, so the rest waits with its caller, where it costs no work and none of the server's memory.
// A request that comes alone cannot wait so, and is refused. See journal/a-starved-site.md.
const (
	crowdTime = 100 * time.Millisecond
	// crowdRequests in flight keep any server busy, and more would only wait.
	crowdRequests = 8 << 10
	// Under smallCrowd batches get small, so it takes up to smallTime to finish one. leastCrowd is added to that, so that a crowd can grow.
	smallCrowd, leastCrowd = 1024, 32
	smallTime              = 200 * time.Millisecond
	// After calmTime with no crowd, a server starts from firstCrowd and what it has lately finished in firstTime. It cannot know that it is able
	// to do more, but the crowd multiplies each time that it is answered. Over crowdPerCore at once could keep a core from its heartbeats.
	calmTime, firstTime      = 2 * time.Second, 500 * time.Millisecond
	firstCrowd, crowdPerCore = 256, 2048
	// A server whose cores are full refuses requests that come alone while it has over refusedTime of work.
	refusedTime = time.Second
	// A stream with under fewRequests in flight is held back only for commitments, and one with under fewestRequests never. Both shrink with a small crowd.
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
	// waiting counts the streams that are held back. alone counts the calls with one request, which together have a stream's share.
	waiting, alone atomic.Int64
	// size is how many requests make a crowd. tooMany is 0 unless the cores were full for the last one.
	size, tooMany atomic.Int64
	// glanceAfter and inheritsUntil are measured from began.
	glanceAfter, inheritsUntil atomic.Int64
	began                      time.Time
	// The size after a calm lies between these.
	first, firstMost int64
	// These may be nil.
	cores   env.Cores
	settler Settler

	// mu guards when there was last a crowd, when the answers were last counted, and how many there had been.
	mu                  sync.Mutex
	crowdedAt, lookedAt time.Time
	answered            int64
	// before is the rate until then.
	before throughput
	// full is how many more of the looks since then found the cores full than not.
	full int
}

// throughput is requests a second.
type throughput int64

func (r throughput) in(span time.Duration) int64 { return int64(r) * int64(span) / int64(time.Second) }

// crowd is what a server with this rate works on while its cores are full.
func (r throughput) crowd() int64 {
	return max(r.in(crowdTime), min(leastCrowd+r.in(smallTime), smallCrowd))
}

func newCrowd(cores env.Cores) *crowd {
	c := &crowd{cores: cores, first: crowdRequests, firstMost: crowdRequests, began: time.Now()}
	if cores != nil {
		count, _ := cores()
		c.first, c.firstMost = firstCrowd, crowdPerCore*int64(count)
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
func (c *crowd) share(others int64) int64 { return max(c.size.Load()/(others+1), c.few()) }

func (c *crowd) few() int64 { return min(fewRequests, c.size.Load()/4) }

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
	return settling >= size/2 && crowd+settling >= size && stream.moving.open() >= max(c.few()/(others+2), c.few()*fewestRequests/fewRequests)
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
		c.glance(server, false)
		return false
	}
	c.look(server.requests.ended.Load(), true)
	waiting := c.waiting.Add(1)
	defer c.waiting.Add(-1)
	for c.holdsBack(stream, waiting-1) && syncx.Sleep(ctx, min(time.Duration(waiting)*crowdPoll, longPoll)) {
		c.look(server.requests.ended.Load(), true)
		stream.moving.age(server.requests.ended.Load(), c.counted.Load().open()-stream.inFlight.requests.open())
		waiting = c.waiting.Load()
	}
	return true
}

// refuse returns nil if a request that comes alone may start.
func (c *crowd) refuse(server *load) *tesselv1.Refusal {
	work := c.counted.Load().open() + c.settling()
	c.glance(server, work >= c.size.Load())
	if tooMany := c.tooMany.Load(); tooMany > 0 && work > tooMany && c.alone.Load() > c.share(c.waiting.Load()+1) {
		return refusal.New(refusal.Overloaded, "this server has over a second's work, and no core to spare")
	}
	return nil
}

// glance is look for those who do not wait, and so may be many.
func (c *crowd) glance(server *load, crowded bool) {
	now, after := int64(time.Since(c.began)), c.glanceAfter.Load()
	if now >= after && c.glanceAfter.CompareAndSwap(after, now+int64(longPoll)) {
		c.look(server.requests.ended.Load(), crowded)
	}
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
func (c *crowd) piece() int { return int(max(c.size.Load()-c.settling(), c.few()) / 2) }

// look sizes the crowd, and gives it up if it is stuck.
func (c *crowd) look(answered int64, crowded bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	since, calmFor, lately := now.Sub(c.lookedAt), now.Sub(c.crowdedAt), answered-c.answered
	if c.waiting.Load() > 0 { // A stream may look late, for want of a core.
		crowded, calmFor = true, 0
	}
	if crowded {
		if c.crowdedAt = now; c.cores.Full() {
			c.full++
		} else {
			c.full--
		}
	}
	size, achieved := c.size.Load(), throughput(lately*int64(time.Second)/int64(max(since, crowdTime)))
	// A crowd that has just formed begins a new count.
	allAlong := calmFor < stuckTime
	if since < stuckTime && (allAlong || !crowded) {
		if c.tooMany.Load() == 0 {
			c.size.Store(min(max(size, min(achieved.in(firstTime), c.firstMost), achieved.crowd()), crowdRequests))
		}
		return
	}
	switch {
	case calmFor >= calmTime:
		size = min(c.first+max(achieved, c.before).in(firstTime), c.firstMost)
		c.tooMany.Store(0)
	case !allAlong:
		size = max(size, achieved.crowd())
	case c.full > 0:
		size = min(2*size, achieved.crowd())
		c.tooMany.Store(size + achieved.in(refusedTime))
	case c.full < 0:
		size *= 2
		c.tooMany.Store(0)
	}
	if c.inheriting() {
		size = max(size, c.inherited())
	}
	size = min(size, crowdRequests)
	if crowded && allAlong && since < 2*stuckTime && lately < size/stuckShare {
		c.counted.Store(new(tally))
	}
	c.size.Store(size)
	c.lookedAt, c.answered, c.before, c.full = now, answered, achieved, 0
}

// inherit makes room for the requests that a shard's callers are about to send again. What the server has finished
// lately says nothing of those, and each instalment would wait for the answers to the last.
func (c *crowd) inherit() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.inheritsUntil.Store(int64(time.Since(c.began) + stuckTime))
	c.size.Store(max(c.size.Load(), c.inherited()))
}

func (c *crowd) inheriting() bool { return int64(time.Since(c.began)) < c.inheritsUntil.Load() }

// inherited is nothing for a server whose cores are known to be full.
func (c *crowd) inherited() int64 {
	if c.tooMany.Load() > 0 {
		return 0
	}
	return min(c.firstMost/2, crowdRequests)
}

// leadsMore reports whether a server's new routes name it for a shard that its last did not.
func leadsMore(last, routes *tesselv1.Routes) bool {
	for shard, leader := range routes.GetLeaders() {
		if leader >= 0 && leader == routes.Self && shard < len(last.GetLeaders()) && last.Leaders[shard] != last.Self {
			return true
		}
	}
	return false
}
