// Package indexdelta holds small sorted maps that never change, and reads a stack of them
// as one. Adding to a stack costs nothing for the keys that are there already.
package indexdelta

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"iter"
	"math/bits"

	"github.com/tessel-freight/tessel/internal/platform/prefetch"
	"github.com/tessel-freight/tessel/internal/shard"
)

// Records are keys and values in turn, each after its length as a varint. The keys rise.
type Records []byte

// Add appends a record.
func (r Records) Add(key, value []byte) Records {
	r = append(binary.AppendUvarint(r, uint64(len(key))), key...)
	return append(binary.AppendUvarint(r, uint64(len(value))), value...)
}

func (r Records) cutField() (field []byte, rest Records, ok bool) {
	size, n := binary.Uvarint(r)
	if n <= 0 || size > uint64(len(r)-n) {
		return nil, nil, false
	}
	return r[n:][:size:size], r[n+int(size):], true
}

// record is the first of some records. Its key is nil if there is none.
type record struct {
	key, value []byte
	rest       Records
}

func (r Records) first() record {
	key, rest, _ := r.cutField()
	if value, rest, ok := rest.cutField(); ok {
		return record{key, value, rest}
	}
	return record{}
}

// All yields the records in order.
func (r Records) All() iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for next := r.first(); next.key != nil && yield(next.key, next.value); {
			next = next.rest.first()
		}
	}
}

// Slip is some records and a hash table of them, without pointers.
type Slip struct {
	records Records
	// Each slot has the low half of a key's hash above its record's offset, or is 0.
	slots []uint64
}

var seed = maphash.MakeSeed()

// tagOf is never 0.
func tagOf(hash uint64) uint64 { return uint64(uint32(hash) | 1) }

// New indexes records, and keeps them.
func New(records Records) (Slip, error) {
	count := 0
	for last := (record{rest: records}); len(last.rest) > 0; count++ {
		next := last.rest.first()
		if bytes.Compare(next.key, last.key) <= 0 {
			return Slip{}, fmt.Errorf("%w: a slip is cut short or out of order", shard.ErrDamaged)
		}
		last = next
	}
	s := Slip{records, make([]uint64, count+count/2+1)}
	for rest := records; len(rest) > 0; {
		r := rest.first()
		hash := maphash.Bytes(seed, r.key)
		i := s.home(hash)
		for s.slots[i] != 0 {
			i = s.after(i)
		}
		s.slots[i], rest = tagOf(hash)<<32|uint64(len(records)-len(rest)), r.rest
	}
	return s, nil
}

// Records returns what the slip was made of, which must not be changed.
func (s Slip) Records() Records { return s.records }

func (s Slip) home(hash uint64) int {
	i, _ := bits.Mul64(hash, uint64(len(s.slots)))
	return int(i)
}

func (s Slip) after(i int) int {
	if i++; i == len(s.slots) {
		return 0
	}
	return i
}

func (s Slip) find(key string, hash uint64) (value []byte, found bool) {
	for i := s.home(hash); s.slots[i] != 0; i = s.after(i) {
		if s.slots[i]>>32 != tagOf(hash) {
			continue
		}
		if r := s.records[uint32(s.slots[i]):].first(); string(r.key) == key {
			return r.value, true
		}
	}
	return nil, false
}

// Stack is some slips, the oldest first. It never changes, so any number may read it.
type Stack []Slip

// With returns a stack with one more slip.
func (s Stack) With(newest Slip) Stack { return append(s[:len(s):len(s)], newest) }

// Bytes is how much memory the slips take.
func (s Stack) Bytes() (size int64) {
	for _, slip := range s {
		size += int64(cap(slip.records) + 8*len(slip.slots))
	}
	return size
}

// Find appends a key's values, the oldest first.
func (s Stack) Find(values [][]byte, key string) [][]byte {
	hash := maphash.String(seed, key)
	for _, slip := range s {
		prefetch.Value(&slip.slots[slip.home(hash)])
	}
	for _, slip := range s {
		if value, found := slip.find(key, hash); found {
			values = append(values, value)
		}
	}
	return values
}

// All yields each key in order, with its values as Find lists them. The list is good until the next.
func (s Stack) All() iter.Seq2[[]byte, [][]byte] {
	return func(yield func([]byte, [][]byte) bool) {
		fronts := make([]record, len(s))
		for i, slip := range s {
			fronts[i] = slip.records.first()
		}
		var holders []int
		var values [][]byte
		for {
			if holders = least(holders[:0], fronts); len(holders) == 0 {
				return
			}
			key := fronts[holders[0]].key
			values = values[:0]
			for _, i := range holders {
				values, fronts[i] = append(values, fronts[i].value), fronts[i].rest.first()
			}
			if !yield(key, values) {
				return
			}
		}
	}
}

// least appends the places of the records that have the least key.
func least(places []int, records []record) []int {
	var key []byte
	for i := range records {
		if records[i].key == nil {
			continue
		}
		switch order := bytes.Compare(records[i].key, key); {
		case key == nil || order < 0:
			key, places = records[i].key, append(places[:0], i)
		case order == 0:
			places = append(places, i)
		}
	}
	return places
}
