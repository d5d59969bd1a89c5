package shard

import (
	"bytes"
	"slices"

	"github.com/tessel-freight/tessel/internal/core/pb"
)

// DigestsWholeKeys is the first version that digests a whole generation of keys. Earlier ones digest only the rows that a slice names.
const DigestsWholeKeys = 6

const sliceKeys = 4096

func startsGeneration(key []byte) bool {
	return len(key) == MaxGroupBytes && table(key[0]) == generationTable
}

// CoversWholeKeys reports whether a slice, which may be nil, has whole generations of keys.
func CoversWholeKeys(slice *pb.Slice) bool {
	return slices.ContainsFunc(slice.GetKeys(), startsGeneration)
}

// NameKeys lists the next of this replica's rows in a slice's whole generations, after one that is nil at first.
func NameKeys(tables Reader, whole *pb.Slice, after []byte) (names [][]byte, _ error) {
	size := 0
	within := func() bool { return len(names) < sliceKeys && size < sliceBytes }
	err := guard(func() {
		v := viewOf(tables)
		for _, start := range whole.Keys {
			from, to := max(string(start), string(after)+"\x00"), string(rowKey(start).end())
			if !startsGeneration(start) || from >= to || !within() {
				continue
			}
			v.scan(rowKey(from), rowKey(to), func(key, value []byte) bool {
				// A key that changed in memory is still looked up by its old hash, so no digest of names would show it.
				if named, found := v.get(key); !found || !bytes.Equal(named, value) {
					damaged("the row %q is not found under its key", key)
				}
				names, size = append(names, bytes.Clone(key)), size+len(key)+len(value)
				return within()
			})
		}
	})
	return names, err
}
