package host

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// A kind's code may end the process while it runs on a standby, where no trial is open. So it runs under a mark that outlasts
// the process. Kills from outside meet that mark too, so the second death in a row rests only the shard that it met, and the
// third all of them. See journal/bugs/two-kills-turned-standbys-off.md.

const (
	// fatalFollows is how many processes in a row must end under the mark before any shard rests.
	fatalFollows = 2
	// These are the marks. Version 4 also wrote 3, and takes any above restAll for that.
	diedOnce, restAll, restFirstShard = 1, fatalFollows, 4
	// followRest is how long a shard that rests is not followed.
	followRest = time.Hour
)

// restShard is the mark that rests one shard. On a large site a few share it.
func restShard(shard uint32) byte { return restFirstShard + byte(shard%(256-restFirstShard)) }

// followMark is a follower's part in that.
type followMark struct {
	// onDeath is the mark to leave, where restFirstShard stands for the shard at hand. It is 0 until following begins.
	onDeath atomic.Int32
	// inKinds counts the goroutines in the kinds' code in its low half, and sums their shards in the high one.
	inKinds atomic.Int64

	// The rest belongs to the follower's goroutine.
	atShard uint32
	// found is the mark that the last process left, which holds until the uptime restsUntil.
	found      byte
	restsUntil time.Duration
}

// heedMark returns once any shard may be followed.
func (f *follower) heedMark(ctx context.Context) {
	h, next := f.host, int32(restAll)
	f.found, f.restsUntil = f.replicas.FollowingMark(), h.clock.Uptime()+followRest
	switch {
	case f.found == 0:
		next = diedOnce
	case f.found == diedOnce:
		next = restFirstShard
	case f.found >= restFirstShard:
		h.log.Warn("earlier processes ended while they kept other hosts' subjects warm, so this one leaves a shard out", "shard", f.found-restFirstShard, "wait", followRest)
	default:
		h.log.Warn("earlier processes ended while they kept other hosts' subjects warm, so this one waits before it does", "wait", followRest)
		f.replicas.MarkFollowing(diedOnce)
		syncx.Sleep(ctx, followRest)
	}
	f.onDeath.Store(next)
}

// inKindsCode does work under the mark, on a goroutine that the kinds' code may end.
func (f *follower) inKindsCode(work func()) {
	f.countInKinds(f.atShard, 1)
	var working sync.WaitGroup
	working.Go(work)
	working.Wait()
	f.countInKinds(f.atShard, -1)
}

// turnTo moves the work of inKindsCode to a shard, or reports false if that rests.
func (f *follower) turnTo(shard uint32) bool {
	if f.found == restShard(shard) && f.now < f.restsUntil {
		return false
	}
	if by := int64(shard) - int64(f.atShard); by != 0 {
		f.atShard = shard
		if f.inKinds.Add(by << 32); f.onDeath.Load() == restFirstShard {
			f.writeMark()
		}
	}
	return true
}

// countInKinds keeps the mark set while any goroutine runs a kind's code on a standby. A follower that rests leaves it alone, and f may be nil.
func (f *follower) countInKinds(shard uint32, change int64) {
	if f == nil {
		return
	}
	if f.inKinds.Add(change * (int64(shard)<<32 + 1)); f.onDeath.Load() != 0 {
		f.writeMark()
	}
}

// writeMark may wait for the disk, so no lock orders its calls. Whoever writes last finds that it is right.
func (f *follower) writeMark() {
	for {
		mark := f.markDue()
		if f.replicas.MarkFollowing(mark); mark == f.markDue() {
			return
		}
	}
}

func (f *follower) markDue() byte {
	inside, mark := f.inKinds.Load(), byte(f.onDeath.Load())
	switch count := uint32(inside); {
	case count == 0:
		return 0
	case mark != restFirstShard:
		return mark
	case count == 1:
		return restShard(uint32(inside >> 32))
	}
	return restAll
}

// markUntil keeps the mark set for code that was given up, which may have had a standby. f may be nil.
func (f *follower) markUntil(shard uint32, returned <-chan struct{}) {
	if f == nil {
		return
	}
	f.countInKinds(shard, 1)
	f.host.goroutines.Go(func() {
		await(f.host.ctx, returned)
		f.countInKinds(shard, -1)
	})
}
