package gateway

import (
	"io"
	"sync"
	"sync/atomic"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/reply"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

const (
	// receiptMemory is about what a receipt takes beyond its encoded size, with its refusal.
	receiptMemory = 256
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

	mu       sync.Mutex
	drained  sync.Cond
	batches  []*sizedBatch
	bytes    int
	receipts int
	held     int
	expected int
	// usual is about how many receipts the larger batches have had of late.
	usual    int
	finished bool
	err      error
}

type sizedBatch struct {
	tesselv1.ReceiptBatch
	bytes int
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
	size := receipt.SizeVT() + overhead
	if o.bytes+size > maxReceiptBytes {
		o.failLocked(refusal.New(refusal.Unknown, "the client left more than %d bytes of receipts unread", maxReceiptBytes))
	}
	if o.err != nil {
		return
	}
	batch := o.openBatch()
	batch.Receipts, batch.Tags = append(batch.Receipts, receipt), append(batch.Tags, tag)
	batch.bytes += size
	o.bytes, o.receipts = o.bytes+size, o.receipts+1
}

// account charges the connection for a backlog of receipts, and for the requests that may be waiting behind it.
func (o *outbox) account() {
	held := (o.bytes + o.receipts*receiptMemory) / heldStep * heldStep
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
		if last := o.batches[n-1]; len(last.Tags) < apiwire.BatchItems && last.bytes < apiwire.BatchBytes {
			return last
		}
	}
	batch := new(sizedBatch)
	batch.Receipts, batch.Tags = make([]*tesselv1.Receipt, 0, o.usual), make([]uint64, 0, o.usual)
	o.batches = append(o.batches, batch)
	o.ready.Ring()
	return batch
}

// take returns the oldest batch, or an empty one. After the last receipt of a finished stream it returns io.EOF.
func (o *outbox) take() (*tesselv1.ReceiptBatch, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	over := o.finished && o.expected == 0
	switch {
	case o.err != nil:
		return nil, o.err
	case len(o.batches) == 0 && over:
		return nil, io.EOF
	case len(o.batches) == 0:
		return new(tesselv1.ReceiptBatch), nil
	}
	batch := o.batches[0]
	o.batches[0], o.batches = nil, o.batches[1:]
	o.bytes, o.usual = o.bytes-batch.bytes, max(len(batch.Tags), o.usual*3/4)
	o.receipts -= len(batch.Tags)
	o.account()
	o.drained.Signal()
	if len(o.batches) > 0 || over {
		o.ready.Ring()
	}
	return &batch.ReceiptBatch, nil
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
		o.err, o.batches, o.bytes, o.receipts = err, nil, 0, 0
		o.account()
		o.drained.Signal()
		o.ready.Ring()
	}
}
