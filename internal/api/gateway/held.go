package gateway

import (
	"context"
	"runtime"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"

	"github.com/tessel-freight/tessel/internal/api/apiwire"
)

// A slow caller makes a server hold memory: a request that has partly arrived, or
// an answer that is not yet read. Past maxHeldBytes in all, the connection that has
// held most for longest is closed. Refusing newcomers instead would let the slow shut out the rest.
// So whatever is kept while a write blocks must be counted, at the size that it has in memory.

const (
	// smallAnswer is no more than a call costs anyway.
	smallAnswer = 4 << 10
	// streamBacklog is how much gRPC takes from a stream that is not read, before a send blocks.
	streamBacklog = 64 << 10
	// An answer over pooledAnswer gets a buffer of its own size. One from a pool may be far larger.
	pooledAnswer = 512 << 10
	// freshAge is added to each age, so that among equally quick connections the largest goes.
	freshAge = 10 * time.Millisecond
)

// hold changes how many bytes a connection holds.
func (c *conn) hold(change int) { c.changeHeld(change, change < 0) }

// changeHeld is also told whether the change shows that the caller keeps up.
func (c *conn) changeHeld(change int, moved bool) {
	if change == 0 {
		return
	}
	s := c.owner
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, open := s.open[c]; !open {
		return
	}
	if c.held == 0 || moved {
		c.movedAt = time.Now()
	}
	c.held, s.held = c.held+change, s.held+change
	for s.held > maxHeldBytes {
		worst := s.worstHolder()
		s.log.Debug("closed a slow connection to free memory", "from", worst.raw.RemoteAddr(), "bytes", worst.held)
		s.forget(worst)
		_ = worst.raw.Close()
	}
}

func (s *splitter) release(c *conn) { c.held, s.held = 0, s.held-c.held }

func (s *splitter) worstHolder() (worst *conn) {
	now, highest := time.Now(), -1.0
	for c := range s.open {
		if c.held == 0 {
			continue
		}
		if score := float64(c.held) * float64(now.Sub(c.movedAt)+freshAge); score > highest {
			worst, highest = c, score
		}
	}
	return worst
}

// queued is an answer that is handed to gRPC, which keeps any number of them. It is held until gRPC lets go of its bytes.
type queued struct {
	answer  sizedAnswer
	size    int
	to      *conn
	encoded mem.BufferSlice
	// dropped is for bytes that gRPC forgets without a word, as when their stream has just been cancelled.
	dropped runtime.Cleanup
}

// queue returns what gRPC should be given in place of an answer.
func (c *conn) queue(answer any) any {
	if sized, ok := answer.(sizedAnswer); ok {
		if size := sized.SizeVT(); size > smallAnswer {
			return &queued{answer: sized, size: size, to: c}
		}
	}
	return answer
}

type sizedAnswer interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// heldStream counts what it sends until that has been written.
type heldStream struct {
	grpc.ServerStream
	conn *conn
}

func (s heldStream) SendMsg(m any) error {
	m = s.conn.queue(m)
	// Small messages are not counted one by one, but a send blocks only behind a backlog.
	if _, counted := m.(*queued); !counted {
		s.conn.changeHeld(streamBacklog, false)
		defer s.conn.changeHeld(-streamBacklog, false)
	}
	return s.ServerStream.SendMsg(m)
}

// keepUncompressed is for a program that has registered a compressor, whose copies could not be counted.
func keepUncompressed(call context.Context) { _ = grpc.SetSendCompressor(call, encoding.Identity) }

// Get and Put make it the pool of its own bytes, which is how gRPC says that it has written or dropped them.
func (*queued) Get(size int) *[]byte { return new(make([]byte, size)) }

func (q *queued) Put(data *[]byte) {
	q.dropped.Stop()
	q.to.hold(-cap(*data))
	q.encoded.Free()
}

// holdingCodec also encodes what is queued.
type holdingCodec struct{ apiwire.Codec }

func (c holdingCodec) Marshal(v any) (_ mem.BufferSlice, err error) {
	q, isQueued := v.(*queued)
	if !isQueued {
		return c.Codec.Marshal(v)
	}
	var data []byte
	if q.size > pooledAnswer {
		data = make([]byte, q.size)
		_, err = q.answer.MarshalToSizedBufferVT(data)
	} else if q.encoded, err = c.Codec.Marshal(q.answer); err == nil {
		data = q.encoded[0].ReadOnlyData()
	}
	if q.answer = nil; err != nil {
		return nil, err
	}
	q.to.hold(cap(data))
	q.dropped = runtime.AddCleanup(q, q.to.hold, -cap(data))
	return mem.BufferSlice{mem.NewBuffer(&data, q)}, nil
}
