// Package bulk makes streams that outlast their connections. Each end keeps
// what it wrote lately, and after a break sends again what the other has missed.
package bulk

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"
)

const (
	// window is how much is kept to send again. It is more than TCP holds at both ends.
	window = 16 << 20
	// patience is how long a stream waits for a new connection.
	patience = 15 * time.Second
)

var errEnded = errors.New("bulk: the other end has closed the stream, or restarted")

// stream has one user. Only Close may be called at the same time as another method.
// It never ends with io.EOF, which it could not tell from a break.
type stream struct {
	// reconnect returns a new connection, and how many bytes the other end has read.
	reconnect func(ctx context.Context, read uint64) (io.ReadWriteCloser, uint64, error)
	ctx       context.Context
	cancel    context.CancelFunc

	mu   sync.Mutex
	conn io.ReadWriteCloser

	read uint64
	// kept holds the bytes written from keptFrom up to written.
	kept              [][]byte
	keptFrom, written uint64
}

func newStream(conn io.ReadWriteCloser) *stream {
	s := &stream{conn: conn}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s
}

func (s *stream) Read(into []byte) (int, error) {
	for {
		n, err := s.conn.Read(into)
		if s.read += uint64(n); n > 0 || err == nil {
			return n, nil
		}
		if err := s.resume(); err != nil {
			return 0, err
		}
	}
}

func (s *stream) Write(data []byte) (int, error) {
	for len(s.kept) > 0 && s.written-s.keptFrom > window {
		s.keptFrom += uint64(len(s.kept[0]))
		s.kept[0], s.kept = nil, s.kept[1:]
	}
	s.kept, s.written = append(s.kept, append([]byte(nil), data...)), s.written+uint64(len(data))
	if _, err := s.conn.Write(data); err != nil {
		if err := s.resume(); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func (s *stream) Close() error {
	s.cancel()
	return s.hangUp()
}

func (s *stream) hangUp() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.conn.Close()
}

func (s *stream) resume() error {
	for {
		_ = s.hangUp() // It is broken already.
		ctx, cancel := context.WithTimeout(s.ctx, patience)
		conn, from, err := s.reconnect(ctx, s.read)
		cancel()
		if err != nil {
			return err
		}
		s.mu.Lock()
		s.conn = conn
		s.mu.Unlock()
		if s.ctx.Err() != nil {
			return errors.Join(net.ErrClosed, conn.Close())
		}
		if from < s.keptFrom || from > s.written {
			return fmt.Errorf("bulk: cannot resume at byte %d, with %d to %d kept", from, s.keptFrom, s.written)
		}
		if s.repeat(from) == nil {
			return nil
		}
	}
}

func (s *stream) repeat(from uint64) error {
	skip := from - s.keptFrom
	for _, piece := range s.kept {
		if skip >= uint64(len(piece)) {
			skip -= uint64(len(piece))
			continue
		}
		if _, err := s.conn.Write(piece[skip:]); err != nil {
			return err
		}
		skip = 0
	}
	return nil
}
