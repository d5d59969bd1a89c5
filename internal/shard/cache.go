package shard

import (
	"unsafe"

	"github.com/tessel-freight/tessel/internal/platform/hashmap"
)

// cache keeps what steps need of some rows. What it holds never changes an answer.
type cache[V any] struct {
	rows hashmap.Map[stamped[V]]
	// now counts batches.
	now uint32
}

type stamped[V any] struct {
	row V
	set uint32
	// change is the row's place in deferring.changes, counted from 1, or 0 if the tables have it.
	change uint32
	// sum is of row's own memory, and not of what that points to.
	sum uint32
}

func (s *stamped[V]) memory() []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(&s.row)), unsafe.Sizeof(s.row))
}

func (s *stamped[V]) store(row *V, now uint32) {
	s.row, s.set = *row, now
	s.sum = cachedSum(s.memory())
}

func (s *stamped[V]) load() *V {
	checkCached(s.memory(), s.sum)
	return &s.row
}

// get returns nil if the row is not there. The pointer is good until the cache changes, and is only for reading.
func (c *cache[V]) get(key hashmap.Print) *V {
	if kept := c.rows.Get(key); kept != nil {
		return kept.load()
	}
	return nil
}

func (c *cache[V]) set(key hashmap.Print, row V) {
	c.rows.Add(key).store(&row, c.now)
}

// evictionSample is how many rows are compared to pick one to drop. Sampling
// spares each step the upkeep of an order.
const evictionSample = 6

// stalest picks a row to drop. There must be one.
func (c *cache[V]) stalest() (stalest hashmap.Print) {
	age, seen := uint32(0), 0
	for key, kept := range c.rows.From(hashmap.Random()) {
		if c.now-kept.set >= age {
			stalest, age = key, c.now-kept.set
		}
		if seen++; seen == evictionSample {
			break
		}
	}
	return stalest
}
