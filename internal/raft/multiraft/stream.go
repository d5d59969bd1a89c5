package multiraft

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"sync/atomic"
	"time"
)

const (
	maxChunk    = 256 << 10
	chunkHeader = 8
	// streamIdleTimeout ends a stream that carries nothing for between one and two of these.
	streamIdleTimeout = time.Minute
)

var errStreamIdle = errors.New("the stream has carried nothing for a minute")

// chunkStream carries checksummed chunks over a bulk stream: length, CRC-32, data.
type chunkStream struct {
	raw  io.ReadWriteCloser
	peer NodeID
	// ctx ends with the stream, and abort ends it for a reason.
	ctx   context.Context
	abort context.CancelCauseFunc
	// pace, if set, waits until so many bytes may move.
	pace   func(bytes int) error
	active atomic.Bool
	buffer []byte
}

// withStream runs f, and closes the stream under it if ctx ends or nothing moves.
func (e *Engine) withStream(ctx context.Context, peer NodeID, raw io.ReadWriteCloser, f func(*chunkStream) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	s := &chunkStream{raw: raw, peer: peer, ctx: ctx, abort: cancel, pace: func(bytes int) error { return e.paceOrdinary(ctx, bytes) }}
	closed := make(chan struct{})
	go func() {
		defer close(closed)
		defer raw.Close()
		s.watch(ctx)
		cancel(errStreamIdle)
	}()
	err := f(s)
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	cancel(nil)
	<-closed
	return err
}

func (s *chunkStream) watch(ctx context.Context) {
	for active := true; active; active = s.active.Swap(false) {
		select {
		case <-ctx.Done():
			return
		case <-time.After(streamIdleTimeout):
		}
	}
}

func (s *chunkStream) awaitBudget(bytes int) error {
	if s.pace == nil {
		return nil
	}
	return s.pace(bytes)
}

func (s *chunkStream) send(data []byte) error {
	if err := s.awaitBudget(len(data)); err != nil {
		return err
	}
	s.buffer = binary.LittleEndian.AppendUint32(s.buffer[:0], uint32(len(data)))
	s.buffer = append(binary.LittleEndian.AppendUint32(s.buffer, crc32.ChecksumIEEE(data)), data...)
	_, err := s.raw.Write(s.buffer)
	s.active.Store(true)
	return err
}

// receive returns the next chunk, which is valid until the next call. It never
// returns io.EOF, so a stream that breaks cannot pass for a whole one.
func (s *chunkStream) receive() ([]byte, error) {
	header, err := s.read(chunkHeader)
	if err != nil {
		return nil, err
	}
	size, sum := binary.LittleEndian.Uint32(header), binary.LittleEndian.Uint32(header[4:])
	if size > maxChunk {
		return nil, fmt.Errorf("%w: a chunk of %d bytes", errMalformed, size)
	}
	if err := s.awaitBudget(int(size)); err != nil {
		return nil, err
	}
	data, err := s.read(int(size))
	if err == nil && crc32.ChecksumIEEE(data) != sum {
		err = fmt.Errorf("%w: a chunk fails its checksum", errMalformed)
	}
	return data, err
}

func (s *chunkStream) read(size int) ([]byte, error) {
	if cap(s.buffer) < size {
		s.buffer = make([]byte, size)
	}
	_, err := io.ReadFull(s.raw, s.buffer[:size])
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	s.active.Store(true)
	return s.buffer[:size], err
}

// sendAll sends a reader's content, and then an empty chunk.
func (s *chunkStream) sendAll(r io.Reader) error {
	chunk, filled := make([]byte, maxChunk), 0
	for {
		n, err := r.Read(chunk[filled:])
		filled += n
		ended := errors.Is(err, io.EOF)
		if err != nil && !ended {
			return err
		}
		if filled == maxChunk || ended && filled > 0 {
			if err := s.send(chunk[:filled]); err != nil {
				return err
			}
			filled = 0
		}
		if ended {
			return s.send(nil)
		}
	}
}

// chunkReader reads what sendAll sent.
type chunkReader struct {
	stream *chunkStream
	// came, if set, is called for each chunk.
	came func()
	rest []byte
	err  error
}

func (r *chunkReader) Read(into []byte) (int, error) {
	if len(r.rest) == 0 && r.err == nil {
		if r.rest, r.err = r.stream.receive(); r.err == nil && len(r.rest) == 0 {
			r.err = io.EOF
		}
		if r.came != nil {
			r.came()
		}
	}
	if r.err != nil {
		return 0, r.err
	}
	n := copy(into, r.rest)
	r.rest = r.rest[n:]
	return n, nil
}
