package replica

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/internal/consensus"
	"github.com/tessel-freight/tessel/internal/store"
)

// maxHold ends a hold whose backup has stalled.
const maxHold = 5 * time.Second

// Hold keeps a leader from carrying parcels, and from taking any off its queues. Steps go on.
// Copies of all shards that are made while all are held agree on every parcel.
type Hold struct {
	replica *Replica
	tenure  *tenure
	lapse   *time.Timer
	lift    func()
}

// Flush writes a checkpoint, so that an Export soon after has little to write.
func (r *Replica) Flush() error { return r.state.Flush() }

// Hold begins a hold, which the caller must end.
func (r *Replica) Hold() (*Hold, error) {
	t := r.tenure.Load()
	if t == nil {
		return nil, consensus.ErrNotLeader
	}
	t.holds.Add(1)
	lift := sync.OnceFunc(func() {
		t.holds.Add(-1)
		t.outgoing.Ring()
	})
	return &Hold{replica: r, tenure: t, lapse: time.AfterFunc(maxHold, lift), lift: lift}, nil
}

// Export streams a copy with all that was saved before the call. The caller must close it.
func (h *Hold) Export(ctx context.Context) (store.Mark, io.ReadCloser, error) {
	if err := h.replica.group.Barrier(ctx); err != nil {
		return store.Mark{}, nil, err
	}
	return h.replica.state.Export()
}

// End ends the hold. It fails if a parcel may have been carried since the hold began.
func (h *Hold) End(ctx context.Context) error {
	unbroken := h.lapse.Stop()
	if h.lift(); !unbroken {
		return errors.New("the hold lapsed")
	}
	if err := h.replica.group.Barrier(ctx); err != nil {
		return err
	}
	if h.replica.tenure.Load() != h.tenure {
		return consensus.ErrNotLeader
	}
	return nil
}

// held is also true once the tenure has ended, since the next leader may be held.
func (c *courier) held() bool {
	return c.tenure.holds.Load() > 0 || c.Replica.tenure.Load() != c.tenure
}
