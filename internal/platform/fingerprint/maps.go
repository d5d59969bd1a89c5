package fingerprint

import (
	"reflect"
	"unsafe"
)

// Reflection takes about 100 ns for each entry of a map, and a plain loop a fifth of that. A map's layout depends only on the sizes and
// alignments of its keys and values, and a loop that changes nothing hashes no key. So a usual map is read as one of plain words.

// walker adds the entries of the map at an address, with room for one at key and elem.
// It takes the walk by value, so that this stays on the stack.
type walker func(_ walk, _ *reference, at, key, elem unsafe.Pointer) walk

// walkerFor returns nil for a map of unusual sizes.
func walkerFor(t reflect.Type) walker {
	switch key := t.Key(); {
	case isLike[[1]uint64](key):
		return walkerWith[[1]uint64](t.Elem())
	case isLike[[2]uint64](key):
		return walkerWith[[2]uint64](t.Elem())
	}
	return nil
}

func walkerWith[K comparable](elem reflect.Type) walker {
	for _, walker := range []walker{
		walkerOf[K, struct{}](elem), walkerOf[K, uint8](elem), walkerOf[K, uint32](elem),
		walkerOf[K, [1]uint64](elem), walkerOf[K, [2]uint64](elem), walkerOf[K, [3]uint64](elem), walkerOf[K, [4]uint64](elem),
		walkerOf[K, [5]uint64](elem), walkerOf[K, [6]uint64](elem), walkerOf[K, [7]uint64](elem), walkerOf[K, [8]uint64](elem),
	} {
		if walker != nil {
			return walker
		}
	}
	return nil
}

func isLike[T any](t reflect.Type) bool {
	like := reflect.TypeFor[T]()
	return t.Size() == like.Size() && t.Align() == like.Align()
}

func walkerOf[K comparable, V any](elem reflect.Type) walker {
	if !isLike[V](elem) {
		return nil
	}
	return walkAs[K, V]
}

// walkAs copies pointers as numbers, which the collector does not see. The map keeps what they point to alive.
func walkAs[K comparable, V any](w walk, r *reference, at, key, elem unsafe.Pointer) walk {
	for *(*K)(key), *(*V)(elem) = range *(*map[K]V)(at) {
		w.entry(r, *(*unsafe.Pointer)(at), key, elem)
	}
	return w
}
