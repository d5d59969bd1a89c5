package trust

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"

	"github.com/tessel-freight/tessel/internal/env"
)

// Secure returns a network whose every connection is TLS. It dials only
// servers. It accepts anyone with no certificate or a valid one: Caller says who.
func (k *Keys) Secure(plain env.Network) env.Network { return network{k, plain} }

type network struct {
	keys  *Keys
	plain env.Network
}

func (n network) Dial(ctx context.Context, address string) (net.Conn, error) {
	raw, err := n.plain.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return n.keys.Greet(ctx, raw)
}

// Greet is the dialler's side of TLS. It closes raw if that fails.
func (k *Keys) Greet(ctx context.Context, raw net.Conn) (net.Conn, error) {
	c := &conn{keys: k}
	config := c.config()
	config.ServerName = serverName
	c.Conn = tls.Client(raw, config)
	if err := c.HandshakeContext(ctx); err != nil {
		_ = c.Close()
		return nil, err
	}
	return c, nil
}

func (n network) Listen(address string) (net.Listener, error) {
	plain, err := n.plain.Listen(address)
	if err != nil {
		return nil, err
	}
	return listener{plain, n.keys}, nil
}

type listener struct {
	net.Listener
	keys *Keys
}

// Accept leaves the handshake to the first read, under its reader's deadline.
func (l listener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &conn{keys: l.keys}
	c.Conn = tls.Server(raw, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		ctx, cancel := context.WithTimeout(hello.Context(), handshakeQueue)
		defer cancel()
		config := c.config()
		// gRPC offers only h2. Whoever can speak HTTP/1.1 gets it, since the API's HTTP/2 is for gRPC alone.
		config.NextProtos = []string{"http/1.1", "h2"}
		return config, l.keys.handshakes.Wait(ctx)
	}})
	return c, nil
}

// conn knows who is at its other end.
type conn struct {
	*tls.Conn
	keys   *Keys
	closed bool // guarded by keys.mu
}

func (c *conn) config() *tls.Config {
	ring := c.keys.current.Load()
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{ring.own},
		RootCAs: ring.authorities, ClientCAs: ring.authorities, ClientAuth: tls.VerifyClientCertIfGiven,
		SessionTicketsDisabled: true, VerifyConnection: c.admit,
	}
}

func (c *conn) admit(state tls.ConnectionState) error {
	if len(state.PeerCertificates) == 0 {
		return nil
	}
	certificate := state.PeerCertificates[0]
	if c.keys.current.Load().revokes(certificate) {
		return fmt.Errorf("the credential of %q is revoked", certificate.Subject.CommonName)
	}
	c.keys.mu.Lock()
	defer c.keys.mu.Unlock()
	if !c.closed {
		c.keys.open[c] = certificate
	}
	return nil
}

// Close sends no TLS alert, which could wait for seconds on a link that is cut.
func (c *conn) Close() error {
	c.keys.mu.Lock()
	c.closed = true
	delete(c.keys.open, c)
	c.keys.mu.Unlock()
	return c.NetConn().Close()
}

// RemoteAddr carries the connection, since the address is what gRPC and net/http pass on to a handler.
func (c *conn) RemoteAddr() net.Addr { return address{c.Conn.RemoteAddr(), c} }

type address struct {
	net.Addr
	conn *conn
}

// Caller says who is at a connection's remote address, once something has been
// read from it. The identity is zero if they proved none. secured is false for a connection without TLS.
func Caller(remote net.Addr) (id Identity, secured bool) {
	from, secured := remote.(address)
	if !secured {
		return Identity{}, false
	}
	if state := from.conn.ConnectionState(); state.HandshakeComplete && len(state.VerifiedChains) > 0 {
		if id, err := identityOf(state.PeerCertificates[0]); err == nil {
			return id, true
		}
	}
	return Identity{}, true
}
