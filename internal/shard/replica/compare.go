package replica

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/shard"
)

// compareEvery is about how often a shard's replicas compare one slice.
const compareEvery = 10 * time.Second

// comparison is a replica's part in comparing its shard's copies.
type comparison struct {
	// bookmark comes from the log, so that a new leader goes on from there.
	bookmark atomic.Pointer[pb.Bookmark]
	// due is the slice that the leader is about to propose.
	due atomic.Pointer[pb.Slice]
	// busy is full while a digest is made.
	busy chan struct{}

	// doubted rings when this replica may not lead as it is, and weighed when unvouched is set anew.
	doubted, weighed     syncx.Bell
	unvouched, trailsDue atomic.Bool
	// unprovenInTerm is the last term in which it gave up waiting for a voucher.
	unprovenInTerm atomic.Uint64
}

// open takes the rules of the state that the replica found on its disk.
func (c *comparison) open(rules uint32) {
	c.busy, c.doubted, c.weighed = make(chan struct{}, 1), syncx.NewBell(), syncx.NewBell()
	c.unvouched.Store(shard.LeavesTrail(rules))
}

// compareSlices puts one slice after another in the log, for every replica to digest at that very entry.
func (r *Replica) compareSlices(ctx context.Context, _ *tenure) {
	for syncx.Sleep(ctx, compareEvery/2+rand.N(compareEvery)) {
		var slice *pb.Slice
		if r.state.InspectLive(func(tables shard.Reader) (err error) {
			slice, err = shard.NextSlice(tables, r.comparison.bookmark.Load())
			return err
		}) != nil {
			return // The store has failed, or the shard was dropped.
		}
		r.comparison.due.Store(slice)
		r.group.Notify()
	}
}

// digest holds up the next Apply only until it has a view of the shard. A replica
// that is still busy with an earlier slice, as when it catches up, skips this one, unless a leader waits for it.
func (r *Replica) digest(index uint64, slice *pb.Slice) {
	c, lap := &r.comparison, slice.From.GetLap()
	if slice.From == nil {
		lap = c.bookmark.Load().GetLap()
	} else if c.bookmark.Store(slice.To.CloneVT()); len(c.busy) > 0 {
		return
	}
	select {
	case c.busy <- struct{}{}:
	case <-r.tasks.Context().Done():
		return
	}
	viewing, viewed := context.WithCancel(r.tasks.Context())
	r.tasks.Go(func(context.Context) {
		defer func() { <-c.busy }()
		defer viewed()
		var digest *pb.Digest
		if r.state.InspectLive(func(tables shard.Reader) (err error) {
			viewed()
			digest, err = shard.Digest(tables, slice)
			return err
		}) == nil && r.tasks.Context().Err() == nil {
			digest.Shard, digest.Index = r.shard, index
			r.Digested(digest, lap)
		}
	})
	<-viewing.Done()
}
