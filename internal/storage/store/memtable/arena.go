package memtable

import (
	"math"
	"sync"
	"sync/atomic"

	"github.com/tessel-freight/tessel/internal/platform/hashmap"
	"github.com/tessel-freight/tessel/internal/platform/prefetch"
	"github.com/tessel-freight/tessel/internal/platform/scratch"
)

const (
	blockBytes = 64 << 10
	// lead is how far ahead of its writing a block is fetched.
	lead = 1 << 10
)

// Pool recycles the memory of tables, which spares the collector and the kernel
// a steady stream of fresh pages. Its zero value is ready.
type Pool struct {
	blocks  sync.Pool
	writes  scratch.Pool[write]
	indexes hashmap.Pool[tip]

	rows, entries atomic.Uint64
}

// Written counts the rows that the pool's tables have set or deleted, and the journal entries that they have taken.
func (p *Pool) Written() (rows, entries uint64) { return p.rows.Load(), p.entries.Load() }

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

// ref says where some bytes are: their block, counted from 1, and their offset there.
// Later bytes have a higher ref.
type ref uint64

const everything ref = math.MaxUint64

// blocks hold keys and values one after another.
type blocks [][]byte

func (b blocks) at(r ref) []byte { return b[r>>32-1][uint32(r):] }

// allocate returns bytes that are yet to be filled in.
func (t *Table) allocate(size int) (ref, []byte) {
	if size > len(t.free) {
		t.free = t.pool.get(size)
		t.bytes += len(t.free)
		t.mu.Lock()
		t.blocks = append(t.blocks, t.free)
		t.mu.Unlock()
		t.end = ref(len(t.blocks)) << 32
	}
	at, room := t.end, t.free[:size]
	t.end, t.free = t.end+ref(size), t.free[size:]
	// A block was last used long ago, and writing to memory that is not at hand holds up whatever follows.
	prefetch.Bytes(t.free[min(lead, len(t.free)):min(lead+size, len(t.free))])
	return at, room
}
