package replica

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/shard"
)

const (
	countStalledEvery = time.Second
	// stuckAfter is long enough for the other shard to get over a failover.
	stuckAfter = 10 * time.Second
)

// Stalled counts the work that is not going on, in the shards that this server leads. It reads no disk.
func (s *Set) Stalled() (sum *tesselv1.Stalled) {
	for shard := range s.replicas {
		if r := s.Get(uint32(shard)); r != nil {
			if t := r.tenure.Load(); t != nil {
				sum = sum.Plus(t.stalled.Load())
			}
		}
	}
	return sum
}

func (r *Replica) countStalled(ctx context.Context, t *tenure) {
	for {
		stored, err := r.state.Stalled(r.Clock.Now())
		if err != nil {
			r.Log.Error("counting what is parked", "shard", r.shard, "error", err)
		}
		t.stalled.Store(stored.Plus(t.outboxRelay.stuck()).Plus(r.openLosses()))
		if !syncx.Sleep(ctx, countStalledEvery) {
			return
		}
	}
}

func (q *outgoing) destination() string { return cmp.Or(q.To, fmt.Sprintf("the key %q", q.Key)) }

// reason is empty for a queue that is just on its way.
func (q *outgoing) reason(now time.Duration) string {
	if q.why == "" && now-q.movedAt >= stuckAfter {
		return "its shard does not answer"
	}
	return q.why
}

// resending is the search for a site's lost messages, or else the sending of them.
type resending struct {
	site   string
	search bool
	// keys says that the search is for claims.
	keys bool
	// recheck says that it is that of recheck.go.
	recheck bool
}

// noteResend takes why that work has failed, or nil once it has ended.
func (c *outboxRelay) noteResend(work resending, failure error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if failure == nil {
		delete(c.resends, work)
		return
	}
	if c.resends[work] == nil {
		c.resends[work] = &outgoing{Queue: shard.Queue{From: fmt.Sprint("shard ", c.shard), To: work.site}, movedAt: c.Clock.Uptime()}
	}
	c.resends[work].why = fmt.Sprintf("what %s lost in a restore or an abandonment cannot be sent again yet: %v", work.site, failure)
	if work.recheck {
		c.resends[work].why = fmt.Sprintf("the keys that were used before the upgrade cannot be checked yet: %v", failure)
	}
}

// stuck counts the queues that have not moved for long, and logs one line for those that it had not found so before.
func (c *outboxRelay) stuck() *tesselv1.Stalled {
	now, stalled := c.Clock.Uptime(), new(tesselv1.Stalled)
	var oldest, news outgoing
	count := func(q *outgoing) {
		if now-q.movedAt < stuckAfter {
			return
		}
		stalled.StuckQueues++
		// The same example each time, since a new one is news to the whole site.
		if oldest.From == "" || cmp.Or(cmp.Compare(q.movedAt, oldest.movedAt), cmp.Compare(q.From, oldest.From), cmp.Compare(q.To, oldest.To)) < 0 {
			oldest = *q
		}
		if !q.logged {
			q.logged, news = true, *q
		}
	}
	c.mu.Lock()
	for _, q := range c.queues {
		count(q)
	}
	for _, q := range c.resends {
		count(q)
	}
	c.mu.Unlock()
	if oldest.From != "" {
		stalled.StuckQueueExample = fmt.Sprintf("from %s to %s: %.200s", oldest.From, oldest.destination(), oldest.reason(now))
	}
	if news.From != "" {
		c.Log.Warn("messages are not being delivered", "from", news.From, "to", news.destination(), "reason", news.reason(now), "stuck_queues_in_shard", stalled.StuckQueues)
	}
	return stalled
}

// explain adds to a description why its subject's messages wait, which only the leader knows.
func (c *outboxRelay) explain(answer *pb.Answer) *pb.Answer {
	d := answer.GetDescription()
	for _, u := range d.GetUndelivered() {
		now := c.Clock.Uptime()
		c.mu.Lock()
		if q := c.queues[shard.Queue{From: d.Subject, To: u.GetTo(), Key: u.GetKey()}]; q != nil && q.reason(now) != "" {
			u.Reason, u.StuckMs = q.reason(now), uint64((now - q.movedAt).Milliseconds())
		}
		c.mu.Unlock()
	}
	return answer
}
