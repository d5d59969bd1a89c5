// Package bloom is a Bloom filter that keeps each key's bits in one cache line, one in each of its eight words.
package bloom

import (
	"encoding/binary"
	"math/bits"

	"github.com/tessel-freight/tessel/internal/platform/prefetch"
)

// Filter is stored as it is.
type Filter []byte

const lineBytes = 64

// New returns an empty filter. It will pass about one absent key in 5,000 at 24 keys a line, and one in 50,000 at 16.
func New(keys, keysPerLine int64) Filter { return make(Filter, (keys/keysPerLine+1)*lineBytes) }

// IsWhole reports whether stored bytes have the length of a filter.
func (f Filter) IsWhole() bool { return len(f) > 0 && len(f)%lineBytes == 0 }

func (f Filter) line(hash uint64) *[lineBytes]byte {
	i, _ := bits.Mul64(hash, uint64(len(f)/lineBytes))
	return (*[lineBytes]byte)(f[i*lineBytes:])
}

// spread gives bits that say nothing of the line, six for each word from the top down.
func spread(hash uint64) uint64 { return bits.RotateLeft64(hash, 16) * 0x9e3779b97f4a7c15 }

// Expect starts to fetch a key's line.
func (f Filter) Expect(hash uint64) { prefetch.Value(f.line(hash)) }

// Add takes a key's hash.
func (f Filter) Add(hash uint64) {
	line, picks := f.line(hash), spread(hash)
	for i := 0; i < lineBytes; i, picks = i+8, picks<<6 {
		binary.LittleEndian.PutUint64(line[i:], binary.LittleEndian.Uint64(line[i:])|1<<(picks>>58))
	}
}

// MayHave is true of every hash that was added.
func (f Filter) MayHave(hash uint64) bool {
	line, picks, all := f.line(hash), spread(hash), uint64(1)
	for i := 0; i < lineBytes; i, picks = i+8, picks<<6 {
		all &= binary.LittleEndian.Uint64(line[i:]) >> (picks >> 58)
	}
	return all != 0
}

// Guarded is a finished filter that stays in memory for long. A line in which a bit has changed denies no hash.
type Guarded struct {
	filter Filter
	parity []byte
}

// Guard takes a filter that nothing will change.
func Guard(f Filter) *Guarded {
	g := &Guarded{f, make([]byte, len(f)/lineBytes)}
	for i := range g.parity {
		g.parity[i] = parityOf((*[lineBytes]byte)(f[i*lineBytes:]))
	}
	return g
}

func parityOf(line *[lineBytes]byte) byte {
	var all uint64
	for i := 0; i < lineBytes; i += 8 {
		all ^= binary.LittleEndian.Uint64(line[i:])
	}
	all ^= all >> 32
	all ^= all >> 16
	return byte(all ^ all>>8)
}

// Bytes is the filter's size.
func (g *Guarded) Bytes() int64 { return int64(len(g.filter)) }

// Expect starts to fetch what MayHave reads.
func (g *Guarded) Expect(hash uint64) {
	i, _ := bits.Mul64(hash, uint64(len(g.parity)))
	prefetch.Value(&g.filter[i*lineBytes])
	prefetch.Value(&g.parity[i])
}

// MayHave is true of every hash that was added.
func (g *Guarded) MayHave(hash uint64) bool {
	i, _ := bits.Mul64(hash, uint64(len(g.parity)))
	return g.filter.MayHave(hash) || parityOf(g.filter.line(hash)) != g.parity[i]
}
