// Package prefetch asks the processor for memory that will be needed soon. A miss
// of its caches costs as much as hashing an entry, but dozens of them can overlap.
// Nothing here reads the memory, so a nil or stale pointer does no harm.
package prefetch

import "unsafe"

// Value starts to fetch a value.
func Value[T any](value *T) { lines(unsafe.Pointer(value), unsafe.Sizeof(*value)) }

// New is new, for a loop that does much else between one allocation and the next. Go hands out values of a size
// one after another, from memory that is in no cache, so this starts to fetch a place that a later call should get.
func New[T any]() *T {
	value := new(T)
	Beyond(value)
	return value
}

// Beyond is the fetch of New, for a value that has just been allocated.
func Beyond[T any](value *T) {
	size := unsafe.Sizeof(*value)
	linesAt(uintptr(unsafe.Pointer(value))+2*size, size+lineBytes)
}

// Bytes starts to fetch some bytes, or the start of many.
func Bytes(b []byte) { lines(unsafe.Pointer(unsafe.SliceData(b)), uintptr(min(len(b), mostBytes))) }

// mostBytes is enough for the processor to go on by itself.
const mostBytes = 1024

// Span is Bytes for a reader that will leap through them, which the processor cannot foresee.
func Span(b []byte) { lines(unsafe.Pointer(unsafe.SliceData(b)), uintptr(min(len(b), mostSpanBytes))) }

// mostSpanBytes is a small part of one core's cache.
const mostSpanBytes = 64 << 10

// Text starts to fetch the start of a string.
func Text(s string) { lines(unsafe.Pointer(unsafe.StringData(s)), uintptr(min(len(s), lineBytes))) }

const lineBytes = 64

// Captured starts to fetch the variables that a function has captured.
func Captured[T any](f func(T)) { lines(*(*unsafe.Pointer)(unsafe.Pointer(&f)), lineBytes) }

// Held starts to fetch the start of what an interface holds.
func Held(v any) { Behind(v, lineBytes) }

// Behind is Held for a value of some size.
func Behind(v any, size uintptr) { lines((*[2]unsafe.Pointer)(unsafe.Pointer(&v))[1], size) }

// Chain is something whose memory is found by following pointers, one depth after another.
type Chain interface {
	// Prefetch starts to fetch what lies behind that many pointers, and may read what lies before.
	Prefetch(depth int)
}

// spacing is how many items are dealt with while one depth is on its way.
const spacing = 2

// Front is called when work on a queue begins. It fetches what Ahead would have, had the items moved up from further back.
func Front[T Chain](queue []T, depths int) {
	for depth := range depths {
		for _, item := range queue[:min((depths-depth)*spacing, len(queue))] {
			item.Prefetch(depth)
		}
	}
}

// Ahead is called before each item of a queue is taken from its front. Each item
// is then fetched as it moves up, the deepest part last.
func Ahead[T Chain](queue []T, depths int) {
	for depth := range depths {
		if place := (depths - depth) * spacing; place < len(queue) {
			queue[place].Prefetch(depth)
		}
	}
}
