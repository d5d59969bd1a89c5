package replica

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/platform/threads"
	"github.com/tessel-freight/tessel/internal/raft/multiraft"
	"github.com/tessel-freight/tessel/internal/shard"
)

const (
	// compareEvery is about how often a shard's replicas compare one slice.
	compareEvery = 10 * time.Second
	// hurriedEvery spaces the slices by which all the shards that a server leads check their copies.
	hurriedEvery = 100 * time.Millisecond
)

// comparison is a replica's part in comparing its shard's copies.
type comparison struct {
	// bookmark comes from the log, so that a new leader goes on from there.
	bookmark atomic.Pointer[pb.Bookmark]
	// due is the slice that the leader is about to propose.
	due atomic.Pointer[pb.Slice]
	// slicedAt is the uptime at which this replica last met a slice in the log.
	slicedAt atomic.Int64
	// busy is full while a digest is made.
	busy chan struct{}
	// hurried rings when a copy waits for the next slice, and hurry paces those.
	hurried syncx.Bell
	hurry   *rate.Limiter
	// keysDoubted rings when the next slice is to cover all the keys that are not sealed.
	keysDoubted syncx.Bell
	// rowsDoubted has rows for the next slice, which another replica has and this one may lack.
	rowsDoubted chan [][]byte
	// runningSumDoubtedAt is the uptime at which this leader last had the running checksums compared for a grant.
	runningSumDoubtedAt atomic.Int64
	// agreedAt is the last index at which another replica gave the same digest, and agreed fires when that moves.
	agreedAt atomic.Uint64
	agreed   syncx.Signal

	// doubted rings when this replica may not lead as it is, and weighed when unvouched is set anew.
	doubted, weighed      syncx.Bell
	unvouched, verdictDue atomic.Bool
	// unprovenInTerm is the last term in which it gave up waiting for a voucher.
	unprovenInTerm atomic.Uint64
	// compared has the boot of each follower whose running checksum this replica, as leader, has had compared.
	compared map[multiraft.NodeID]uint64
	// spentTerm is the last whose tenure a doubt has ended. A term has only one.
	spentTerm atomic.Uint64
}

// open takes the rules of the state that the replica found on its disk.
func (c *comparison) open(rules uint32) {
	c.busy, c.doubted, c.weighed, c.hurried = make(chan struct{}, 1), syncx.NewBell(), syncx.NewBell(), syncx.NewBell()
	c.compared, c.keysDoubted = map[multiraft.NodeID]uint64{}, syncx.NewBell()
	c.rowsDoubted = make(chan [][]byte, 1)
	c.unvouched.Store(shard.LeavesRunningSum(rules))
}

// Hurry has a shard's leader compare its next slice soon.
func (s *Set) Hurry(shard uint32) {
	if r := s.Get(shard); r != nil && r.tenure.Load() != nil {
		r.comparison.hurried.Ring()
	}
}

// CompareKeys has a leader's next slice come soon, and cover all the keys that are not sealed.
func (r *Replica) CompareKeys() { r.comparison.keysDoubted.Ring() }

// haste is why a slice comes early.
type haste struct {
	copied, keys bool
	broken       *pb.Stretch
	rows         [][]byte
}

// awaitSlice reports false if the tenure ends before the next slice is due.
func (r *Replica) awaitSlice(ctx context.Context) (why haste, due bool) {
	c := &r.comparison
	select {
	case <-ctx.Done():
		return why, false
	case <-time.After(compareEvery/2 + rand.N(compareEvery)):
		return why, true
	case <-c.hurried:
		why.copied = true
	case <-c.keysDoubted:
		why.keys = true
	case why.broken = <-r.state.Broken():
	case why.rows = <-c.rowsDoubted:
	}
	return why, c.hurry.Wait(ctx) == nil
}

// compareSlices puts one slice after another in the log, for every replica to digest at that very entry.
func (r *Replica) compareSlices(ctx context.Context, _ *tenure) {
	for why, due := r.awaitSlice(ctx); due; why, due = r.awaitSlice(ctx) {
		var slice *pb.Slice
		if r.state.InspectLive(func(tables shard.Reader) (err error) {
			slice, err = shard.NextSlice(tables, r.comparison.bookmark.Load())
			return err
		}) != nil {
			return // The store has failed, or the shard was dropped.
		}
		slice.Keys = append(slice.Keys, why.rows...)
		if why.broken != nil {
			slice.Stretches = append(slice.Stretches, why.broken)
		}
		// A lap names only the keys that the leader has. A copy that lacks the same ones must not become a voice by it.
		if why.keys || why.copied && slice.To.Lap != slice.From.Lap {
			slice.Keys = append(slice.Keys, r.state.KeyGenerations().LiveRows()...)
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
	} else {
		c.slicedAt.Store(int64(r.Clock.Uptime()))
		if c.bookmark.Store(slice.To.CloneVT()); len(c.busy) > 0 {
			return
		}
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
			threads.GiveWay(r.tasks.Context())
			digest, err = shard.Digest(tables, slice)
			return err
		}) == nil && r.tasks.Context().Err() == nil {
			digest.Shard, digest.Index = r.shard, index
			r.Digested(digest, slice, lap)
		}
	})
	<-viewing.Done()
}
