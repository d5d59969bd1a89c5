package fifo

// Window finds items by their tags, which are consecutive. It suits items that mostly
// leave in the order that they came: one that stays keeps a nil for each behind it.
type Window[T any] struct {
	queue Queue[*T]
	// first is the tag of the queue's first.
	first uint64
	count int
}

// WindowFrom returns an empty window whose first item will get this tag.
func WindowFrom[T any](tag uint64) Window[T] { return Window[T]{first: tag} }

// Len is the number of items.
func (w *Window[T]) Len() int { return w.count }

// Add takes an item that is not nil.
func (w *Window[T]) Add(item *T) (tag uint64) {
	w.queue.Push(item)
	w.count++
	return w.first + uint64(w.queue.Len()-1)
}

// Find returns nil unless an item has the tag.
func (w *Window[T]) Find(tag uint64) *T {
	if from := w.From(tag); len(from) > 0 {
		return from[0]
	}
	return nil
}

// From lists what is at a tag and after it, nils included. It is good until the window changes.
func (w *Window[T]) From(tag uint64) []*T {
	return w.queue.Items()[min(tag-w.first, uint64(w.queue.Len())):]
}

// Between lists what is at the tags from first to last, nils included. It is good until the window changes.
func (w *Window[T]) Between(first, last uint64) []*T {
	first = max(first, w.first)
	if last < first {
		return nil
	}
	from := w.From(first)
	return from[:min(last-first+1, uint64(len(from)))]
}

// Items lists what is at every tag, nils included. It is good until the window changes.
func (w *Window[T]) Items() []*T { return w.queue.Items() }

// Remove takes out an item, which must be there.
func (w *Window[T]) Remove(tag uint64) {
	w.From(tag)[0] = nil
	for w.count--; w.queue.Len() > 0 && w.queue.First() == nil; w.first++ {
		w.queue.Pop()
	}
}

// All yields the items, the oldest first. They may be removed meanwhile, but none added.
func (w *Window[T]) All(yield func(*T) bool) {
	for _, item := range w.Items() {
		if item != nil && !yield(item) {
			return
		}
	}
}
