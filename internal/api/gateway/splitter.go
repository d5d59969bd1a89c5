package gateway

import (
	"container/list"
	"context"
	"errors"
	"log/slog"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/internal/edge/uplink"
	"github.com/tessel-freight/tessel/internal/pki"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// http2Start is how an HTTP/2 connection begins, and no HTTP/1 request.
const http2Start = "PRI "

// splitter hands HTTP/2 connections to gRPC, tractors' links to the relay and the rest to net/http. Serving
// gRPC through net/http would be simpler, but gives up gRPC's own transport.
type splitter struct {
	listener net.Listener
	// most bounds the connections that are not strangers.
	most       int
	door       *pki.Door
	onBoard    *pki.OnBoard
	uplink     func(context.Context, *uplink.Wire) error
	log        *slog.Logger
	grpc, http *branch

	mu   sync.Mutex
	open map[*conn]struct{} // nil once closed
	// strangers are the connections that have made no allowed call, the oldest first. They give way to new ones.
	strangers list.List
	// tractors are those of open that are tractors' links.
	tractors map[*conn]struct{}
	// held adds up what the connections hold.
	held int
}

func newSplitter(listener net.Listener, most int, door *pki.Door, tractors func(context.Context, *uplink.Wire) error, log *slog.Logger) *splitter {
	return &splitter{
		listener: listener, most: most, door: door, uplink: tractors, log: log, open: map[*conn]struct{}{},
		grpc: newBranch(listener.Addr()), http: newBranch(listener.Addr()), tractors: map[*conn]struct{}{},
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
			syncx.Sleep(ctx, 100*time.Millisecond)
			continue
		}
		if c := s.admit(accepted); c != nil {
			sorting.Go(func() { s.sort(ctx, c) })
		}
	}
}

// admit counts a connection, in place of the oldest stranger if there is no room. It returns nil once the splitter is closed.
func (s *splitter) admit(accepted net.Conn) *conn {
	c := &conn{Conn: accepted, raw: accepted, owner: s}
	var leaving *conn
	s.mu.Lock()
	if len(s.open) == s.most+spareConnections {
		leaving = s.strangers.Front().Value.(*conn)
		s.forget(leaving)
	}
	if s.open == nil {
		leaving, c = c, nil
	} else {
		s.open[c], c.stranger = struct{}{}, s.strangers.PushBack(c)
	}
	s.mu.Unlock()
	if leaving != nil {
		_ = leaving.raw.Close()
	}
	return c
}

// forget stops counting a connection. The caller holds the lock.
func (s *splitter) forget(c *conn) {
	delete(s.open, c)
	delete(s.tractors, c)
	if c.stranger != nil {
		s.strangers.Remove(c.stranger)
	}
	s.release(c)
}

func (s *splitter) sort(ctx context.Context, c *conn) {
	_ = c.raw.SetDeadline(time.Now().Add(headerTimeout))
	start, err := c.peek()
	if err == nil && s.door != nil {
		start, err = c.secure(ctx, start)
	} else if err == nil && s.onBoard != nil {
		start, err = c.secureOnBoard(ctx, start)
	}
	if err != nil {
		_ = c.Close()
		return
	}
	_ = c.raw.SetDeadline(time.Time{})
	if strings.HasPrefix(start, uplink.Mark) {
		s.serveTractor(ctx, c)
		return
	}
	to := s.http
	if start == http2Start {
		to, c.frames = s.grpc, newFrameMeter()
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
	if errors.Is(err, net.ErrClosed) {
		err = nil // An orderly stop has closed it already.
	}
	for c := range open {
		_ = c.raw.Close()
	}
	return errors.Join(err, s.grpc.Close(), s.http.Close())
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
