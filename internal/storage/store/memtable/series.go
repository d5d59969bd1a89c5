package memtable

import (
	"encoding/binary"
	"hash/maphash"
	"math"
	"sort"
	"unsafe"

	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/platform/hashmap"
	"github.com/tessel-freight/tessel/internal/platform/prefetch"
	"github.com/tessel-freight/tessel/internal/shard"
)

// series lists the writes to one of a shard's tables, or its entries, in the order in which they were made.
type series struct {
	writes []write
	newest hashmap.Map[tip]
	sorted sorted
}

// number counts a series' writes from 1. Zero is none.
type number uint32

// tip has the first and the last write of a key.
type tip struct{ first, last number }

// write is a key and its value, which lie side by side in the blocks.
type write struct {
	at                   ref
	keyBytes, valueBytes uint32
	// inserted says that the key had no row before.
	inserted bool
	// These are writes of the same key.
	first, previous number
	// sum is of a row's key and value. An entry has its chain.
	sum uint32
}

const (
	writeBytes = int(unsafe.Sizeof(write{}))
	// deleted stands in place of the size of a value.
	deleted = math.MaxUint32
)

func (w *write) deleted() bool { return w.valueBytes == deleted }

// add makes a write the newest of its key, and reports whether the key is new.
func (s *series) add(key hashmap.Print, w write, pool *Pool) bool {
	n, known := number(len(s.writes)+1), s.newest.Add(key)
	if known.first == 0 {
		known.first = n
	}
	w.first, w.previous, known.last = known.first, known.last, n
	if len(s.writes) == cap(s.writes) {
		// Readers may still have the old list, so it is left to the collector.
		s.writes = append(pool.writes.Get(2*len(s.writes)), s.writes...)
	}
	s.writes = append(s.writes, w)
	return w.previous == 0
}

// getSeries returns an empty one with room for some writes and keys.
func (p *Pool) getSeries(writes, keys int) *series {
	return &series{writes: p.writes.Get(writes + writes/8), newest: p.indexes.Get(keys)}
}

func (p *Pool) putSeries(s *series) {
	if s != nil {
		p.writes.Put(s.writes)
		p.indexes.Put(&s.newest)
		s.writes = nil
	}
}

// history reads the writes that a series had at one moment. They never change.
type history struct {
	writes []write
	blocks blocks
}

func (h history) write(n number) *write { return &h.writes[n-1] }

// before counts the writes that a view with this limit sees.
func (h history) before(limit ref) number {
	return number(sort.Search(len(h.writes), func(i int) bool { return h.writes[i].at >= limit }))
}

func (b blocks) key(w *write) []byte { return b.at(w.at)[:w.keyBytes:w.keyBytes] }

func (b blocks) value(w *write) []byte {
	if w.deleted() {
		return nil
	}
	return b.at(w.at)[w.keyBytes:][:w.valueBytes:w.valueBytes]
}

var sumSeed = maphash.MakeSeed()

// sum never leaves its process, so it can be the quickest hash that there is.
func (b blocks) sum(w *write) uint32 {
	return uint32(maphash.Bytes(sumSeed, b.at(w.at)[:int(w.keyBytes)+len(b.value(w))])) + w.keyBytes
}

// expect starts to fetch a write's key, or its value too.
func (b blocks) expect(w *write, whole bool) {
	size := w.keyBytes
	if whole && !w.deleted() {
		size += w.valueBytes
	}
	prefetch.Bytes(b.at(w.at)[:size])
}

// An entry's value is its position, its hash and its bytes.
const (
	hashOffset  = 8
	entryOffset = hashOffset + len(chain.Hash{})
)

// expectEntry starts to fetch an entry's subject, position and hash, or its bytes too.
func (b blocks) expectEntry(w *write, whole bool) {
	size := int(w.keyBytes) + entryOffset
	if whole {
		size = int(w.keyBytes + w.valueBytes)
	}
	prefetch.Bytes(b.at(w.at)[:size])
}

func (b blocks) link(w *write) shard.Link {
	value := b.value(w)
	return shard.Link{Position: binary.LittleEndian.Uint64(value), Hash: chain.Hash(value[hashOffset:]), Entry: value[entryOffset:]}
}

// latest lists the last write of each key among those after one number, through another. The newest comes first.
func (h history) latest(after, through number) []number {
	var list []number
	replaced := make([]bool, through-after)
	for n := through; n > after; n-- {
		if !replaced[n-after-1] {
			list = append(list, n)
		}
		if previous := h.write(n).previous; previous > after {
			replaced[previous-after-1] = true
		}
	}
	return list
}
