package recent

import (
	"encoding/binary"
	"math"
	"sync"

	"github.com/tessel-freight/tessel/internal/prefetch"
)

const (
	blockBytes = 64 << 10
	// lead is how far ahead of its writing a block is fetched.
	lead = 1 << 10
)

// Pool recycles the memory of tables, which spares the collector and the kernel
// a steady stream of fresh pages. Its zero value is ready.
type Pool struct{ blocks sync.Pool }

func (p *Pool) get(size int) []byte {
	if size > blockBytes {
		return make([]byte, size)
	}
	if block, ok := p.blocks.Get().(*[blockBytes]byte); ok {
		return block[:]
	}
	return make([]byte, blockBytes)
}

func (p *Pool) put(block []byte) {
	if len(block) == blockBytes {
		p.blocks.Put((*[blockBytes]byte)(block))
	}
}

// ref says where a record is: its block, counted from 1, and its offset there.
// A later record has a higher ref, and 0 is none.
type ref uint64

const (
	everything ref = math.MaxUint64
	refBytes       = 8
)

// blocks hold records one after another. A record never changes once it is linked.
type blocks [][]byte

func (b blocks) at(r ref) record { return b[r>>32-1][uint32(r):] }

// record is the ref of the last record with the same key, the sizes of its key
// and value, and then both.
type record []byte

const (
	headerBytes = 16
	// deleted stands in place of the size of a value.
	deleted = math.MaxUint32
)

func (r record) previous() ref { return ref(binary.LittleEndian.Uint64(r)) }
func (r record) key() []byte   { return r[headerBytes:][:binary.LittleEndian.Uint32(r[8:])] }
func (r record) deleted() bool { return binary.LittleEndian.Uint32(r[12:]) == deleted }

func (r record) value() []byte {
	if r.deleted() {
		return nil
	}
	return r[headerBytes+len(r.key()):][:binary.LittleEndian.Uint32(r[12:])]
}

func (r record) setPrevious(previous ref) { binary.LittleEndian.PutUint64(r, uint64(previous)) }
func (r record) setDeleted()              { binary.LittleEndian.PutUint32(r[12:], deleted) }

// allocate returns a record whose key and value are yet to be filled in.
func (t *Table) allocate(keyBytes, valueBytes int) (ref, record) {
	size := headerBytes + keyBytes + valueBytes
	if size > len(t.free) {
		t.free = t.pool.get(size)
		t.bytes += len(t.free)
		t.mu.Lock()
		t.blocks = append(t.blocks, t.free)
		t.mu.Unlock()
		t.end = ref(len(t.blocks)) << 32
	}
	at, r := t.end, record(t.free[:size])
	t.end, t.free = t.end+ref(size), t.free[size:]
	// A block was last used long ago, and writing to memory that is not at hand holds up whatever follows.
	prefetch.Bytes(t.free[min(lead, len(t.free)):min(lead+size, len(t.free))])
	binary.LittleEndian.PutUint32(r[8:], uint32(keyBytes))
	binary.LittleEndian.PutUint32(r[12:], uint32(valueBytes))
	return at, r
}
