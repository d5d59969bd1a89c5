// Package memtable holds in memory what one shard has written since a checkpoint.
// Writes are only ever added, in large blocks without pointers, so a view of
// one moment costs no more than a note of how far they went.
package memtable

import (
	"bytes"
	"encoding/binary"
	"sync"
	"sync/atomic"

	"github.com/tessel-freight/tessel/internal/platform/hashmap"
	"github.com/tessel-freight/tessel/internal/shard"
)

const maxArrivals = 32

// Table has one writer. Any number of readers may use its views meanwhile.
type Table struct {
	pool *Pool
	// users counts the owner and the readers.
	users atomic.Int64
	// treeRows counts the rows that scans have put in order.
	treeRows atomic.Int64

	// The writer reads these without the lock.
	mu     sync.Mutex
	blocks blocks
	// rows is indexed by a key's first byte, which names one of the shard's tables.
	rows    [256]*series
	entries *series
	gaps    gaps

	arrivals  []arrival
	free      []byte
	end       ref
	bytes     int
	discarded []Span

	entryBytes int64
}

// Span is the keys from one up to another, which is left out.
type Span struct{ From, To []byte }

// New returns an empty table, which its owner must release.
func New(pool *Pool) *Table {
	t := &Table{pool: pool, entries: new(series), arrivals: make([]arrival, 0, maxArrivals)}
	t.users.Store(1)
	return t
}

// Successor returns an empty table with room for as many keys. Any of its users may ask.
func (t *Table) Successor() *Table {
	like := func(place **series) *series {
		var writes, keys int
		t.mu.Lock()
		if s := *place; s != nil {
			writes, keys = len(s.writes), s.newest.Len()
		}
		t.mu.Unlock()
		if writes == 0 {
			return nil
		}
		return t.pool.getSeries(writes, keys)
	}
	next := New(t.pool)
	for i := range t.rows {
		next.rows[i] = like(&t.rows[i])
	}
	if entries := like(&t.entries); entries != nil {
		next.entries = entries
	}
	return next
}

// Retain keeps the table's memory until a matching Release.
func (t *Table) Retain() { t.users.Add(1) }

// Release ends one use of the table.
func (t *Table) Release() {
	if t.users.Add(-1) == 0 {
		for _, block := range t.blocks {
			t.pool.put(block)
		}
		for _, s := range t.rows {
			t.pool.putSeries(s)
		}
		t.pool.putSeries(t.entries)
	}
}

// Bytes is about how much memory the table takes. Only the writer may ask.
func (t *Table) Bytes() int { return t.bytes + int(t.treeRows.Load())*orderedBytes }

// arrival is a write that is not yet in its series.
type arrival struct {
	series *series
	key    hashmap.Print
	write  write
}

// add returns room for a value under a key. The write joins its series later, by when
// the key's place in the index has reached the processor's cache.
func add[K string | []byte](t *Table, s *series, key K, hashed hashmap.Print, valueBytes int) (*write, []byte) {
	if len(t.arrivals) == maxArrivals {
		t.settle()
	}
	s.newest.Expect(hashed)
	at, room := t.allocate(len(key) + valueBytes)
	copy(room, key)
	t.arrivals = append(t.arrivals, arrival{s, hashed, write{at: at, keyBytes: uint32(len(key)), valueBytes: uint32(valueBytes)}})
	return &t.arrivals[len(t.arrivals)-1].write, room[len(key):]
}

func (t *Table) settle() {
	t.mu.Lock()
	defer t.mu.Unlock()
	var entries uint64
	for i := range t.arrivals {
		a := &t.arrivals[i]
		if a.series == t.entries {
			entries++
		}
		isNew := a.series.add(a.key, a.write, t.pool)
		if t.bytes += writeBytes; isNew {
			t.bytes += a.series.newest.BytesPerKey()
		}
	}
	t.pool.rows.Add(uint64(len(t.arrivals)) - entries)
	t.pool.entries.Add(entries)
	t.arrivals = t.arrivals[:0]
}

func (t *Table) seriesOf(key []byte) *series {
	if t.rows[key[0]] == nil {
		t.mu.Lock()
		t.rows[key[0]] = new(series)
		t.mu.Unlock()
	}
	return t.rows[key[0]]
}

// Put sets a row.
func (t *Table) Put(key, value []byte) {
	t.addRow(key, value)
}

func (t *Table) addRow(key, value []byte) *write {
	w, room := add(t, t.seriesOf(key), key, hashmap.Of(key), len(value))
	copy(room, value)
	w.sum = t.blocks.sum(w)
	return w
}

// Insert sets a row that is neither here nor below.
func (t *Table) Insert(key, value []byte) {
	t.addRow(key, value).inserted = true
}

// Delete removes a row, here and in whatever lies below.
func (t *Table) Delete(key []byte) {
	t.addRow(key, nil).valueBytes = deleted
}

// Discard notes rows that will never be read or written again.
func (t *Table) Discard(from, to []byte) {
	t.discarded = append(t.discarded, Span{bytes.Clone(from), bytes.Clone(to)})
}

// KeepDiscarded takes back every Discard. It is for whoever drains the table.
func (t *Table) KeepDiscarded() { t.discarded = nil }

// Append extends a subject's journal.
func (t *Table) Append(subject string, link shard.Link) {
	_, room := add(t, t.entries, subject, hashmap.OfString(subject), entryOffset+len(link.Entry))
	t.entryBytes += int64(len(room))
	binary.LittleEndian.PutUint64(room, link.Position)
	copy(room[hashOffset:], link.Hash[:])
	copy(room[entryOffset:], link.Entry)
}
