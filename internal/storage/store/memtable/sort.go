package memtable

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/tessel-freight/tessel/internal/platform/scratch"
)

// usualKeyBytes sizes a copy of many keys, so that it seldom has to grow.
const usualKeyBytes = 48

// These hold what it takes to put a table in order.
var (
	spareKeys    scratch.Pool[byte]
	spareItems   scratch.Pool[uint64]
	spareIndexes scratch.Pool[uint32]
)

// byKey sorts some writes, whose keys all differ, by those keys, and returns the list.
func (h history) byKey(list []number) []number {
	// Keys are far apart in the blocks, so they are sorted as a copy.
	s := sorter{keys: spareKeys.Get(usualKeyBytes * len(list)), ends: append(spareIndexes.Get(len(list)+1), 0)}
	items := spareItems.Get(len(list))[:len(list)]
	for i, n := range list {
		h.blocks.expect(h.write(list[min(i+ahead, len(list)-1)]), false)
		s.keys = append(s.keys, h.blocks.key(h.write(n))...)
		s.ends, items[i] = append(s.ends, uint32(len(s.keys))), uint64(i)
	}
	s.indexBytes = (bits.Len(uint(len(list))) + 7) / 8
	s.sort(items, 0)
	for i, item := range items {
		items[i] = uint64(list[s.index(item)])
	}
	for i, n := range items {
		list[i] = number(n)
	}
	spareKeys.Put(s.keys)
	spareIndexes.Put(s.ends)
	spareItems.Put(items)
	return list
}

// sorter orders keys that have long beginnings in common. An item holds a few bytes of a key above the key's index, so
// items sort as numbers. Those that tie are sorted again, by the first bytes in which they differ.
type sorter struct {
	keys       []byte
	ends       []uint32
	indexBytes int
}

func (s *sorter) index(item uint64) uint64 { return item & (1<<(8*s.indexBytes) - 1) }

func (s *sorter) key(item uint64) []byte {
	i := s.index(item)
	return s.keys[s.ends[i]:s.ends[i+1]]
}

// fewItems are sorted faster by their whole keys.
const fewItems = 4

// sort orders items whose keys agree before an offset, if missing bytes count as zeros.
func (s *sorter) sort(items []uint64, offset int) {
	ended := func(item uint64) bool { return len(s.key(item)) <= offset }
	if len(items) <= fewItems || offset > 0 && !slices.ContainsFunc(items, func(item uint64) bool { return !ended(item) }) {
		slices.SortFunc(items, func(a, b uint64) int { return bytes.Compare(s.key(a), s.key(b)) })
		return
	}
	offset += s.shared(items, offset)
	for i, item := range items {
		items[i] = word(s.key(item), offset)>>(8*s.indexBytes)<<(8*s.indexBytes) | s.index(item)
	}
	slices.Sort(items)
	for len(items) > 0 {
		tied := 1
		for tied < len(items) && (items[tied]^items[0])>>(8*s.indexBytes) == 0 {
			tied++
		}
		if tied > 1 {
			s.sort(items[:tied], offset+8-s.indexBytes)
		}
		items = items[tied:]
	}
}

// shared is how many bytes from an offset on all the items' keys have in common.
func (s *sorter) shared(items []uint64, offset int) int {
	first := s.key(items[0])
	common := first[min(offset, len(first)):]
	for _, item := range items[1:] {
		key := s.key(item)
		for key = key[min(offset, len(key)):]; !bytes.HasPrefix(key, common); {
			common = common[:len(common)-1]
		}
	}
	return len(common)
}

// word is the 8 bytes of a key at an offset, with zeros after its end.
func word(key []byte, offset int) uint64 {
	if offset+8 <= len(key) {
		return binary.BigEndian.Uint64(key[offset:])
	}
	var padded [8]byte
	copy(padded[:], key[min(offset, len(key)):])
	return binary.BigEndian.Uint64(padded[:])
}
