package store

import (
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// leastBlockBytes is the block cache of a small database.
	leastBlockBytes = 80 << 20
	// storedPerBlockByte is how many bytes of heads and plain rows have their filters kept by a byte of block cache.
	storedPerBlockByte = 10
)

// blockCache grows with the tables in which keys are looked up, so that it holds their filters. One that is not there
// is read whole, which costs far more than it saves. So the shards for which it has no room do without those of the last level.
type blockCache struct {
	*pebble.Cache
	// firstUnfiltered is the least id of such a shard.
	firstUnfiltered atomic.Uint32

	mu     sync.Mutex
	stored map[uint32]int64
	// unreserve gives back the part that is kept empty, since Pebble's cache has a fixed size.
	unreserve func()
}

func newBlockCache(most int64) *blockCache {
	c := &blockCache{Cache: pebble.NewCache(max(most, leastBlockBytes)), stored: map[uint32]int64{}, unreserve: func() {}}
	c.resize(0, 0)
	return c
}

// resize takes the size of a shard's heads and plain rows.
func (c *blockCache) resize(shard uint32, stored int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.stored[shard] = stored
	needed, firstUnfiltered := int64(0), uint32(math.MaxUint32)
	for _, id := range slices.Sorted(maps.Keys(c.stored)) {
		if needed += c.stored[id] / storedPerBlockByte; needed > c.MaxSize() {
			firstUnfiltered = id
			break
		}
	}
	c.firstUnfiltered.Store(firstUnfiltered)
	c.unreserve()
	c.unreserve = c.Reserve(int(max(0, c.MaxSize()-max(needed, leastBlockBytes))))
}

func (c *blockCache) holdsFiltersOf(shard uint32) bool { return shard < c.firstUnfiltered.Load() }

// measure leaves out the shard's sorted runs, which have filters of their own.
func (s *Shard) measure() error {
	stored, err := s.store.db.EstimateDiskUsage(headSpan(s.id).Start, shardSpan(s.id).End)
	if err == nil {
		s.store.blocks.resize(s.id, int64(stored))
	}
	return err
}
