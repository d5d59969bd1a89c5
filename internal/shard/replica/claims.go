package replica

import (
	"slices"
	"sync"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/shard"
)

// While a server has a batch of claims on its way to one shard it gathers the next, which only leaves before the answer once it is large.
// So a lone claim leaves at once, and batches grow with the load.
const (
	claimBatchesAtOnce = 4
	largeBatchOfClaims = 32
	mostClaimsInBatch  = 512
)

// claimTrip is the first trip of a queue that began with a claim.
type claimTrip struct {
	*outboxRelay
	queue *outgoing
}

func (t claimTrip) bytes() int {
	return len(t.queue.From) + len(t.queue.Key) + len(t.queue.claim.Commitment)
}

// addClaims is told of shard.Applied.Claims. Those that cannot join a batch now go like any other outbox item.
func (c *outboxRelay) addClaims(claims []shard.LoneClaim) {
	now, trips := c.Clock.Uptime(), make([]claimTrip, 0, len(claims))
	batches := shard.BatchesClaims(c.tenure.format.Load()) && !c.held()
	claims = slices.Clone(claims)
	c.mu.Lock()
	for i := range claims {
		claim := &claims[i]
		q := c.track(claim.Queue(), now)
		if q == nil {
			continue
		}
		q.claim = claim
		if way, t := c.routeOf(q), (claimTrip{c, q}); batches && way.tripBytes <= maxTripBytes && c.Reachable(q.Queue) == nil {
			way.tripBytes, trips = way.tripBytes+t.bytes(), append(trips, t)
		} else {
			c.makeReady(q)
		}
	}
	c.mu.Unlock()
	c.claims.send(trips)
}

// answered leaves a claim that was not granted to a trip of its own, which can ask the key's holder and bring a denial.
func (t claimTrip) answered(granted, first bool) {
	q, bytes := t.queue, t.bytes()
	switch {
	case !granted || t.held():
		t.end(q, trip{bytes: bytes})
	default:
		t.passGrant(q, bytes, q.claim.Commitment, first, nil)
	}
}

// claimBatches gathers the claims of all the shards that a server leads, by the shard of their keys.
type claimBatches []claimsTo

type claimsTo struct {
	mu       sync.Mutex
	waiting  []claimTrip
	underWay int
}

func (b claimBatches) send(trips []claimTrip) {
	var begun []uint32
	for _, t := range trips {
		id := subject.Shard(t.queue.Key, len(b))
		to := &b[id]
		to.mu.Lock()
		if to.waiting = append(to.waiting, t); len(to.waiting) == 1 || len(to.waiting) == largeBatchOfClaims {
			begun = append(begun, id)
		}
		to.mu.Unlock()
	}
	for _, id := range begun {
		b[id].sendNext(id, 0)
	}
}

// sendNext is told how many batches have just been answered.
func (to *claimsTo) sendNext(id uint32, answered int) {
	for trips := to.take(answered); len(trips) > 0; trips = to.take(0) {
		n := len(trips)
		names := make([]string, 3*n)
		claims := &pb.Claims{Keys: names[:n], Subjects: names[n : 2*n], Commitments: names[2*n:]}
		for i, t := range trips {
			claims.Keys[i], claims.Subjects[i], claims.Commitments[i] = t.queue.Key, t.queue.From, t.queue.claim.Commitment
		}
		trips[0].Submit(id, &pb.Command{Command: &pb.Command_Claims{Claims: claims}}, to.onAnswer(id, trips))
	}
}

func (to *claimsTo) onAnswer(id uint32, trips []claimTrip) func(*pb.Result) {
	return func(result *pb.Result) {
		to.sendNext(id, 1)
		granted := result.GetGranted()
		for i, t := range trips {
			t.answered(i < len(granted) && granted[i], result.GetFirstGrants())
		}
	}
}

func (to *claimsTo) take(answered int) (trips []claimTrip) {
	to.mu.Lock()
	defer to.mu.Unlock()
	to.underWay -= answered
	if gathers := to.underWay > 0 && len(to.waiting) < largeBatchOfClaims; gathers || to.underWay == claimBatchesAtOnce || len(to.waiting) == 0 {
		return nil
	}
	to.underWay++
	if trips, to.waiting = to.waiting, nil; len(trips) > mostClaimsInBatch {
		trips, to.waiting = trips[:mostClaimsInBatch], trips[mostClaimsInBatch:]
	}
	return trips
}
