package fault

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/internal/platform/env"
)

// cutConn is a real connection that obeys Cuts. Until its first fault it
// copies nothing and starts no goroutine, so that it does not skew timings.
type cutConn struct {
	net.Conn
	cuts *Cuts
	out  path

	reading sync.Mutex // held for a whole Read
	held    []byte     // read, but not yet let through
	heldErr error

	mu            sync.Mutex
	changed       signal
	closed        bool
	detour        *pipe // carries all writes from the first one that met a fault
	readDeadline  time.Time
	writeDeadline time.Time
}

func (c *cutConn) Read(into []byte) (int, error) {
	c.reading.Lock()
	defer c.reading.Unlock()
	if len(c.held) == 0 && c.heldErr == nil {
		n, err := c.Conn.Read(into)
		if err == nil && c.cuts.blocked(c.out.reverse()) == nil {
			return n, nil
		}
		c.held = bytes.Clone(into[:n])
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			c.heldErr = err
		} else if !c.isClosed() {
			return 0, err
		}
	}
	if err := c.awaitHealing(); err != nil {
		return 0, opError("read", c, err)
	}
	if len(c.held) == 0 {
		return 0, c.heldErr
	}
	n := copy(into, c.held)
	c.held = c.held[n:]
	return n, nil
}

func (c *cutConn) isClosed() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.closed
}

func (c *cutConn) awaitHealing() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for {
		healed := c.cuts.blocked(c.out.reverse())
		switch {
		case c.closed:
			return net.ErrClosed
		case passed(c.readDeadline):
			return os.ErrDeadlineExceeded
		case healed == nil:
			return nil
		}
		c.changed.await(&c.mu, healed, c.readDeadline)
	}
}

func (c *cutConn) Write(data []byte) (int, error) {
	c.mu.Lock()
	detour := c.route()
	c.mu.Unlock()
	if detour == nil {
		return c.Conn.Write(data)
	}
	n, err := detour.Write(data)
	return n, opError("write", c, err)
}

// WriteNow is for env.WriteNow.
func (c *cutConn) WriteNow(data []byte) int {
	c.mu.Lock()
	detour := c.route()
	c.mu.Unlock()
	if detour != nil {
		return 0
	}
	return env.WriteNow(c.Conn, data)
}

// route returns the detour, which it opens if there is a fault. The caller holds mu.
func (c *cutConn) route() *pipe {
	if c.detour == nil && !c.closed && (c.cuts.blocked(c.out) != nil || c.cuts.delay(c.out) > 0 || c.cuts.flawsOf(c.out) != Flaws{}) {
		c.detour = &pipe{cuts: c.cuts, path: c.out, writeDeadline: c.writeDeadline}
		_ = c.Conn.SetWriteDeadline(time.Time{}) // a broken connection shows in forward
		go c.forward(c.detour)
	}
	return c.detour
}

// forward passes on the detour's data, and then its close.
func (c *cutConn) forward(detour *pipe) {
	_, _ = io.Copy(c.Conn, detour) // the writer sees a failure as a reset
	detour.closeReader()
	c.Conn.Close()
}

func (c *cutConn) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	detour := c.route()
	c.closed = true
	c.changed.fire()
	if detour == nil {
		return c.Conn.Close()
	}
	detour.closeWriter(false)
	_ = c.Conn.SetReadDeadline(time.Now()) // wakes a Read; it fails only if forward has closed
	return nil
}

func (c *cutConn) SetDeadline(t time.Time) error {
	return errors.Join(c.SetReadDeadline(t), c.SetWriteDeadline(t))
}

func (c *cutConn) SetReadDeadline(t time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return net.ErrClosed
	}
	c.readDeadline = t
	c.changed.fire()
	return c.Conn.SetReadDeadline(t)
}

func (c *cutConn) SetWriteDeadline(t time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.writeDeadline = t
	if c.detour == nil {
		return c.Conn.SetWriteDeadline(t)
	}
	c.detour.setWriteDeadline(t)
	return nil
}
