package shard

import (
	"github.com/tessel-freight/tessel/internal/platform/hashmap"
)

// cache keeps what steps need of some rows. Writes go
// through to the tables, so what it holds never changes an answer. A nil cache holds nothing.
type cache[V any] struct {
	rows hashmap.Map[stamped[V]]
	// now counts batches.
	now uint32
}

type stamped[V any] struct {
	row V
	set uint32
}

// get returns nil if the row is not there. The pointer is good until the cache changes.
func (c *cache[V]) get(key hashmap.Print) *V {
	if c == nil {
		return nil
	}
	if kept := c.rows.Get(key); kept != nil {
		return &kept.row
	}
	return nil
}

func (c *cache[V]) set(key hashmap.Print, row V) {
	if c != nil {
		*c.rows.Add(key) = stamped[V]{row, c.now}
	}
}

// evictionSample is how many rows are compared to pick one to drop. Sampling
// spares each step the upkeep of an order.
const evictionSample = 6

// trim ends a batch, and drops rows that have not been set lately.
func (c *cache[V]) trim(bytes int) {
	c.now++
	for c.rows.Len() > max(bytes, 0)/c.rows.BytesPerKey() {
		c.rows.Delete(c.stalest())
	}
}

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
