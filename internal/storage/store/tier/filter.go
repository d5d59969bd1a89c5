package tier

import (
	"encoding/binary"
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

// filter is a Bloom filter that keeps each key's bits in one cache line, one in each of its eight words.
// It passes about one absent key in 5,000.
type filter []byte

const (
	lineBytes   = 64
	keysPerLine = 24
)

func newFilter(keys int64) filter { return make(filter, (keys/keysPerLine+1)*lineBytes) }

func hashOf(key []byte) uint64 { return xxhash.Sum64(key) }

func (f filter) line(hash uint64) *[lineBytes]byte {
	i, _ := bits.Mul64(hash, uint64(len(f)/lineBytes))
	return (*[lineBytes]byte)(f[i*lineBytes:])
}

// spread gives bits that say nothing of the line, six for each word from the top down.
func spread(hash uint64) uint64 { return bits.RotateLeft64(hash, 16) * 0x9e3779b97f4a7c15 }

func (f filter) add(hash uint64) {
	line, picks := f.line(hash), spread(hash)
	for i := 0; i < lineBytes; i, picks = i+8, picks<<6 {
		binary.LittleEndian.PutUint64(line[i:], binary.LittleEndian.Uint64(line[i:])|1<<(picks>>58))
	}
}

func (f filter) mayHave(hash uint64) bool {
	line, picks, all := f.line(hash), spread(hash), uint64(1)
	for i := 0; i < lineBytes; i, picks = i+8, picks<<6 {
		all &= binary.LittleEndian.Uint64(line[i:]) >> (picks >> 58)
	}
	return all != 0
}
