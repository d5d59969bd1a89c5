package gateway

import (
	"container/list"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/peer"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/pki"
)

// conn is one caller's connection, as gRPC or net/http sees it.
type conn struct {
	// Conn is raw under any TLS. Only sort changes it, so other goroutines close raw.
	net.Conn
	raw   net.Conn
	owner *splitter
	// proof is nil on a server without TLS, and frames is nil unless this is gRPC.
	proof  *proof
	frames *frameMeter
	// exposed says that a tractor's caller is beyond loopback, and has no TLS.
	exposed bool
	// calls and probes are guarded by the gate.
	calls, probes int
	welcomed      atomic.Bool
	// callerDigest is 0 until a request has needed it.
	callerDigest atomic.Uint64

	// The rest is guarded by owner.mu.
	stranger *list.Element
	held     int
	// movedAt is when held last left zero, or fell.
	movedAt time.Time
}

// localAddress carries its connection, since an address is what gRPC and net/http pass on to a call.
type localAddress struct {
	net.Addr
	conn *conn
}

func (c *conn) LocalAddr() net.Addr { return localAddress{c.raw.LocalAddr(), c} }

func connOf(call context.Context) *conn {
	if address, overHTTP := call.Value(http.LocalAddrContextKey).(localAddress); overHTTP {
		return address.conn
	}
	from, _ := peer.FromContext(call)
	return from.LocalAddr.(localAddress).conn
}

// peek returns the first bytes, and leaves them to be read again.
func (c *conn) peek() (string, error) {
	start := make([]byte, len(http2Start))
	_, err := io.ReadFull(c.Conn, start)
	c.Conn = &rewound{c.Conn, start}
	return string(start), err
}

// secure finds out who the caller is, and peeks again. One without TLS is kept, so that it can be told.
func (c *conn) secure(ctx context.Context, start string) (string, error) {
	if start[0] != pki.FirstByte {
		c.proof = &proof{doubt: errors.New("this server takes calls only over TLS, with a credential")}
		return start, nil
	}
	secured, err := c.owner.door.Admit(ctx, c.Conn)
	if err != nil {
		return "", err
	}
	c.Conn, c.proof = secured, new(proof)
	c.proof.id, c.proof.doubt = secured.Peer()
	return c.peek()
}

// welcome notes an allowed call other than a probe, unless the server has enough such connections.
func (c *conn) welcome() *tesselv1.Refusal { return c.welcomeAs(false) }

func (c *conn) welcomeAs(tractor bool) *tesselv1.Refusal {
	if c.welcomed.Load() {
		return nil
	}
	s := c.owner
	s.mu.Lock()
	defer s.mu.Unlock()
	_, open := s.open[c]
	switch all := len(s.open) - s.strangers.Len(); {
	case c.welcomed.Load():
	case all >= s.most:
		return refusal.New(refusal.Overloaded, "the server has %d callers' connections, which is its limit", s.most)
	case !tractor && s.uplink != nil && all-len(s.tractors) >= s.most-s.most/tractorsShare:
		return refusal.New(refusal.Overloaded, "the server has %d callers' connections, and keeps the rest for tractors", all-len(s.tractors))
	case tractor && open:
		s.tractors[c] = struct{}{}
	}
	s.strangers.Remove(c.stranger)
	c.welcomed.Store(true)
	return nil
}

func (c *conn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.frames != nil {
		c.hold(c.frames.scan(p[:n]))
	}
	return n, err
}

// CloseWrite lets net/http deliver its refusal of a body that it has not read.
func (c *conn) CloseWrite() error {
	if half, ok := c.raw.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}

func (c *conn) Close() error {
	c.owner.mu.Lock()
	c.owner.forget(c)
	c.owner.mu.Unlock()
	return c.Conn.Close()
}

// rewound gives back the bytes that were read to sort a connection.
type rewound struct {
	net.Conn
	unread []byte
}

func (r *rewound) Read(p []byte) (int, error) {
	if len(r.unread) == 0 {
		return r.Conn.Read(p)
	}
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}
