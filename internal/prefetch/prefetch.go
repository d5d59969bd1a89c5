// Package prefetch asks the processor for memory that will be needed soon. A miss
// of its caches costs as much as hashing an entry, and this lets the two overlap.
package prefetch

import "unsafe"

// Value starts to fetch a value.
func Value[T any](value *T) { lines(unsafe.Pointer(value), unsafe.Sizeof(*value)) }

// Bytes starts to fetch some bytes.
func Bytes(b []byte) { lines(unsafe.Pointer(unsafe.SliceData(b)), uintptr(len(b))) }
