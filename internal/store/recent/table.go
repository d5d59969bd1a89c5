// Package recent holds in memory what one shard has written since a checkpoint.
// Records are only ever added, in large blocks without pointers, so a view of
// one moment costs no more than a note of how far they went.
package recent

import (
	"bytes"
	"encoding/binary"
	"sync"
	"sync/atomic"

	"github.com/RaduBerinde/btreemap"

	"github.com/tessel-freight/tessel/internal/chain"
	"github.com/tessel-freight/tessel/internal/fingerprint"
	"github.com/tessel-freight/tessel/internal/shard"
)

// orderedBytes is about what a key takes in the tree.
const orderedBytes = 80

const (
	treeDegree  = 8
	maxArrivals = 64
)

// index finds the newest record of each key.
type index = fingerprint.Map[ref]

// tree holds the rows that scans may visit, without the deleted ones. Its keys
// and values point into the blocks.
type tree = btreemap.BTreeMap[[]byte, []byte]

// Table has one writer. Any number of readers may use its views meanwhile.
type Table struct {
	pool *Pool
	// users counts the owner and the readers.
	users atomic.Int64

	mu          sync.Mutex
	blocks      blocks
	rows, links index
	gaps        gaps

	// order has the entries in the order of their saving.
	order    []ref
	arrivals []arrival
	free     []byte
	end      ref
	bytes    int
	// shown is a copy of ordered for views, or nil if ordered has changed since.
	ordered, shown *tree
	discarded      []Span
}

// Span is the keys from one up to another, which is left out.
type Span struct{ From, To []byte }

// New returns an empty table, which its owner must release.
func New(pool *Pool) *Table {
	t := &Table{pool: pool, ordered: btreemap.New[[]byte, []byte](treeDegree, bytes.Compare)}
	t.users.Store(1)
	return t
}

// Successor returns an empty table with room for as many keys. Anyone may ask.
func (t *Table) Successor() *Table {
	t.mu.Lock()
	rows, links := t.rows.Len(), t.links.Len()
	t.mu.Unlock()
	next := New(t.pool)
	next.rows.Reserve(rows)
	next.links.Reserve(links)
	next.order = make([]ref, 0, 2*links)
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
	}
}

// Bytes is about how much memory the table takes. Only the writer may ask.
func (t *Table) Bytes() int {
	return t.bytes + (t.rows.Len()+t.links.Len())*t.rows.BytesPerKey() + t.ordered.Len()*orderedBytes + len(t.order)*refBytes
}

// arrival is a record that is not yet in its index.
type arrival struct {
	index *index
	key   fingerprint.Print
	at    ref
}

// link makes a record the newest of its key. That is put off until it is needed,
// by when the key's place in the index has reached the processor's cache.
func (t *Table) link(in *index, at ref, r record) {
	if len(t.arrivals) == maxArrivals {
		t.settle()
	}
	key := fingerprint.Of(r.key())
	in.Expect(key)
	t.arrivals = append(t.arrivals, arrival{in, key, at})
}

func (t *Table) settle() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, a := range t.arrivals {
		newest := a.index.Add(a.key)
		t.blocks.at(a.at).setPrevious(*newest)
		*newest = a.at
	}
	t.arrivals = t.arrivals[:0]
}

// Put sets a row.
func (t *Table) Put(key, value []byte) {
	at, r := t.allocate(len(key), len(value))
	copy(r.key(), key)
	copy(r.value(), value)
	t.link(&t.rows, at, r)
	if shard.Scanned(key) {
		t.ordered.ReplaceOrInsert(r.key(), r.value())
		t.shown = nil
	}
}

// Delete removes a row, here and in whatever lies below.
func (t *Table) Delete(key []byte) {
	at, r := t.allocate(len(key), 0)
	copy(r.key(), key)
	r.setDeleted()
	t.link(&t.rows, at, r)
	if shard.Scanned(key) {
		t.ordered.Delete(key)
		t.shown = nil
	}
}

// Discard notes rows that will never be read or written again.
func (t *Table) Discard(from, to []byte) {
	t.discarded = append(t.discarded, Span{bytes.Clone(from), bytes.Clone(to)})
}

// An entry's value is its position, its rank in the table's order, its hash and its bytes.
const (
	rankOffset  = 8
	hashOffset  = rankOffset + 4
	entryOffset = hashOffset + len(chain.Hash{})
)

// Append extends a subject's journal.
func (t *Table) Append(subject string, link shard.Link) {
	at, r := t.allocate(len(subject), entryOffset+len(link.Entry))
	copy(r.key(), subject)
	value := r.value()
	binary.LittleEndian.PutUint64(value, link.Position)
	binary.LittleEndian.PutUint32(value[rankOffset:], uint32(len(t.order)))
	t.order = append(t.order, at)
	copy(value[hashOffset:], link.Hash[:])
	copy(value[entryOffset:], link.Entry)
	t.link(&t.links, at, r)
}

func (r record) position() uint64 { return binary.LittleEndian.Uint64(r.value()) }

func (r record) rank() uint32 { return binary.LittleEndian.Uint32(r.value()[rankOffset:]) }

func (r record) link() shard.Link {
	value := r.value()
	return shard.Link{Position: binary.LittleEndian.Uint64(value), Hash: chain.Hash(value[hashOffset:]), Entry: value[entryOffset:]}
}
