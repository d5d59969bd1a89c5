// Package rowcache keeps copies of a shard's rows, each behind a checksum. It knows no table and no rule.
package rowcache

import (
	"unsafe"

	"github.com/tessel-freight/tessel/internal/platform/hashmap"
	"github.com/tessel-freight/tessel/internal/shard/damage"
)

// Cache keeps what steps need of some rows. What it holds never changes an answer.
type Cache[V any] struct {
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
	s.sum = damage.Sum(s.memory())
}

func (s *stamped[V]) load() *V {
	damage.Check(s.memory(), s.sum)
	return &s.row
}

// Get returns nil if the row is not there. The pointer is good until the cache changes, and is only for reading.
func (c *Cache[V]) Get(key hashmap.Print) *V {
	if kept := c.rows.Get(key); kept != nil {
		return kept.load()
	}
	return nil
}

// Set adds or replaces a row.
func (c *Cache[V]) Set(key hashmap.Print, row V) {
	c.rows.Add(key).store(&row, c.now)
}

// Expect is a hint that a row will be used shortly.
func (c *Cache[V]) Expect(key hashmap.Print) { c.rows.Expect(key) }

// Forget drops a row, if it is there. It writes nothing.
func (c *Cache[V]) Forget(key hashmap.Print) { c.rows.Delete(key) }

// BytesPerRow leaves out what a row points to.
func (c *Cache[V]) BytesPerRow() int { return c.rows.BytesPerKey() }

// Size is bytesPerRow for all rows.
func (c *Cache[V]) Size() int { return c.rows.Len() * c.rows.BytesPerKey() }

// EndBatch makes all rows older.
func (c *Cache[V]) EndBatch() { c.now++ }

// All yields the rows unchecked, in no order.
func (c *Cache[V]) All(yield func(*V) bool) {
	for _, kept := range c.rows.From(hashmap.Print{}) {
		if !yield(&kept.row) {
			return
		}
	}
}

// EvictionSample is how many rows are compared to pick one to drop. Sampling
// spares each step the upkeep of an order.
const EvictionSample = 6

// Stalest picks a row to drop. There must be one.
func (c *Cache[V]) Stalest() (stalest hashmap.Print) {
	age, seen := uint32(0), 0
	for key, kept := range c.rows.From(hashmap.Random()) {
		if c.now-kept.set >= age {
			stalest, age = key, c.now-kept.set
		}
		if seen++; seen == EvictionSample {
			break
		}
	}
	return stalest
}
