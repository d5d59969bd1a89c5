package hashmap

import (
	"iter"
	"math/bits"
	"unsafe"

	"github.com/tessel-freight/tessel/internal/platform/prefetch"
	"github.com/tessel-freight/tessel/internal/platform/scratch"
)

const (
	// parts grow one at a time, so that no insertion takes long.
	parts      = 8
	leastSlots = 8
)

// Map is a hash table of prints. Unlike Go's own it can say where a key will be
// without reading memory, which is what Expect needs. Its zero value is empty.
type Map[V any] struct {
	parts [parts]part[V]
	count int
}

// part keeps each key in the first free slot from its home on.
type part[V any] struct {
	slots []slot[V]
	used  int
}

// slot is free if its key is zero.
type slot[V any] struct {
	key   Print
	value V
}

func (m *Map[V]) partOf(key Print) *part[V] { return &m.parts[key.part%parts] }

func (p *part[V]) home(key Print) int {
	i, _ := bits.Mul64(key.home, uint64(len(p.slots)))
	return int(i)
}

func (p *part[V]) after(i int) int {
	if i++; i == len(p.slots) {
		return 0
	}
	return i
}

// find returns the slot that has a key, or the free one where it would go.
func (p *part[V]) find(key Print) int {
	i := p.home(key)
	for p.slots[i].key != key && p.slots[i].key != (Print{}) {
		i = p.after(i)
	}
	return i
}

// Len is the number of keys.
func (m *Map[V]) Len() int { return m.count }

// BytesPerKey is about the most memory that a key takes, in a map that has only grown.
func (*Map[V]) BytesPerKey() int { return 2 * int(unsafe.Sizeof(slot[V]{})) }

// Expect says that a key will be used shortly.
func (m *Map[V]) Expect(key Print) {
	if p := m.partOf(key); p.used > 0 {
		// Most keys are at home or in the next slot.
		prefetch.Value((*[2]slot[V])(p.slots[min(p.home(key), len(p.slots)-2):]))
	}
}

// Get returns a key's value, or nil. The pointer is good until keys are added or deleted.
func (m *Map[V]) Get(key Print) *V {
	if p := m.partOf(key); p.used > 0 {
		if s := &p.slots[p.find(key)]; s.key == key {
			return &s.value
		}
	}
	return nil
}

// Add is Get, but adds the key with the zero value if it is new.
func (m *Map[V]) Add(key Print) *V {
	p := m.partOf(key)
	if p.used >= len(p.slots)*3/4 && m.Get(key) == nil {
		p.resize(len(p.slots) * 3 / 2)
	}
	s := &p.slots[p.find(key)]
	if s.key != key {
		s.key = key
		p.used++
		m.count++
	}
	return &s.value
}

// Pool recycles the memory of maps. Its zero value is ready.
type Pool[V any] struct{ slots scratch.Pool[slot[V]] }

// Get returns an empty map with room for about that many keys.
func (p *Pool[V]) Get(keys int) (m Map[V]) {
	for i := range m.parts {
		m.parts[i].slots = p.slots.Zeros(max(keys/parts*2, leastSlots))
	}
	return m
}

// Put takes a map's memory, and leaves it empty.
func (p *Pool[V]) Put(m *Map[V]) {
	for _, part := range m.parts {
		p.slots.Put(part.slots)
	}
	*m = Map[V]{}
}

func (p *part[V]) resize(slots int) {
	old := p.slots
	p.slots = make([]slot[V], max(slots, leastSlots))
	// Fresh memory that is first read gets the kernel's page of zeros. Writing to it then interrupts
	// every core for each 4 KiB, and leaves it without huge pages.
	clear(p.slots)
	for i := range old {
		if old[i].key != (Print{}) {
			p.slots[p.find(old[i].key)] = old[i]
		}
	}
}

// Delete removes a key, if it is there.
func (m *Map[V]) Delete(key Print) {
	p := m.partOf(key)
	if p.used == 0 {
		return
	}
	hole := p.find(key)
	if p.slots[hole].key != key {
		return
	}
	distance := func(from, to int) uint { return min(uint(to-from), uint(to-from+len(p.slots))) }
	// A later key moves back into the hole unless that is before its home.
	for i := p.after(hole); p.slots[i].key != (Print{}); i = p.after(i) {
		if distance(p.home(p.slots[i].key), i) >= distance(hole, i) {
			p.slots[hole], hole = p.slots[i], i
		}
	}
	p.slots[hole] = slot[V]{}
	p.used--
	m.count--
}

// From yields every key and value once, starting where a given key would be.
func (m *Map[V]) From(start Print) iter.Seq2[Print, *V] {
	return func(yield func(Print, *V) bool) {
		for n := range uint64(parts) {
			p := m.partOf(Print{0, start.part + n})
			for i, left := p.home(start), p.used; left > 0; i = p.after(i) {
				if s := &p.slots[i]; s.key != (Print{}) {
					if left--; !yield(s.key, &s.value) {
						return
					}
				}
			}
		}
	}
}
