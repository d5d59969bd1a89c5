// Package scratch recycles large slices that are needed for a short time, again and again.
package scratch

import (
	"math/bits"
	"sync"
)

// Pool keeps slices by their capacity, which it rounds up to a power of two. Those that go unused
// for two collections are freed. Its zero value is ready.
type Pool[T any] struct{ byCapacity [bits.UintSize]sync.Pool }

// Get returns an empty slice with room for at least n values. That room may hold anything.
func (p *Pool[T]) Get(n int) []T {
	class := bits.Len(uint(max(n, 1) - 1))
	if spare, ok := p.byCapacity[class].Get().(*[]T); ok {
		return (*spare)[:0]
	}
	return make([]T, 0, 1<<class)
}

// Zeros returns n zero values.
func (p *Pool[T]) Zeros(n int) []T {
	values := p.Get(n)[:n]
	clear(values)
	return values
}

// Put takes any slice that nobody will use again. What its values point to stays alive with it.
func (p *Pool[T]) Put(spare []T) {
	if cap(spare) > 0 {
		p.byCapacity[bits.Len(uint(cap(spare)))-1].Put(&spare)
	}
}
