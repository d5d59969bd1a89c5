package store

import (
	"context"
	"sync/atomic"

	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/platform/threads"
)

// bounds are the sizes that decide when a store writes. Tests make them small.
type bounds struct {
	// recent is how much all shards together hold in memory before the largest
	// writes a checkpoint. As each then starts from nothing, a round of checkpoints
	// covers twice as much. One that expects a seal waits
	// until they hold half as much again. Apply waits at a further half.
	recent int64
	// cache is for the heads, lanes and slips of all shards together.
	cache int64
	// slips is how much they may take together however few heads are cached.
	slips int64
	// filters is for those of all shards' sorted runs.
	filters int64
	// blocks is how far the block cache may grow.
	blocks                 int64
	entryLogFile, slipFile int64
	smallTable             int
}

// So many bytes of cached heads earn a shard so many for slips.
const headParts, slipParts = 15, 7

func (s *Store) shareOf(bytes int64) int64 { return bytes / max(1, s.count.Load()) }

// headRoom is how much each shard's machine may cache.
func (s *Store) headRoom() int64 {
	return s.shareOf(s.bounds.cache) * headParts / (headParts + slipParts)
}

// slipRoom grows with a shard's subjects, as the cost of filing does, so each step's share of that cost stays the same.
func (s *Store) slipRoom(headBytes int) int64 {
	return max(s.shareOf(s.bounds.slips), int64(headBytes)*slipParts/headParts)
}

// checkpointers is how many checkpoints may be written at a time, if one is not enough.
const checkpointers = 3

// memory keeps what shards hold between checkpoints within its bound.
type memory struct {
	bound int64
	held  atomic.Int64
	// writing counts the checkpointers that are at work.
	writing atomic.Int64
	// crowded wakes a checkpointer.
	crowded syncx.Bell
	freed   syncx.Signal
	intake  atomic.Int64
	// These are as in Store.AwaitSeals.
	awaitsSeals atomic.Bool
	sealDue     syncx.Bell
}

// shardBound keeps one busy shard's checkpoints small.
func (m *memory) shardBound() int64 { return m.bound / 4 }

// due reports whether a checkpoint should start, if the largest shard that is writing none has this size.
func (m *memory) due(size int64, expectsSeal bool) bool {
	// Another starts only if those under way fall behind.
	all, one := m.bound+m.writing.Load()*m.bound/(4*checkpointers), m.shardBound()
	if expectsSeal {
		all, one = all+m.sealRoom(), one+m.sealRoom()/4
	}
	return m.held.Load() > all || size > one
}

// short reports whether a shard of this size is due for a seal or a checkpoint, if it is the largest.
func (m *memory) short(size int64) bool { return m.held.Load() > m.bound || size > m.shardBound() }

// sealRoom is for what arrives while segments are being made.
func (m *memory) sealRoom() int64 {
	if m.awaitsSeals.Load() {
		return m.bound / 2
	}
	return 0
}

// take counts more memory for a shard, whose active table then has that size.
func (m *memory) take(more, size int64) {
	m.held.Add(more)
	m.intake.Add(more)
	if m.short(size) {
		m.crowded.Ring()
		m.sealDue.Ring()
	}
}

func (m *memory) free(size int64) {
	m.held.Add(-size)
	m.freed.Fire()
}

// awaitRoom holds up a writer while the disk is too far behind.
func (m *memory) awaitRoom(ctx context.Context) {
	full := func() bool { return m.held.Load() > m.bound+m.bound/2+m.sealRoom() && ctx.Err() == nil }
	for full() {
		if freed := m.freed.Next(); full() {
			select {
			case <-freed:
			case <-ctx.Done():
			}
		}
	}
}

// checkpointWhenCrowded runs until the store ends.
func (s *Store) checkpointWhenCrowded() {
	for {
		select {
		case <-s.ended.Done():
			return
		case <-s.memory.crowded:
		}
		for largest := s.claimLargest(); largest != nil; largest = s.claimLargest() {
			threads.GiveWay(s.ended)
			// A failure has ended the store, unless the shard was dropped.
			_ = largest.Flush()
			largest.claimed.Store(false)
			s.memory.writing.Add(-1)
		}
	}
}

// claimLargest picks the shard that should write a checkpoint now, if one should.
func (s *Store) claimLargest() (largest *Shard) {
	s.mu.Lock()
	defer s.mu.Unlock()
	most := int64(0)
	for _, candidate := range s.shards {
		if size := candidate.activeBytes.Load(); !candidate.claimed.Load() && size > most {
			largest, most = candidate, size
		}
	}
	if largest == nil || s.closing.Load() || s.failed.Load() || !s.memory.due(most, largest.expectsSeal()) {
		return nil
	}
	largest.claimed.Store(true)
	s.memory.writing.Add(1)
	return largest
}
