package shard

import (
	"bytes"

	"github.com/cespare/xxhash/v2"

	"github.com/tessel-freight/tessel/internal/platform/prefetch"
)

// filterWords gives a usual generation's keys about two to a word, which passes one new key in a thousand. A far larger generation only passes more.
const filterWords = 8 << 10

// keyFilter is a Bloom filter of the chosen keys that have an owner's or a denial's row in a live generation.
// Nearly every claim is of a new key, and this spares it the search for both rows in each generation, in memory and on disk.
//
// At most two generations are live. It covers those that began since the machine was opened, so it is never stored or rebuilt.
type keyFilter struct {
	// covered has the generation of each half, or 0.
	covered [2]uint64
	// words has the halves side by side, so that a key touches one line of the cache.
	words *[filterWords][2]uint64
}

// begin takes a generation that has no rows yet.
func (f *keyFilter) begin(generation uint64) {
	if f.words == nil {
		f.words = new([filterWords][2]uint64)
	}
	half := generation % 2
	for i := range f.words {
		f.words[i][half] = 0
	}
	f.covered[half] = generation
}

// keyBits is a chosen key's place in the filter.
type keyBits struct{ word, mask uint64 }

// bitsOf takes an owner's or a denial's row.
func bitsOf(row rowKey) keyBits {
	key, _, _ := bytes.Cut(row[1:], []byte{0})
	hash := xxhash.Sum64(key)
	return keyBits{hash >> 32 % filterWords, 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63)}
}

func (f *keyFilter) add(generation uint64, bits keyBits) {
	if f.covers(generation) {
		f.words[bits.word][generation%2] |= bits.mask
	}
}

func (f *keyFilter) covers(generation uint64) bool {
	return generation > 0 && f.covered[generation%2] == generation
}

func (f *keyFilter) expect(bits keyBits) { prefetch.Value(&f.words[bits.word]) }

// lacks is true only if a generation has no such row. f may be nil.
func (f *keyFilter) lacks(generation uint64, bits keyBits) bool {
	return f != nil && f.covers(generation) && f.words[bits.word][generation%2]&bits.mask != bits.mask
}
