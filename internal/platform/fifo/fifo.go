// Package fifo has a queue that reuses its storage.
package fifo

import (
	"slices"
)

// Queue is empty in its zero value.
type Queue[T any] struct {
	items []T
	head  int
}

// In returns an empty queue that uses storage until it outgrows it.
func In[T any](storage []T) Queue[T] { return Queue[T]{items: storage[:0]} }

// Len is the number of items.
func (q *Queue[T]) Len() int { return len(q.items) - q.head }

// Items lists the items, the oldest first. It is good until the queue changes.
func (q *Queue[T]) Items() []T { return q.items[q.head:] }

// First is the oldest item, which must be there.
func (q *Queue[T]) First() T { return q.items[q.head] }

// Push adds an item.
func (q *Queue[T]) Push(item T) {
	if len(q.items) == cap(q.items) && q.head > len(q.items)/2 {
		kept := copy(q.items, q.items[q.head:])
		clear(q.items[kept:])
		q.items, q.head = q.items[:kept], 0
	}
	q.items = append(q.items, item)
}

// Pop removes the oldest item, which must be there.
func (q *Queue[T]) Pop() T {
	var zero T
	item := q.items[q.head]
	q.items[q.head] = zero
	if q.head++; q.head == len(q.items) {
		q.items, q.head = q.items[:0], 0
	}
	return item
}

// PopNewest removes the newest item, which must be there.
func (q *Queue[T]) PopNewest() T {
	last := len(q.items) - 1
	item := q.items[last]
	q.items = slices.Delete(q.items, last, last+1)
	return item
}

// DeleteFunc removes the items for which leaves returns true, and keeps the order of the rest.
func (q *Queue[T]) DeleteFunc(leaves func(T) bool) {
	q.items = q.items[:q.head+len(slices.DeleteFunc(q.Items(), leaves))]
}
