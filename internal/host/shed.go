package host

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

func (h *Host) noteCold(until *atomic.Int64) { until.Store(h.sweptAt.Load() + int64(coldFor)) }

// coldKinds counts those that have lately gone without standbys, and says why the first did.
func (h *Host) coldKinds() (count uint64, example string) {
	now := h.sweptAt.Load()
	for name, k := range h.kinds {
		why := "too little cache_mib for its states"
		if k.standing.crampedUntil.Load() <= now {
			if why = "too little time to follow its events"; k.standing.costlyUntil.Load() <= now {
				continue
			}
		}
		if text := fmt.Sprintf("%s: %s has %s", name, h.self.Name, why); count == 0 || text < example {
			example = text
		}
		count++
	}
	return count, example
}

// standbyRoom is what the awake subjects and the standbys leave of the host's budget. Awake subjects go first.
func (h *Host) standbyRoom() int64 { return h.memory.Bytes - h.bytes.Load() - h.standbyBytes.Load() }

// heaviestKind returns nil if there are no standbys.
func (h *Host) heaviestKind() (heaviest *hostedKind, meanBytes int64) {
	for _, k := range h.kinds {
		if mean := k.standing.meanBytes(); mean > meanBytes {
			heaviest, meanBytes = k, mean
		}
	}
	return heaviest, meanBytes
}

// hasRoomFor reports whether a kind may have one more standby, if need be in place of a much heavier kind's.
func (h *Host) hasRoomFor(k *hostedKind) bool {
	if h.standbyRoom() >= h.memory.Bytes/spareRoom {
		return true
	}
	heaviest, meanBytes := h.heaviestKind()
	if heaviest != k && meanBytes > 2*max(k.standing.meanBytes(), standbyBytes+2*k.size.bytes.Load()) {
		h.shedStandbys()
		return true
	}
	h.noteCold(&k.standing.crampedUntil)
	return false
}

// shedStandbys drops some from each shard in turn, until they fit.
func (h *Host) shedStandbys() {
	for misses := 0; misses < len(h.tables) && h.standbyRoom() < 0; {
		k, _ := h.heaviestKind()
		if misses++; h.tables[h.shedTurn.Add(1)%uint64(len(h.tables))].standbys.shed(k) {
			h.noteCold(&k.standing.crampedUntil)
			misses = 0
		}
	}
}

// shed drops one of a kind, and reports whether it could.
func (s *standbys) shed(k *hostedKind) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	var idlest *standby
	list, from := s.byKind[k], rand.IntN(1<<30)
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
		s.drop(idlest)
	}
	return idlest != nil
}

// sweepStandbys drops those of subjects that have long been idle. It takes a few sweeps to go round many.
func (t *table) sweepStandbys() {
	s, since := &t.standbys, time.Duration(t.host.sweptAt.Load())-t.host.memory.Idle
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sweeps++
	for _, list := range s.byKind {
		from := s.sweeps % (len(list)/sweptAtOnce + 1) * sweptAtOnce
		// A drop fills its place from the end.
		for i := min(from+sweptAtOnce, len(list)) - 1; i >= from; i-- {
			if kept := list[i]; !kept.claim() {
				continue
			} else if kept.steppedAt < since {
				s.drop(kept)
			} else {
				kept.claimed.Store(false)
			}
		}
	}
}
