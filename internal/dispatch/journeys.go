package dispatch

import (
	"github.com/tessel-freight/tessel/internal/fifo"
	"github.com/tessel-freight/tessel/internal/prefetch"
)

// journeys finds open journeys by their tags, which are consecutive. Most end in the order
// that they began. One that does not leaves a nil behind it, for workTime at most.
type journeys struct {
	queue fifo.Queue[*journey]
	// first is the tag of the queue's first.
	first uint64
}

func (js *journeys) add(j *journey) (tag uint64) {
	js.queue.Push(j)
	return js.first + uint64(js.queue.Len()-1)
}

// find returns nil unless the journey is open.
func (js *journeys) find(tag uint64) *journey {
	if i := tag - js.first; i < uint64(js.queue.Len()) {
		return js.queue.Items()[i]
	}
	return nil
}

func (js *journeys) remove(tag uint64) {
	rest := js.queue.Items()[tag-js.first:]
	prefetch.Ahead(rest, 2)
	for rest[0] = nil; js.queue.Len() > 0 && js.queue.First() == nil; js.first++ {
		js.queue.Pop()
	}
}

// all yields the open journeys, the oldest first.
func (js *journeys) all(yield func(*journey) bool) {
	for _, j := range js.queue.Items() {
		if j != nil && !yield(j) {
			return
		}
	}
}

// Prefetch implements prefetch.Chain, for a journey that is about to be answered.
func (j *journey) Prefetch(depth int) {
	if depth == 0 {
		prefetch.Value(j)
	} else if j != nil {
		prefetch.Captured(j.done)
	}
}
