package fault

import (
	"errors"
	"io"
	"net"
	"syscall"
	"time"
)

type memAddr string

func (memAddr) Network() string  { return "tcp" }
func (a memAddr) String() string { return string(a) }

// memListener is guarded by MemNetwork.mu.
type memListener struct {
	host    *host
	port    string
	backlog []*memConn
	changed signal
}

func (l *memListener) open() bool { return l.host.listeners[l.port] == l }

func (l *memListener) offer(c *memConn) {
	l.backlog = append(l.backlog, c)
	l.changed.fire()
}

func (l *memListener) shut() {
	delete(l.host.listeners, l.port)
	for _, c := range l.backlog {
		c.shut(false)
	}
	l.changed.fire()
}

func (l *memListener) Accept() (net.Conn, error) {
	mu := &l.host.network.mu
	mu.Lock()
	defer mu.Unlock()
	for l.open() {
		if len(l.backlog) > 0 {
			c := l.backlog[0]
			l.backlog = l.backlog[1:]
			return c, nil
		}
		l.changed.await(mu, nil)
	}
	return nil, &net.OpError{Op: "accept", Net: "tcp", Addr: l.Addr(), Err: net.ErrClosed}
}

func (l *memListener) Close() error {
	l.host.network.mu.Lock()
	defer l.host.network.mu.Unlock()
	if l.open() {
		l.shut()
	}
	return nil
}

func (l *memListener) Addr() net.Addr { return memAddr(net.JoinHostPort(l.host.name, l.port)) }

// memConn is one end of a connection.
type memConn struct {
	host          *host
	in, out       *pipe
	local, remote memAddr
}

// newConn is called under MemNetwork.mu.
func (h *host) newConn(in, out *pipe, local, remote memAddr) *memConn {
	c := &memConn{host: h, in: in, out: out, local: local, remote: remote}
	h.conns[c] = struct{}{}
	return c
}

// shut is called under MemNetwork.mu.
func (c *memConn) shut(lose bool) {
	if _, open := c.host.conns[c]; open {
		delete(c.host.conns, c)
		c.in.closeReader()
		c.out.closeWriter(lose)
	}
}

func (c *memConn) Read(p []byte) (int, error) {
	n, err := c.in.Read(p)
	return n, opError("read", c, err)
}

func (c *memConn) Write(p []byte) (int, error) {
	n, err := c.out.Write(p)
	if errors.Is(err, syscall.ECONNRESET) {
		c.in.breakOff() // A reset ends both directions at once. gRPC spins until its reader agrees.
	}
	return n, opError("write", c, err)
}

func (c *memConn) Close() error {
	c.host.network.mu.Lock()
	defer c.host.network.mu.Unlock()
	c.shut(false)
	return nil
}

func (c *memConn) LocalAddr() net.Addr  { return c.local }
func (c *memConn) RemoteAddr() net.Addr { return c.remote }

func (c *memConn) SetDeadline(t time.Time) error {
	return errors.Join(c.SetReadDeadline(t), c.SetWriteDeadline(t))
}

func (c *memConn) SetReadDeadline(t time.Time) error {
	c.in.setReadDeadline(t)
	return nil
}

func (c *memConn) SetWriteDeadline(t time.Time) error {
	c.out.setWriteDeadline(t)
	return nil
}

// opError dresses an error as package net would.
func opError(op string, c net.Conn, err error) error {
	if err == nil || errors.Is(err, io.EOF) {
		return err
	}
	return &net.OpError{Op: op, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: err}
}
