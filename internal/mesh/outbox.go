package mesh

import (
	"bufio"
	"context"
	"io"
	"sync"
	"sync/atomic"
)

const (
	bufferSize = 64 << 10
	// frameOverhead charges a queued frame for its slot, so tiny ones are bounded too.
	frameOverhead = 32
)

// outbox holds what is waiting to be written to one link.
type outbox struct {
	ready     chan struct{}
	wrote     atomic.Bool // since the last tick
	hasUrgent atomic.Bool
	queued    atomic.Int64

	mu     sync.Mutex
	frames []frame
	// The latest status and heartbeat overtake the other frames.
	status, beat *frame
}

func cost(f frame) int64 { return int64(f.size() + frameOverhead) }

// push queues a data frame or, if there is no room, a mark that one was lost.
func (o *outbox) push(ch Channel, body []byte) bool {
	f := frame{kind: kindData, channel: ch, body: body}
	o.mu.Lock()
	defer o.mu.Unlock()
	waiting := len(o.frames)
	fits := o.queued.Load()+cost(f) <= MaxQueued
	if !fits {
		if waiting > 0 && o.frames[waiting-1].kind == kindLoss {
			return false
		}
		f = frame{kind: kindLoss}
	}
	o.queued.Add(cost(f))
	o.frames = append(o.frames, f)
	if waiting == 0 {
		wake(o.ready)
	}
	return fits
}

func (o *outbox) setStatus(status []byte) {
	o.setUrgent(&o.status, frame{kind: kindStatus, body: status})
}

func (o *outbox) heartbeat(beat kind) { o.setUrgent(&o.beat, frame{kind: beat}) }

func (o *outbox) setUrgent(slot **frame, f frame) {
	o.mu.Lock()
	defer o.mu.Unlock()
	*slot = &f
	o.hasUrgent.Store(true)
	wake(o.ready)
}

// drain writes frames until ctx ends or a write fails. Whatever gathers during
// one write shares the next, so batches grow with load and an idle link adds no delay.
func (o *outbox) drain(ctx context.Context, conn io.Writer) {
	w := bufio.NewWriterSize(conn, bufferSize)
	var batch []frame
	for w.Flush() == nil {
		select {
		case <-ctx.Done():
			return
		case <-o.ready:
		}
		o.mu.Lock()
		batch, o.frames = o.frames, batch[:0]
		o.mu.Unlock()
		o.writeUrgent(w)
		for i, f := range batch {
			writeFrame(w, f)
			batch[i] = frame{}
			o.queued.Add(-cost(f))
			o.writeUrgent(w)
		}
		o.wrote.Store(true)
	}
}

func (o *outbox) writeUrgent(w *bufio.Writer) {
	if !o.hasUrgent.Load() {
		return
	}
	o.mu.Lock()
	urgent := [...]*frame{o.beat, o.status}
	o.beat, o.status = nil, nil
	o.hasUrgent.Store(false)
	o.mu.Unlock()
	for _, f := range urgent {
		if f != nil {
			writeFrame(w, *f)
		}
	}
}

// writeFrame leaves errors to Flush, since a bufio.Writer keeps its first one.
func writeFrame(w *bufio.Writer, f frame) {
	_, _ = w.Write(f.appendHeader(w.AvailableBuffer()))
	_, _ = w.Write(f.body)
}
