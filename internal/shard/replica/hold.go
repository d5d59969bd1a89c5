package replica

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/internal/raft/multiraft"
	"github.com/tessel-freight/tessel/internal/storage/store"
)

// Hold keeps a leader from carrying outbox items, and from taking any off its queues. Steps go on.
// The states that all shards pass through while all are held agree on every outbox item.
type Hold struct {
	replica *Replica
	tenure  *tenure
	lapse   *time.Timer
	lift    func()
}

// State is the replica's copy of its shard.
func (r *Replica) State() *store.Shard { return r.state }

// Hold begins a hold, which the caller must end. It lapses after a time, in case the backup has stalled.
func (r *Replica) Hold(atMost time.Duration) (*Hold, error) {
	t := r.tenure.Load()
	if t == nil {
		return nil, multiraft.ErrNotLeader
	}
	t.holds.Add(1)
	lift := sync.OnceFunc(func() {
		t.holds.Add(-1)
		t.outgoing.Ring()
	})
	return &Hold{replica: r, tenure: t, lapse: time.AfterFunc(atMost, lift), lift: lift}, nil
}

// End ends the hold. It fails if an outbox item may have been carried since the hold began.
func (h *Hold) End(ctx context.Context) error {
	unbroken := h.lapse.Stop()
	if h.lift(); !unbroken {
		return errors.New("the hold lapsed")
	}
	if err := h.replica.group.Barrier(ctx); err != nil {
		return err
	}
	if h.replica.tenure.Load() != h.tenure {
		return multiraft.ErrNotLeader
	}
	return nil
}

// held is also true once the tenure has ended, since the next leader may be held.
func (c *outboxRelay) held() bool {
	return c.tenure.holds.Load() > 0 || c.Replica.tenure.Load() != c.tenure
}
