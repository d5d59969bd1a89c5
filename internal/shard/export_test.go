package shard

import (
	"github.com/tessel-freight/tessel/internal/platform/hashmap"
	"github.com/tessel-freight/tessel/internal/shard/rowcache"
)

// StoredValue is a stored row without its sum.
func StoredValue(key string, row []byte) []byte {
	value, _ := valueOf([]byte(key), row)
	return value
}

// Summed is a value as a machine would store it.
func Summed(key, value []byte) []byte { return appendSummed(nil, hashed(key, value), value) }

// SpoilCache changes a bit of each row in one of a machine's caches.
func (m *Machine) SpoilCache(which string) {
	switch which {
	case "heads":
		spoil(&m.heads.cached.Cache, func(t *tip) { t.row.bytes[1] ^= 2 })
	case "lanes":
		spoil(&m.lanes.Cache, func(l *lane) { l.sequence ^= 1 })
	case "timers":
		spoil(&m.timerCache.held, func(rows *[]timerRow) { (*rows)[0].value[4] ^= 1 })
	case "recent":
		for _, slot := range m.buffer.bySubject.From(hashmap.Print{}) {
			for _, row := range slot.list.all() {
				row.key()[1] ^= 1
			}
		}
	case "commitments":
		for list := range m.commitments.open.All {
			held := list.Oldest.Memory()
			held[len(held)/2] ^= 1
		}
	}
}

func spoil[V any](c *rowcache.Cache[V], change func(*V)) {
	for row := range c.All {
		change(row)
	}
}
