package crashguard

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/host/base"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// A kind's code may end the process while it runs on a standby, where no probe is open. So it runs under a mark that outlasts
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

// FollowingMarks keeps the mark.
type FollowingMarks interface {
	// MarkFollowing leaves a number that outlasts the process, and FollowingMark is what the last process left.
	MarkFollowing(mark byte)
	FollowingMark() byte
}

// StandbyMark is set while any goroutine runs a kind's code on a standby.
type StandbyMark struct {
	guard *Guard
	marks FollowingMarks
	// followsDeath says that the last process left the mark.
	followsDeath bool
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

// Wary reports whether each standby must be named in a mark of its own while its code runs, so that a death blames it. m may be nil.
func (m *StandbyMark) Wary() bool {
	return m != nil && m.followsDeath && m.guard.disk.MarkSuspect != nil && m.guard.Young()
}

// Heed returns once any shard may be followed.
func (m *StandbyMark) Heed(ctx context.Context) {
	next := int32(restAll)
	m.found, m.restsUntil = m.marks.FollowingMark(), m.guard.host.Clock.Uptime()+followRest
	switch {
	case m.found == 0:
		next = diedOnce
	case m.found == diedOnce:
		next = restFirstShard
	case m.found >= restFirstShard:
		m.guard.host.Log.Warn("earlier processes ended while they kept other hosts' subjects warm, so this one leaves a shard out", "shard", m.found-restFirstShard, "wait", followRest)
	default:
		m.guard.host.Log.Warn("earlier processes ended while they kept other hosts' subjects warm, so this one waits before it does", "wait", followRest)
		m.marks.MarkFollowing(diedOnce)
		syncx.Sleep(ctx, followRest)
	}
	m.onDeath.Store(next)
}

// Do does work under the mark, on a goroutine that the kinds' code may end.
func (m *StandbyMark) Do(work func()) {
	m.Count(m.atShard, 1)
	var working sync.WaitGroup
	working.Go(work)
	working.Wait()
	m.Count(m.atShard, -1)
}

// TurnTo moves the work of Do to a shard, or reports false if that rests.
func (m *StandbyMark) TurnTo(shard uint32, now time.Duration) bool {
	if m.found == restShard(shard) && now < m.restsUntil {
		return false
	}
	if by := int64(shard) - int64(m.atShard); by != 0 {
		m.atShard = shard
		if m.inKinds.Add(by << 32); m.onDeath.Load() == restFirstShard {
			m.writeMark()
		}
	}
	return true
}

// Count keeps the mark set while any goroutine runs a kind's code on a standby. A follower that rests leaves it alone, and m may be nil.
func (m *StandbyMark) Count(shard uint32, change int64) {
	if m == nil {
		return
	}
	if m.inKinds.Add(change * (int64(shard)<<32 + 1)); m.onDeath.Load() != 0 {
		m.writeMark()
	}
}

// writeMark may wait for the disk, so no lock orders its calls. Whoever writes last finds that it is right.
func (m *StandbyMark) writeMark() {
	for {
		mark := m.markDue()
		if m.marks.MarkFollowing(mark); mark == m.markDue() {
			return
		}
	}
}

func (m *StandbyMark) markDue() byte {
	inside, mark := m.inKinds.Load(), byte(m.onDeath.Load())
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

// HoldUntil keeps the mark set for code that was given up, which may have had a standby. m may be nil.
func (m *StandbyMark) HoldUntil(shard uint32, returned <-chan struct{}) {
	if m == nil {
		return
	}
	m.Count(shard, 1)
	m.guard.host.Goroutines.Go(func() {
		base.Await(m.guard.host.Ctx, returned)
		m.Count(shard, -1)
	})
}
