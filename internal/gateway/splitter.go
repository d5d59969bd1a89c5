package gateway

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/internal/wait"
)

// http2Start is how an HTTP/2 connection begins, and no HTTP/1 request.
const http2Start = "PRI "

// splitter hands HTTP/2 connections to gRPC and the rest to net/http. Serving
// gRPC through net/http would be simpler, but gives up gRPC's own transport.
type splitter struct {
	listener   net.Listener
	log        *slog.Logger
	grpc, http *branch

	mu   sync.Mutex
	open map[*conn]struct{} // nil once closed
}

func newSplitter(listener net.Listener, log *slog.Logger) *splitter {
	return &splitter{
		listener: listener, log: log, open: map[*conn]struct{}{},
		grpc: newBranch(listener.Addr()), http: newBranch(listener.Addr()),
	}
}

func (s *splitter) run(ctx context.Context) {
	var sorting sync.WaitGroup
	defer sorting.Wait()
	for {
		accepted, err := s.listener.Accept()
		if errors.Is(err, net.ErrClosed) || (err != nil && ctx.Err() != nil) {
			return
		}
		if err != nil { // Most likely out of file descriptors, which passes.
			s.log.Warn("cannot accept an API connection", "error", err)
			wait.Sleep(ctx, 100*time.Millisecond)
			continue
		}
		if c := s.admit(accepted); c != nil {
			sorting.Go(func() { s.sort(c) })
		}
	}
}

// admit closes a connection that is past the limit, and returns nil.
func (s *splitter) admit(accepted net.Conn) *conn {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open == nil || len(s.open) == maxConnections {
		_ = accepted.Close()
		return nil
	}
	c := &conn{Conn: accepted, owner: s}
	s.open[c] = struct{}{}
	return c
}

func (s *splitter) sort(c *conn) {
	c.unread = make([]byte, len(http2Start))
	_ = c.SetDeadline(time.Now().Add(headerTimeout))
	if _, err := io.ReadFull(c.Conn, c.unread); err != nil {
		_ = c.Close()
		return
	}
	_ = c.SetDeadline(time.Time{})
	to := s.http
	if string(c.unread) == http2Start {
		to = s.grpc
	}
	select {
	case to.conns <- c:
	case <-to.closed:
		_ = c.Close()
	}
}

func (s *splitter) close() error {
	s.mu.Lock()
	open := s.open
	s.open = nil
	s.mu.Unlock()
	if open == nil {
		return nil
	}
	err := s.listener.Close()
	for c := range open {
		_ = c.Close()
	}
	return errors.Join(err, s.grpc.Close(), s.http.Close())
}

// conn gives back the bytes that were read to sort it.
type conn struct {
	net.Conn
	owner  *splitter
	unread []byte
}

func (c *conn) Read(p []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.Conn.Read(p)
	}
	n := copy(p, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

// CloseWrite lets net/http deliver its refusal of a body that it has not read.
func (c *conn) CloseWrite() error {
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}

func (c *conn) Close() error {
	c.owner.mu.Lock()
	delete(c.owner.open, c)
	c.owner.mu.Unlock()
	return c.Conn.Close()
}

// branch is the listener that one of the two servers sees.
type branch struct {
	addr   net.Addr
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

func newBranch(addr net.Addr) *branch {
	return &branch{addr: addr, conns: make(chan net.Conn), closed: make(chan struct{})}
}

func (b *branch) Accept() (net.Conn, error) {
	select {
	case c := <-b.conns:
		return c, nil
	case <-b.closed:
		return nil, net.ErrClosed
	}
}

func (b *branch) Close() error {
	b.once.Do(func() { close(b.closed) })
	return nil
}

func (b *branch) Addr() net.Addr { return b.addr }
