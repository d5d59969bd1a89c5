package standby

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// This file shares out the memory for standbys. Any load costs a read, however small its state. So for each
// byte a small standby saves the most time, and the kind with the largest gives way first.

const (
	// Of shedAmong standbys, the one whose subject has been idle longest is shed.
	shedAmong = 8
	// sweptAtOnce bounds one sweep of one kind's standbys in one shard.
	sweptAtOnce = 4096
	// New standbys leave one part in spareRoom of the budget for others to grow into.
	spareRoom = 16
	// coldFor is how long the status says that a kind went without standbys.
	coldFor = time.Minute
)

// standing is what a host keeps of one kind's standbys.
type standing struct {
	count, bytes atomic.Int64
	// Until these uptimes, the status says that it lacks memory, or time to follow its events.
	crampedUntil, costlyUntil atomic.Int64
}

func (s *standing) meanBytes() int64 { return s.bytes.Load() / max(s.count.Load(), 1) }

func (set *Set) noteCold(until *atomic.Int64) { until.Store(set.SweptAt.Load() + int64(coldFor)) }

// ColdKinds counts those that have lately gone without standbys, and says why the first did.
func (set *Set) ColdKinds() (count uint64, example string) {
	now := set.SweptAt.Load()
	for name, k := range set.kinds {
		why := "too little cache_mib for its states"
		if k.standing.crampedUntil.Load() <= now {
			if why = "too little time to follow its events"; k.standing.costlyUntil.Load() <= now {
				continue
			}
		}
		if text := fmt.Sprintf("%s: %s has %s", name, set.Self.Name, why); count == 0 || text < example {
			example = text
		}
		count++
	}
	return count, example
}

// room is what the awake subjects and the standbys leave of the host's budget. Awake subjects go first.
func (set *Set) room() int64 { return set.Memory.Bytes - set.AwakeBytes.Load() - set.bytes.Load() }

// heaviestKind returns nil if there are no standbys.
func (set *Set) heaviestKind() (heaviest *followedKind, meanBytes int64) {
	for _, k := range set.kinds {
		if mean := k.standing.meanBytes(); mean > meanBytes {
			heaviest, meanBytes = k, mean
		}
	}
	return heaviest, meanBytes
}

// hasRoomFor reports whether a kind may have one more standby, if need be in place of a much heavier kind's.
func (set *Set) hasRoomFor(k *followedKind) bool {
	if set.room() >= set.Memory.Bytes/spareRoom {
		return true
	}
	heaviest, meanBytes := set.heaviestKind()
	if heaviest != k && meanBytes > 2*max(k.standing.meanBytes(), overheadBytes+2*k.Size.Bytes()) {
		set.Shed()
		return true
	}
	set.noteCold(&k.standing.crampedUntil)
	return false
}

// Shed drops some from each shard in turn, until they fit.
func (set *Set) Shed() {
	for misses := 0; misses < len(set.shards) && set.room() < 0; {
		k, _ := set.heaviestKind()
		if misses++; set.shards[set.shedTurn.Add(1)%uint64(len(set.shards))].shed(k) {
			set.noteCold(&k.standing.crampedUntil)
			misses = 0
		}
	}
}

// shed drops one of a kind, and reports whether it could.
func (t *Shard) shed(k *followedKind) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	var idlest *Standby
	list, from := t.byKind[k], rand.IntN(1<<30)
	for i := range min(len(list), shedAmong) {
		other := list[(from+i)%len(list)]
		if !other.claim() {
			continue
		}
		if idlest == nil || other.steppedAt < idlest.steppedAt {
			idlest, other = other, idlest
		}
		if other != nil {
			other.claimed.Store(false)
		}
	}
	if idlest != nil {
		t.drop(idlest)
	}
	return idlest != nil
}

// Sweep drops those of subjects that have long been idle. It takes a few sweeps to go round many.
func (t *Shard) Sweep() {
	since := time.Duration(t.SweptAt.Load()) - t.Memory.Idle
	t.mu.Lock()
	defer t.mu.Unlock()
	t.sweeps++
	for _, list := range t.byKind {
		from := t.sweeps % (len(list)/sweptAtOnce + 1) * sweptAtOnce
		// A drop fills its place from the end.
		for i := min(from+sweptAtOnce, len(list)) - 1; i >= from; i-- {
			if kept := list[i]; !kept.claim() {
				continue
			} else if kept.steppedAt < since {
				t.drop(kept)
			} else {
				kept.claimed.Store(false)
			}
		}
	}
}
