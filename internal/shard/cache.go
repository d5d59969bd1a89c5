package shard

import (
	"unsafe"

	"github.com/tessel-freight/tessel/internal/fingerprint"
)

// cache keeps what plain steps need of some rows, without pointers. Writes go
// through to the tables, so what it holds never changes an answer. A nil cache holds nothing.
type cache[V any] struct {
	rows map[fingerprint.Print]stamped[V]
	// now counts batches.
	now uint32
}

type stamped[V any] struct {
	row V
	set uint32
}

func newCache[V any]() *cache[V] { return &cache[V]{rows: make(map[fingerprint.Print]stamped[V])} }

func (c *cache[V]) get(key fingerprint.Print) (row V, found bool) {
	if c == nil {
		return row, false
	}
	kept, found := c.rows[key]
	return kept.row, found
}

func (c *cache[V]) set(key fingerprint.Print, row V) {
	if c != nil {
		c.rows[key] = stamped[V]{row, c.now}
	}
}

// evictionSample is how many rows are compared to pick one to drop. Sampling
// spares each step the upkeep of an order.
const evictionSample = 6

// trim ends a batch, and drops rows that have not been set lately.
func (c *cache[V]) trim(bytes int) {
	c.now++
	// A map is a little over half full, on average.
	room := bytes / int((unsafe.Sizeof(fingerprint.Print{})+unsafe.Sizeof(stamped[V]{}))*8/5)
	for len(c.rows) > room {
		var stalest fingerprint.Print
		age, seen := uint32(0), 0
		for key, kept := range c.rows {
			if c.now-kept.set >= age {
				stalest, age = key, c.now-kept.set
			}
			if seen++; seen == evictionSample {
				break
			}
		}
		delete(c.rows, stalest)
	}
}
