package env

import (
	"net"
	"sync/atomic"
)

// HeardConn sets a flag whenever bytes arrive, so that a large message on a slow network is not taken for silence.
type HeardConn struct {
	net.Conn
	Heard *atomic.Bool
}

func (c HeardConn) Read(into []byte) (int, error) {
	n, err := c.Conn.Read(into)
	if n > 0 {
		c.Heard.Store(true)
	}
	return n, err
}

// NetConn is for PacketsOf.
func (c HeardConn) NetConn() net.Conn { return c.Conn }

// WriteNow is for the function of that name.
func (c HeardConn) WriteNow(data []byte) int { return WriteNow(c.Conn, data) }
