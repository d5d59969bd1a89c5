package uplink

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/platform/env"
)

// After the tractor's greeting, both ends send frames: a big-endian 32-bit length, and a pb.Up or pb.Down.
const (
	headerBytes = 4
	// bufferBytes is small, since most frames are and a server has thousands of links.
	bufferBytes = 2 << 10
	maxUpBytes  = 2 * pieceBytes
	// recordBytes keeps a tractor's TLS records within a packet, since a server hears nothing of one until it is whole.
	recordBytes = 1400
	// partingTime is how long a server tries to say why it ends a link.
	partingTime = 100 * time.Millisecond
)

var errFrame = errors.New("a frame is too large or malformed")

// Message is a pb.Up or a pb.Down.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
	UnmarshalVTUnsafe([]byte) error
}

// Wire is one end of a link. One goroutine receives, and any may send.
type Wire struct {
	conn  net.Conn
	from  *bufio.Reader
	limit uint32
	// writeBytes bounds a write that may wait.
	writeBytes int
	// partial says that bytes of an unfinished frame have come to a server's end.
	partial atomic.Bool
	// unwritten counts the bytes that wait for the network, or are being written.
	unwritten atomic.Int64

	mu sync.Mutex
	// unsent holds the frames that the network has had no room for, and waiting counts them.
	unsent           []byte
	waiting          int
	draining, closed bool
	drainer          sync.WaitGroup
}

// dialled returns a tractor's end.
func dialled(conn net.Conn) *Wire {
	return &Wire{
		conn: conn, from: bufio.NewReaderSize(conn, bufferBytes), limit: apiwire.ReplyMessageBytes,
		writeBytes: recordBytes, unsent: greeting(version.WithServers),
	}
}

// Accepted returns a server's end, whose first call is ReceiveGreeting.
func Accepted(conn net.Conn) *Wire {
	w := &Wire{conn: conn, limit: maxUpBytes, writeBytes: math.MaxInt}
	w.from = bufio.NewReaderSize(env.HeardConn{Conn: conn, Heard: &w.partial}, bufferBytes)
	return w
}

// Trickling reports whether more of a frame has come since the last call, but not yet all of it.
func (w *Wire) Trickling() bool { return w.partial.Swap(false) }

// Receive waits for the next frame, and decodes it into an empty message.
func (w *Wire) Receive(into Message) error {
	header, err := w.take(headerBytes)
	if err != nil {
		return err
	}
	size := binary.BigEndian.Uint32(header)
	if size > w.limit {
		return errFrame
	}
	body, err := w.take(int(size))
	w.partial.Store(false)
	decode := into.UnmarshalVT
	if size > bufferBytes {
		decode = into.UnmarshalVTUnsafe
	}
	if err == nil && decode(body) != nil {
		return errFrame
	}
	return err
}

// take returns bytes that are valid until the next call, or for good if there are over bufferBytes.
func (w *Wire) take(count int) (data []byte, err error) {
	if count > bufferBytes {
		data = make([]byte, count)
		_, err = io.ReadFull(w.from, data)
	} else if data, err = w.from.Peek(count); err == nil {
		_, err = w.from.Discard(count)
	}
	return data, err
}

// Send never blocks, and returns how many frames wait for the network. It writes
// from the caller's goroutine if it can. It leaves a failure for Receive to find.
func (w *Wire) Send(m Message) (waiting int) {
	size := m.SizeVT()
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.closed {
		return 0
	}
	w.unsent = binary.BigEndian.AppendUint32(slices.Grow(w.unsent, headerBytes+size), uint32(size))
	at := len(w.unsent)
	w.unsent = w.unsent[:at+size]
	_, _ = m.MarshalToSizedBufferVT(w.unsent[at:]) // It cannot fail with room for its size.
	if !w.draining {
		written := env.WriteNow(w.conn, w.unsent)
		if written == len(w.unsent) {
			if w.unsent = w.unsent[:0]; cap(w.unsent) > bufferBytes {
				w.unsent = nil
			}
			return 0
		}
		w.unsent, w.draining = w.unsent[written:], true
		w.unwritten.Store(int64(len(w.unsent)))
		w.drainer.Go(w.drain)
	} else {
		w.unwritten.Add(int64(headerBytes + size))
	}
	w.waiting++
	return w.waiting
}

// Unsent returns how many bytes wait for the network.
func (w *Wire) Unsent() int { return int(w.unwritten.Load()) }

func (w *Wire) drain() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for len(w.unsent) > 0 {
		data := w.unsent
		w.unsent, w.waiting = nil, 0
		w.mu.Unlock()
		err := w.write(data)
		if w.mu.Lock(); err != nil {
			w.unsent, w.closed = nil, true
		}
		w.unwritten.Store(int64(len(w.unsent)))
	}
	w.draining = false
}

func (w *Wire) write(data []byte) error {
	for part := range slices.Chunk(data, w.writeBytes) {
		if _, err := w.conn.Write(part); err != nil {
			return err
		}
	}
	return nil
}

// Part closes a server's end. If the reason is a refusal, it tries to tell the tractor first.
func (w *Wire) Part(reason error) {
	if refused, ok := errors.AsType[*tesselv1.Refusal](reason); ok {
		_ = w.conn.SetWriteDeadline(time.Now().Add(partingTime)) // A broken connection needs none.
		w.Send(&pb.Down{Refusal: refused})
		w.finish()
	}
	w.close()
}

func (w *Wire) close() {
	_ = w.conn.Close()
	w.finish()
}

// finish takes no more frames, and waits until the rest are written or have failed.
func (w *Wire) finish() {
	w.mu.Lock()
	w.closed = true
	w.mu.Unlock()
	w.drainer.Wait()
}

// Interrupt makes Receive fail from now on.
func (w *Wire) Interrupt() { _ = w.conn.SetReadDeadline(time.Now()) }
