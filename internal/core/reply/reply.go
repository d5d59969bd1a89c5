// Package reply carries receipts back, in batches, to whoever passed a batch of requests on.
package reply

import "github.com/tessel-freight/tessel/api/tesselv1"

// Reply answers the request at Index in its batch.
type Reply struct {
	Index   int
	Receipt *tesselv1.Receipt
}

// Receiver takes the replies to one batch of requests: one for each, in any order and grouping, from any goroutine.
// It must be a pointer, since receivers are compared.
type Receiver interface {
	// Receive must not block. It may overwrite the list, but not keep it.
	Receive(replies []Reply)
}

// Listener awaits a commitment's settlement.
type Listener interface {
	// Settled gets the saved settlement, and may leave a reply for its caller to flush. Both are nil if the settlement must be read. It must not block.
	Settled(s *tesselv1.Settlement, replies *Buffer)
}

// Func makes the receiver of a batch with one request.
func Func(done func(*tesselv1.Receipt)) Receiver { return &function{done} }

type function struct{ done func(*tesselv1.Receipt) }

func (f *function) Receive(replies []Reply) { f.done(replies[0].Receipt) }

// To returns what answers one request of a batch by itself.
func To(receiver Receiver, index int) (done func(*tesselv1.Receipt)) {
	return func(receipt *tesselv1.Receipt) { receiver.Receive([]Reply{{index, receipt}}) }
}

// Buffer gathers replies, so that neighbours for one receiver go together. It is empty in its zero value.
type Buffer struct {
	receivers []Receiver
	replies   []Reply
}

// Add keeps a reply until Flush.
func (b *Buffer) Add(to Receiver, index int, receipt *tesselv1.Receipt) {
	b.receivers, b.replies = append(b.receivers, to), append(b.replies, Reply{index, receipt})
}

// Len is the number of replies that wait.
func (b *Buffer) Len() int { return len(b.replies) }

// Flush delivers the replies, in order.
func (b *Buffer) Flush() {
	start := 0
	for i, to := range b.receivers {
		if end := i + 1; end == len(b.receivers) || b.receivers[end] != to {
			to.Receive(b.replies[start:end:end])
			start = end
		}
	}
	clear(b.receivers)
	clear(b.replies)
	b.receivers, b.replies = b.receivers[:0], b.replies[:0]
}
