package shard

import (
	"math"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// cache keeps decoded rows that were used lately. Writes go through to the
// tables, so what it holds never changes an answer. A nil cache holds nothing.
type cache[V any] struct {
	rows *simplelru.LRU[string, V]
	// overhead is about what a row takes in memory beside its key.
	overhead int
	bytes    int
	// crowded says that rows will soon have to leave. Until then the order of use
	// is not kept, which spares each step several misses of the processor's cache.
	crowded bool
}

func newCache[V any](overhead int) *cache[V] {
	rows, err := simplelru.NewLRU[string, V](math.MaxInt, nil)
	must(err)
	return &cache[V]{rows: rows, overhead: overhead}
}

func (c *cache[V]) get(key string) (row V, found bool) {
	if c == nil {
		return row, false
	}
	if !c.crowded {
		return c.rows.Peek(key)
	}
	return c.rows.Get(key)
}

// add keeps key, which must be new and must not point into a larger buffer.
func (c *cache[V]) add(key string, row V) {
	if c != nil {
		c.rows.Add(key, row)
		c.bytes += c.overhead + len(key)
	}
}

// trim is the only way out of the cache, and runs between batches, so that a
// command never has two copies of one row.
func (c *cache[V]) trim(limit int) {
	for c.bytes > limit {
		key, _, _ := c.rows.RemoveOldest()
		c.bytes -= c.overhead + len(key)
	}
	c.crowded = c.bytes > limit-limit/8
}
