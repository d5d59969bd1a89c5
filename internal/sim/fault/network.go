package fault

import (
	"context"
	"fmt"
	"io"
	"math"
	"net"
	"sync"

	"github.com/tessel-freight/tessel/internal/platform/env"
)

// A dialler starts with this byte, the length of its name, and its name. No
// TLS, HTTP or mesh connection starts with it.
const preambleMark = 0xFE

// Network is a named endpoint on a real network, which obeys Cuts. Whatever it
// dials must listen through a Network too. Its listeners also take plain
// diallers that speak first, and name them "".
//
// Either end of a connection enforces a cut in both directions. Tell both, so
// that dials hang and a killed process's resets stay hidden. A delay is
// enforced by the sender alone.
type Network struct {
	*Cuts
	// Plain says, before the first dial, that the peers do not listen through a
	// Network. The name is then not announced, and only this end enforces cuts.
	Plain bool

	inner env.Network
	name  string
	names sync.Map // by address
}

// NewNetwork wraps inner. Endpoints in one process may share their cuts.
func NewNetwork(inner env.Network, name string, cuts *Cuts) *Network {
	return &Network{Cuts: cuts, inner: inner, name: name}
}

// NameAddress says who listens at an address, for later dials. Without it the
// dialling end knows that peer only as "".
func (n *Network) NameAddress(address, name string) { n.names.Store(address, name) }

// Dial connects, and announces this endpoint's name.
func (n *Network) Dial(ctx context.Context, address string) (net.Conn, error) {
	if len(n.name) > math.MaxUint8 {
		return nil, fmt.Errorf("the endpoint name %q is over %d bytes", n.name, math.MaxUint8)
	}
	known, _ := n.names.Load(address)
	peer, _ := known.(string)
	out := path{n.name, peer}
	if err := n.awaitDial(ctx, out, 0); err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Addr: memAddr(address), Err: err}
	}
	conn, err := n.inner.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	if !n.Plain {
		if _, err := conn.Write(append([]byte{preambleMark, byte(len(n.name))}, n.name...)); err != nil {
			conn.Close()
			return nil, err
		}
	}
	return &cutConn{Conn: conn, cuts: n.Cuts, out: out}, nil
}

// Listen returns a listener that learns each dialler's name.
func (n *Network) Listen(address string) (net.Listener, error) {
	inner, err := n.inner.Listen(address)
	if err != nil {
		return nil, err
	}
	l := &namingListener{Listener: inner, network: n, named: make(chan net.Conn)}
	l.ctx, l.fail = context.WithCancelCause(context.Background())
	go l.acceptAll()
	return l, nil
}

// namingListener reads preambles in the background, so that a slow dialler delays no other.
type namingListener struct {
	net.Listener
	network *Network
	named   chan net.Conn
	ctx     context.Context
	fail    context.CancelCauseFunc
}

func (l *namingListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.named:
		return conn, nil
	case <-l.ctx.Done():
		return nil, context.Cause(l.ctx)
	}
}

func (l *namingListener) acceptAll() {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			l.fail(err)
			return
		}
		go l.identify(conn)
	}
}

func (l *namingListener) identify(conn net.Conn) {
	defer context.AfterFunc(l.ctx, func() { conn.Close() })()
	peer, unread, err := readPreamble(conn)
	if err == nil {
		select {
		case l.named <- &cutConn{Conn: conn, cuts: l.network.Cuts, out: path{l.network.name, peer}, held: unread}:
			return
		case <-l.ctx.Done():
		}
	}
	conn.Close()
}

// readPreamble returns the dialler's name or, if it gave none, the byte that showed so.
func readPreamble(conn net.Conn) (name string, unread []byte, err error) {
	one := make([]byte, 1)
	if _, err := io.ReadFull(conn, one); err != nil || one[0] != preambleMark {
		return "", one, err
	}
	if _, err := io.ReadFull(conn, one); err != nil {
		return "", nil, err
	}
	text := make([]byte, one[0])
	_, err = io.ReadFull(conn, text)
	return string(text), nil, err
}
