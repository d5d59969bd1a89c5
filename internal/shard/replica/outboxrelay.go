package replica

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/platform/fifo"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/shard"
)

const (
	// outboxRelayRetry is how long a queue rests after its destination took nothing.
	outboxRelayRetry = 500 * time.Millisecond
	// maxTripBytes bounds the outbox items that one shard has on their way to one site, so that a site which is slow or gone holds up no other.
	maxTripBytes = 16 << 20
	// A shard asks this many holders of keys at once, each for this long.
	maxAsking  = 256
	holderTime = 2 * time.Second
)

// refusedBackoff spaces the trips to a full inbox or a contested key, each of which goes through the receiver's log.
var refusedBackoff = syncx.Backoff{First: outboxRelayRetry, Last: 4 * time.Second}

// outboxRelay carries the outbox items in a shard's outboxes to the shards that they are
// for. A queue has one trip at a time, always from its front, which keeps it in order.
// It reads a queue only to send it, so queues that are stuck cost the others nothing.
type outboxRelay struct {
	*Replica
	tenure *tenure
	asking chan struct{}
	// These ring when the log has a new era or new forcings for a site, and gapsOpened also as a search goes on.
	gapsOpened syncx.Bell
	searchDue  map[string]syncx.Bell
	lost       lostWork

	mu sync.Mutex
	// Each of the queues is ready, on a trip or resting.
	queues  map[shard.Queue]*outgoing
	routes  map[string]*route
	resting []*outgoing
	// resends has, by restored site, the work of finding what that lost while it fails. No queue shows that until more is sent.
	resends map[resending]*outgoing
	// These have what the log says of each site.
	eras     map[string]uint64
	forcings map[string][]uint64
}

// route is the way to one site. Claims of keys have one of their own.
type route struct {
	ready     fifo.Queue[*outgoing]
	tripBytes int
}

// outgoing is a queue that may hold outbox items.
type outgoing struct {
	shard.Queue
	// claim is set during the first trip of a queue that began with it. That trip needs no reading.
	claim *shard.LoneClaim
	// refilled says that it may have grown since it was read, or since that claim.
	refilled bool
	// changed says the same for a queue whose destination is out of reach, which may also have been discarded.
	changed            bool
	movedAt, restUntil time.Duration
	// These are about the tries since it last moved.
	why      string
	refusals int
	logged   bool
}

func newOutboxRelay(r *Replica, t *tenure) *outboxRelay {
	searchDue := map[string]syncx.Bell{}
	for _, site := range r.otherSites {
		searchDue[site] = syncx.NewBell()
	}
	return &outboxRelay{
		Replica: r, tenure: t, gapsOpened: syncx.NewBell(), searchDue: searchDue,
		asking: make(chan struct{}, maxAsking), queues: map[shard.Queue]*outgoing{}, routes: map[string]*route{}, eras: map[string]uint64{},
		resends: map[resending]*outgoing{}, forcings: map[string][]uint64{},
	}
}

func (r *Replica) carryOutboxItems(ctx context.Context, t *tenure) {
	c := t.outboxRelay
	queues, err := r.state.Queues()
	if err == nil {
		c.eras, err = r.state.OtherSites()
	}
	if err == nil {
		c.forcings, err = r.state.KnownForcings()
	}
	if err != nil {
		r.Log.Error("reading the outboxes", "shard", r.shard, "error", err)
	}
	c.add(queues)
	var gaps sync.WaitGroup
	defer gaps.Wait()
	gaps.Go(func() { finishAtEachRing(ctx, c.gapsOpened, c.closeGaps) })
	for site := range c.searchDue {
		gaps.Go(func() { c.searchWhenDue(ctx, site) })
	}
	retry := time.NewTicker(outboxRelayRetry)
	defer retry.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-t.outgoing:
		case <-retry.C:
			c.endRests()
			c.watchEras()
			c.watchForcings()
		}
		for _, q := range c.takeReady() {
			c.carry(q)
		}
	}
}

// add is told of shard.Applied.Outgoing.
func (c *outboxRelay) add(queues []shard.Queue) {
	now := c.Clock.Uptime()
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, id := range queues {
		if q := c.track(id, now); q != nil {
			c.makeReady(q)
		}
	}
}

// track returns a queue that has grown, unless it is ready, on a trip or resting already.
func (c *outboxRelay) track(id shard.Queue, now time.Duration) *outgoing {
	if known := c.queues[id]; known != nil {
		known.refilled, known.changed = true, true
		return nil
	}
	q := &outgoing{Queue: id, movedAt: now}
	c.queues[id] = q
	return q
}

func (c *outboxRelay) routeOf(q *outgoing) *route {
	site := shard.SiteOf(q.To)
	if c.routes[site] == nil {
		c.routes[site] = new(route)
	}
	return c.routes[site]
}

func (c *outboxRelay) makeReady(q *outgoing) {
	c.routeOf(q).ready.Push(q)
	c.tenure.outgoing.Ring()
}

// takeReady takes a queue from each route that has room, so that a backlog for one site delays no other.
func (c *outboxRelay) takeReady() (queues []*outgoing) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.held() {
		return nil
	}
	for site, way := range c.routes {
		switch {
		case way.ready.Len() == 0 && way.tripBytes == 0:
			delete(c.routes, site)
		case way.ready.Len() > 0 && way.tripBytes <= maxTripBytes:
			q := way.ready.Pop()
			// The trip of a claim reads nothing, so it will not see what has come behind.
			q.refilled, queues = q.refilled && q.claim != nil, append(queues, q)
			c.tenure.outgoing.Ring()
		}
	}
	return queues
}

func (c *outboxRelay) endRests() {
	now := c.Clock.Uptime()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.resting = slices.DeleteFunc(c.resting, func(q *outgoing) bool {
		rested := q.restUntil <= now
		if rested {
			c.makeReady(q)
		}
		return rested
	})
}

// trip is how an attempt to move a queue ended.
type trip struct {
	bytes        int
	moved, empty bool
	// why is set if the queue must rest.
	why *tesselv1.Refusal
	// refused says that it cost the destination an entry of its log.
	refused bool
}

func (c *outboxRelay) carry(q *outgoing) {
	if why := c.Reachable(q.Queue); why != nil && c.wasEmptied(q) {
		c.end(q, trip{empty: true})
		return
	} else if why != nil {
		c.end(q, trip{why: why})
		return
	}
	outboxItems, err := c.front(q)
	switch {
	case err != nil:
		c.end(q, trip{why: refusal.From(err)})
	case outboxItems == nil || c.held():
		c.end(q, trip{empty: outboxItems == nil})
	case q.To != "" && shard.SiteOf(q.To) != shard.SiteOf(q.From):
		c.sendAbroad(q, outboxItems)
	case outboxItems.Gap:
		c.end(q, trip{why: errGap})
	default:
		c.send(q, outboxItems)
	}
}

// wasEmptied reads a queue of messages only if it has changed.
func (c *outboxRelay) wasEmptied(q *outgoing) bool {
	c.mu.Lock()
	changed := q.changed && q.To != ""
	q.changed = false
	c.mu.Unlock()
	if !changed {
		return false
	}
	outboxItems, err := c.front(q)
	return err == nil && outboxItems == nil
}

func (c *outboxRelay) front(q *outgoing) (*pb.OutboxItems, error) {
	if q.claim != nil {
		return q.claim.Front(), nil
	}
	return c.state.Front(q.Queue)
}

func (c *outboxRelay) send(q *outgoing, outboxItems *pb.OutboxItems) {
	bytes := outboxItems.SizeVT()
	c.mu.Lock()
	c.routeOf(q).tripBytes += bytes
	c.mu.Unlock()
	c.deliver(q, outboxItems, bytes)
}

func (c *outboxRelay) deliver(q *outgoing, outboxItems *pb.OutboxItems, bytes int) {
	c.deliverNamed(outboxItems, func(delivery *pb.Result) {
		switch {
		case delivery == nil:
			c.end(q, trip{bytes: bytes, why: errNoAnswer})
		case delivery.Contested != nil:
			c.askHolder(q, outboxItems, bytes, delivery.Contested)
		case delivery.Delivered == nil:
			c.end(q, trip{bytes: bytes, why: refusal.New(refusal.InboxFull, "%s", delivery.Refusal.GetReason()), refused: true})
		case c.held():
			c.end(q, trip{bytes: bytes}) // They are delivered again, as repeats, when the hold ends.
		case grantsAlone(outboxItems, delivery.Delivered):
			c.passGrant(q, bytes, outboxItems.OutboxItems[0].GetClaim(), delivery.Delivered.Verdicts[0].Unstarted, delivery.Delivered)
		default:
			c.record(q, bytes, delivery.Delivered)
		}
	})
}

// askHolder goes on with a trip whose first claim met a holder, and brings that one's word.
func (c *outboxRelay) askHolder(q *outgoing, outboxItems *pb.OutboxItems, bytes int, holder *pb.KeyHolder) {
	started := c.tasks.Go(func(ctx context.Context) {
		word, err := c.holderWord(ctx, holder)
		switch {
		case err != nil:
			c.end(q, trip{bytes: bytes, why: refusal.From(err), refused: true})
		case c.held(): // The word may be newer than a backup's copy of the holder's shard.
			c.end(q, trip{bytes: bytes})
		default:
			again := outboxItems.CloneVT()
			again.Holder = word
			c.deliver(q, again, bytes)
		}
	})
	if !started {
		c.end(q, trip{bytes: bytes, why: errNoAnswer})
	}
}

func (c *outboxRelay) holderWord(ctx context.Context, holder *pb.KeyHolder) (*pb.HolderWord, error) {
	ctx, cancel := context.WithTimeout(ctx, holderTime)
	defer cancel()
	select {
	case c.asking <- struct{}{}:
		defer func() { <-c.asking }()
	case <-ctx.Done():
		return nil, errNoAnswer
	}
	answer, err := c.Ask(ctx, &pb.Query{Query: &pb.Query_Holder{Holder: holder}})
	return answer.GetHolder(), err
}

func grantsAlone(front *pb.OutboxItems, d *pb.Delivered) bool {
	return len(front.OutboxItems) == 1 && len(d.Verdicts) == 1 && d.Verdicts[0].Granted
}

// passGrant offers a lone claim's grant to this server's host, whose step then also takes the claim off its queue.
// Otherwise it goes through the inbox, where a first grant that started no call proves that none will. delivered is nil for a batch's.
func (c *outboxRelay) passGrant(q *outgoing, bytes int, id string, first bool, delivered *pb.Delivered) {
	done := func(recorded, used bool) {
		if recorded {
			c.end(q, trip{bytes: bytes, moved: true})
			return
		}
		d := delivered.CloneVT()
		if d == nil {
			d = q.claim.Granted()
		}
		d.Verdicts[0].Unstarted = first && !used
		c.record(q, bytes, d)
	}
	if c.Grant == nil || !c.Grant(q.From, id, first, done) {
		done(false, false)
	}
}

// record has the sender's shard take delivered outbox items off their queue.
func (c *outboxRelay) record(q *outgoing, bytes int, d *pb.Delivered) {
	if c.tenure.format.Load() < commitment.ReleasesEarly { // The key's shard may have heard first that the upgrade is finished.
		d = d.CloneVT()
		for _, verdict := range d.Verdicts {
			verdict.Unstarted = false
		}
	}
	unrecorded := trip{bytes: bytes, why: errUnrecorded}
	submitted := c.submit(pb.Encode(&pb.Command{Command: &pb.Command_Delivered{Delivered: d}}), func(result *pb.Result) {
		if result == nil || result.Verdict != pb.Verdict_ACCEPTED {
			c.end(q, unrecorded)
		} else {
			c.end(q, trip{bytes: bytes, moved: true})
		}
	})
	if !submitted {
		c.end(q, unrecorded)
	}
}

var (
	errNoAnswer   = refusal.New(refusal.Unavailable, "its shard does not answer")
	errUnrecorded = refusal.New(refusal.Unavailable, "the sender's shard cannot record the delivery")
)

func (c *outboxRelay) end(q *outgoing, t trip) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if t.bytes > 0 {
		way := c.routeOf(q)
		if way.tripBytes -= t.bytes; way.ready.Len() > 0 {
			c.tenure.outgoing.Ring()
		}
	}
	if t.moved && q.claim != nil && !q.refilled {
		delete(c.queues, q.Queue)
		return
	}
	now := c.Clock.Uptime()
	if q.claim = nil; t.moved {
		q.movedAt, q.why, q.refusals, q.logged = now, "", 0, false
	}
	switch {
	case t.why != nil:
		q.why, q.restUntil = t.why.Reason, now
		if t.refused {
			q.refusals++
			q.restUntil += refusedBackoff.After(q.refusals) - outboxRelayRetry
		}
		c.resting = append(c.resting, q)
	case t.empty && !q.refilled:
		delete(c.queues, q.Queue)
	default:
		c.makeReady(q)
	}
}
