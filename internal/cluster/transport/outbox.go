package transport

import (
	"bufio"
	"context"
	"net"
	"sync"
	"sync/atomic"

	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/fifo"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

const (
	bufferSize = 64 << 10
	// frameOverhead charges a queued frame for its slot, so tiny ones are bounded too.
	frameOverhead = 32
	// smallFrame is the largest that costs its sender less to write than to hand over.
	smallFrame = 8 << 10
	// pieceSize is how much of a large answer is written before other frames get their turn.
	pieceSize = 64 << 10
)

// outbox holds what is waiting to be written to one link.
type outbox struct {
	ready     syncx.Bell
	wrote     atomic.Bool  // since the last tick
	offered   atomic.Int64 // frames since the last tick
	hasUrgent atomic.Bool
	queued    atomic.Int64

	mu     sync.Mutex
	frames []frame
	// answers are the large ones, which other frames overtake. The first may have lost its start.
	answers fifo.Queue[frame]
	// idle is the connection while drain has nothing to write, and otherwise nil.
	idle net.Conn
	// begun is the rest of a frame that writeNow has begun, and scratch is where it joins one.
	begun, scratch []byte
	// The latest status and heartbeat overtake the other frames.
	status, beat *frame
}

func cost(f frame) int64 { return int64(f.size() + frameOverhead) }

// push queues a data frame or, if there is no room, a mark that one was lost.
func (o *outbox) push(f frame) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	fits := o.queued.Load()+cost(f) <= MaxQueued
	if !fits {
		if waiting := len(o.frames); waiting > 0 && o.frames[waiting-1].kind == kindLoss {
			return false
		}
		f = frame{kind: kindLoss}
	}
	o.add(f)
	return fits
}

// offer queues a data frame, unless that could leave under an eighth of the room. Small ones pass while large ones wait.
func (o *outbox) offer(ch Channel, body []byte) bool { return o.offerTo(o.add, ch, body) }

// OfferAnswer is Offer for a frame that need not keep its place. A large one is written in pieces
// between the frames that follow it, so that it does not hold up Raft's messages.
func (m *Mesh) OfferAnswer(to string, ch Channel, frame []byte) bool {
	if len(frame) <= pieceSize || len(frame) > MaxFrame {
		return m.Offer(to, ch, frame)
	}
	l := m.linkForFrame(to)
	return l != nil && l.out.offerTo(l.out.addAnswer, ch, frame)
}

func (o *outbox) offerTo(add func(frame), ch Channel, body []byte) bool {
	limit := int64(MaxQueued * 7 / 8)
	if len(body) > smallFrame {
		limit -= MaxFrame
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.queued.Load() > limit {
		return false
	}
	add(dataFrame(ch, body))
	o.offered.Add(1)
	return true
}

func (o *outbox) addAnswer(f frame) {
	o.queued.Add(int64(len(f.body)))
	o.answers.Push(f)
	o.ready.Ring()
}

// takePieces returns the next pieces of the answers: one, and more until they add up to a size.
func (o *outbox) takePieces(size int) (pieces []frame) {
	for size >= 0 && o.answers.Len() > 0 {
		rest := &o.answers.Items()[0]
		piece := frame{kind: kindPiece, channel: rest.channel, body: rest.body[:min(len(rest.body), pieceSize)]}
		rest.body = rest.body[len(piece.body):]
		if len(rest.body) == 0 {
			piece.kind = kindLastPiece
			o.answers.Pop()
		}
		// From here on it is counted as any frame is.
		o.queued.Add(cost(piece) - int64(len(piece.body)))
		pieces, size = append(pieces, piece), size-len(piece.body)
	}
	if o.answers.Len() > 0 {
		o.ready.Ring()
	}
	return pieces
}

func (o *outbox) add(f frame) {
	o.queued.Add(cost(f))
	if o.frames = append(o.frames, f); len(o.frames) == 1 {
		o.ready.Ring()
	}
}

// writeNow writes a small frame from the caller's goroutine, or reports false if it must be queued.
func (o *outbox) writeNow(f frame) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.idle == nil || len(o.frames) > 0 || o.hasUrgent.Load() || len(f.body) > smallFrame {
		return false
	}
	o.scratch = append(f.appendHeader(o.scratch[:0]), f.body...)
	written := env.WriteNow(o.idle, o.scratch)
	if written == 0 {
		return false
	}
	if o.wrote.Store(true); written < len(o.scratch) {
		o.begun, o.idle = o.scratch[written:], nil
		o.ready.Ring()
	}
	return true
}

func (o *outbox) setStatus(status []byte) {
	o.setUrgent(&o.status, frame{kind: kindStatus, body: status})
}

// heartbeat writes at once if it can, since on busy cores drain may wait for its turn for longer than the peer's patience.
func (o *outbox) heartbeat(beat frame) {
	if !o.writeNow(beat) {
		o.setUrgent(&o.beat, beat)
	}
}

func (o *outbox) setUrgent(slot **frame, f frame) {
	o.mu.Lock()
	defer o.mu.Unlock()
	*slot = &f
	o.hasUrgent.Store(true)
	o.ready.Ring()
}

// drain writes frames until ctx ends or a write fails. Whatever gathers during
// one write shares the next, so batches grow with load and an idle link adds no delay.
func (o *outbox) drain(ctx context.Context, conn net.Conn) {
	w := bufio.NewWriterSize(conn, bufferSize)
	var batch []frame
	for w.Flush() == nil {
		o.mu.Lock()
		o.idle = conn
		o.mu.Unlock()
		select {
		case <-ctx.Done():
			return
		case <-o.ready:
		}
		o.mu.Lock()
		batch, o.frames = o.frames, batch[:0]
		if o.answers.Len() > 0 {
			// A full link still gives answers a fifth of its bytes.
			size := 0
			for _, f := range batch {
				size += f.size()
			}
			batch = append(batch, o.takePieces(size/4)...)
		}
		begun := o.begun
		o.begun, o.idle = nil, nil
		o.mu.Unlock()
		_, _ = w.Write(begun) // Flush tells.
		o.writeUrgent(w)
		for i, f := range batch {
			writeFrame(w, f)
			f.release()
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
