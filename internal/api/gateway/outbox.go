package gateway

import (
	"io"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/reply"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

const (
	// A backlog is charged in steps of heldStep, so that most receipts need no lock of the server's.
	heldStep = 32 << 10
)

// outbox gathers one stream's receipts into batches. Putting one never blocks.
type outbox struct {
	// ready wakes the writer.
	ready syncx.Bell
	conn  *conn
	// These are as in ReceiptBatch.
	sendLimit, arrived atomic.Uint64
	// tellArrived asks for a batch though it has no receipts.
	tellArrived atomic.Bool

	mu      sync.Mutex
	drained sync.Cond
	batches []*sizedBatch
	bytes   int
	// memory is what the batches hold, and held is what the connection is charged.
	memory, held int
	expected     int
	finished     bool
	err          error
}

type sizedBatch struct {
	apiwire.OutgoingReceipts
	bytes, memory int
}

var spareBatches = sync.Pool{New: func() any { return new(sizedBatch) }}

// send gives a batch up. A large one is not used again, since it would have to be kept, uncounted, while the send blocks.
func (b *sizedBatch) send(stream grpc.ServerStream) error {
	if b.Len() > 0 && b.Memory() <= heldStep {
		defer b.recycle()
	}
	return stream.SendMsg(&b.OutgoingReceipts)
}

func (b *sizedBatch) recycle() {
	b.Reset()
	b.bytes, b.memory = 0, 0
	spareBatches.Put(b)
}

func newOutbox(c *conn) *outbox {
	o := &outbox{ready: syncx.NewBell(), conn: c}
	o.drained.L = &o.mu
	return o
}

// expect announces more receipts. It waits while the client is slow to read the earlier ones.
func (o *outbox) expect(receipts int) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	for o.bytes > pauseReceiptBytes && o.err == nil {
		o.drained.Wait()
	}
	o.expected += receipts
	return o.err
}

// limit has a new SendLimit told at once, since no receipt may be due for long.
func (o *outbox) limit(requests uint64) {
	if o.sendLimit.Swap(requests) != requests {
		o.ready.Ring()
	}
}

func (o *outbox) put(tags []uint64, replies []reply.Reply) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.expected -= len(replies)
	for _, r := range replies {
		o.add(tags[r.Index], r.Receipt)
	}
	o.account()
}

func (o *outbox) add(tag uint64, receipt *tesselv1.Receipt) {
	const overhead = 16 // For the tag and the framing.
	encoded := receipt.SizeVT()
	size := encoded + overhead
	if o.bytes+size > maxReceiptBytes {
		o.failLocked(refusal.New(refusal.Unknown, "the client left more than %d bytes of receipts unread", maxReceiptBytes))
	}
	if o.err != nil {
		return
	}
	batch := o.openBatch()
	batch.Add(tag, receipt, encoded)
	batch.bytes, o.bytes = batch.bytes+size, o.bytes+size
	// A small batch is not charged for the room that it was given, or each would take the server's lock.
	memory := min(batch.Memory(), 2*batch.bytes)
	batch.memory, o.memory = memory, o.memory+memory-batch.memory
}

// account charges the connection for a backlog of receipts, and for the requests that may be waiting behind it.
func (o *outbox) account() {
	held := o.memory / heldStep * heldStep
	if o.bytes > pauseReceiptBytes {
		held += apiwire.WindowBytes
	}
	if held != o.held {
		o.conn.hold(held - o.held)
		o.held = held
	}
}

func (o *outbox) openBatch() *sizedBatch {
	if n := len(o.batches); n > 0 {
		if last := o.batches[n-1]; last.Len() < apiwire.BatchItems && last.bytes < apiwire.BatchBytes {
			return last
		}
	}
	batch := spareBatches.Get().(*sizedBatch)
	o.batches = append(o.batches, batch)
	o.ready.Ring()
	return batch
}

// take returns the oldest batch, or an empty one. After the last receipt of a finished stream it returns io.EOF.
func (o *outbox) take() (*sizedBatch, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	over := o.finished && o.expected == 0
	switch {
	case o.err != nil:
		return nil, o.err
	case len(o.batches) == 0 && over:
		return nil, io.EOF
	case len(o.batches) == 0:
		return new(sizedBatch), nil
	}
	batch := o.batches[0]
	o.batches[0], o.batches = nil, o.batches[1:]
	o.bytes, o.memory = o.bytes-batch.bytes, o.memory-batch.memory
	o.account()
	o.drained.Signal()
	if len(o.batches) > 0 || over {
		o.ready.Ring()
	}
	return batch, nil
}

// finish says that no more receipts will be announced.
func (o *outbox) finish() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.finished = true
	o.ready.Ring()
}

// fail drops every receipt, now and later.
func (o *outbox) fail(err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.failLocked(err)
}

func (o *outbox) failLocked(err error) {
	if o.err == nil {
		o.err, o.batches, o.bytes, o.memory = err, nil, 0, 0
		o.account()
		o.drained.Signal()
		o.ready.Ring()
	}
}
