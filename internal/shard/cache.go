package shard

import (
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
}

// get returns nil if the row is not there. The pointer is good until the cache changes.
func (c *cache[V]) get(key hashmap.Print) *V {
	if kept := c.rows.Get(key); kept != nil {
		return &kept.row
	}
	return nil
}

func (c *cache[V]) set(key hashmap.Print, row V) {
	kept := c.rows.Add(key)
	kept.row, kept.set = row, c.now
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
