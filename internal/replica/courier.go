package replica

import (
	"context"
	"strings"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/internal/pb"
)

const (
	courierPage = 256
	// courierRetry is how long a queue rests after its destination took nothing.
	courierRetry = 500 * time.Millisecond
	// maxTripBytes bounds the parcels that one shard has on their way to one site, so that a site which is slow or gone holds up no other.
	maxTripBytes = 16 << 20
)

type queueID struct{ from, to, key string }

// courier carries the parcels in a shard's outboxes to the shards that they are
// for. A queue has one trip at a time, always from its front, which keeps it in order.
type courier struct {
	*Replica
	tenure *tenure

	mu        sync.Mutex
	travels   map[queueID]bool
	tripBytes map[string]int
	resting   map[queueID]bool
}

func (r *Replica) carryParcels(ctx context.Context, t *tenure) {
	c := &courier{Replica: r, tenure: t, travels: map[queueID]bool{}, tripBytes: map[string]int{}, resting: map[queueID]bool{}}
	retry := time.NewTicker(courierRetry)
	defer retry.Stop()
	for {
		if err := c.makeRound(ctx); err != nil {
			r.Log.Error("reading the outboxes", "shard", r.shard, "error", err)
		}
		select {
		case <-ctx.Done():
			return
		case <-t.outgoing:
		case <-retry.C:
			c.mu.Lock()
			clear(c.resting)
			c.mu.Unlock()
		}
	}
}

func (c *courier) makeRound(ctx context.Context) error {
	var after *pb.Parcels
	for ctx.Err() == nil {
		page, err := c.state.Outgoing(after, courierPage)
		if err != nil || len(page) == 0 {
			return err
		}
		for _, parcels := range page {
			c.carry(parcels)
		}
		after = page[len(page)-1]
	}
	return nil
}

func (c *courier) carry(parcels *pb.Parcels) {
	id, size := queueID{parcels.From, parcels.GetTo(), parcels.GetKey()}, parcels.SizeVT()
	site, _, _ := strings.Cut(id.to, "/") // Claims of keys have a budget of their own.
	c.mu.Lock()
	wait := c.held() || c.travels[id] || c.resting[id] || c.tripBytes[site] > maxTripBytes
	if !wait {
		c.travels[id] = true
		c.tripBytes[site] += size
	}
	c.mu.Unlock()
	if wait {
		return
	}
	end := func(progress bool) {
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.travels, id)
		if c.tripBytes[site] -= size; c.tripBytes[site] == 0 {
			delete(c.tripBytes, site)
		}
		if progress {
			c.tenure.outgoing.Ring()
		} else {
			c.resting[id] = true
		}
	}
	c.Deliver(parcels, func(delivery *pb.Result) {
		taken := delivery.GetDelivered()
		if taken == nil {
			end(false)
			return
		}
		if c.held() {
			end(true) // They are delivered again, as repeats, when the hold ends.
			return
		}
		command := pb.Encode(&pb.Command{Command: &pb.Command_Delivered{Delivered: taken}})
		whole := delivery.Verdict == pb.Verdict_ACCEPTED
		if !c.submit(command, func(result *pb.Result) { end(whole && result != nil) }) {
			end(false)
		}
	})
}
