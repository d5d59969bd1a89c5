// Package hashmap lets a key of any length stand in a map as 128 bits, so
// that the map holds no pointers for the collector to scan.
package hashmap

import (
	"hash/maphash"
	"math/rand/v2"
	"unsafe"
)

// Print stands for a key within one process. Its seeds are random and secret,
// so that two keys sharing one is far less likely than a fault of the memory.
// It is not an array, which Go would pass through memory.
type Print struct{ home, part uint64 }

// Random returns the print of no key in particular.
func Random() Print { return Print{rand.Uint64(), rand.Uint64()} }

var first, second = maphash.MakeSeed(), maphash.MakeSeed()

// Of returns the print of a key, which is never zero.
func Of(key []byte) Print { return Print{maphash.Bytes(first, key) | 1, maphash.Bytes(second, key)} }

// OfString is Of for a key that is text.
func OfString(key string) Print { return Of(unsafe.Slice(unsafe.StringData(key), len(key))) }
