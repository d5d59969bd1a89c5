package pki

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"golang.org/x/time/rate"

	"github.com/tessel-freight/tessel/internal/platform/env"
)

const (
	// handshakesPerSecond bounds the processor time that a fleet which reconnects at once can take.
	handshakesPerSecond = 1000
	// handshakeQueue is how long a handshake may wait its turn. Past that it is refused at once.
	handshakeQueue = time.Second
	// FirstByte is how every TLS connection starts.
	FirstByte = 0x16
)

// apiProtocols gives HTTP/1.1 to whoever can speak it, since the API's HTTP/2 is for gRPC alone. gRPC offers only h2.
var apiProtocols = []string{"http/1.1", "h2"}

// ErrRejected marks a server whose credential the dialler does not accept.
var ErrRejected = errors.New("the server is not trusted")

// Conn is a TLS connection that knows who is at its other end. It is closed if they are revoked or expire.
type Conn struct {
	*tls.Conn
	keys  *Keys
	peer  Identity
	doubt error
	// shownReach is that of this end's credential at the handshake.
	shownReach Reach
}

// Peer says who is at the other end, or why that is not proved.
func (c *Conn) Peer() (Identity, error) { return c.peer, c.doubt }

// Greet is the dialler's side of TLS, which only a server can answer. It closes
// raw if that fails. With nil Keys it returns raw as it is.
func (k *Keys) Greet(ctx context.Context, raw net.Conn) (net.Conn, error) {
	if k == nil {
		return raw, nil
	}
	c := &Conn{keys: k}
	config := c.config()
	// A server is known by the role in its credential, at whatever address it has, so this check replaces the usual one.
	config.InsecureSkipVerify = true
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if c.identify(state); c.doubt == nil && c.peer.Role != Server {
			c.doubt = fmt.Errorf("it has the credential of %v", c.peer)
		}
		if c.doubt != nil {
			return fmt.Errorf("%w: %w", ErrRejected, c.doubt)
		}
		return nil
	}
	c.Conn = tls.Client(raw, config)
	if err := c.shakeHands(ctx); err != nil {
		return nil, fmt.Errorf("TLS handshake: %w", err)
	}
	return c, nil
}

// Dialer dials servers on a network, and greets them.
func (k *Keys) Dialer(network env.Network) func(context.Context, string) (net.Conn, error) {
	return func(ctx context.Context, address string) (net.Conn, error) {
		raw, err := network.Dial(ctx, address)
		if err != nil {
			return nil, err
		}
		return k.Greet(ctx, raw)
	}
}

// Door is the listener's side of TLS for one port, so that a crowd at one does not hold up another.
type Door struct {
	keys       *Keys
	handshakes *rate.Limiter
}

// NewDoor returns nil for nil Keys.
func (k *Keys) NewDoor() *Door {
	if k == nil {
		return nil
	}
	return &Door{k, rate.NewLimiter(handshakesPerSecond, handshakesPerSecond/50)}
}

// Admit shakes hands with anyone, so that one whose credential is bad can be
// told why: the caller must ask Peer. It closes raw if the handshake fails.
func (d *Door) Admit(ctx context.Context, raw net.Conn) (*Conn, error) {
	c := &Conn{keys: d.keys}
	c.Conn = tls.Server(raw, &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		ctx, cancel := context.WithTimeout(ctx, handshakeQueue)
		defer cancel()
		if err := d.handshakes.Wait(ctx); err != nil {
			return nil, err
		}
		config := c.config()
		config.ClientAuth, config.ClientCAs = tls.RequestClientCert, d.keys.current.Load().authorities
		config.NextProtos = apiProtocols
		config.VerifyConnection = func(state tls.ConnectionState) error {
			c.identify(state)
			return nil
		}
		return config, nil
	}})
	if err := c.shakeHands(ctx); err != nil {
		return nil, err
	}
	return c, nil
}

func (c *Conn) config() *tls.Config {
	ring := c.keys.current.Load()
	own := &ring.own
	c.shownReach = ring.identity.SendTo
	return &tls.Config{
		MinVersion: tls.VersionTLS13, SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
		GetCertificate:       func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return own, nil },
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return own, nil },
	}
}

// identify judges the other end's certificate. The handshake goes on to prove that it has the key.
func (c *Conn) identify(state tls.ConnectionState) {
	if len(state.PeerCertificates) == 0 {
		c.doubt = errors.New("no credential was shown")
		return
	}
	c.peer, c.doubt = c.keys.current.Load().check(state.PeerCertificates[0], c.keys.env.Clock.Now())
}

func (c *Conn) shakeHands(ctx context.Context) error {
	if err := c.HandshakeContext(ctx); err != nil {
		_ = c.Close()
		return err
	}
	if c.doubt == nil {
		certificate := c.ConnectionState().PeerCertificates[0]
		c.keys.mu.Lock()
		defer c.keys.mu.Unlock()
		c.keys.open[c] = certificate
	}
	return nil
}

// Close sends no TLS alert, which could wait for seconds on a link that is cut.
func (c *Conn) Close() error {
	c.keys.mu.Lock()
	delete(c.keys.open, c)
	c.keys.mu.Unlock()
	return c.NetConn().Close()
}

type callerKey struct{}

// WithCaller notes who has been proved to make a call.
func WithCaller(ctx context.Context, id Identity) context.Context {
	return context.WithValue(ctx, callerKey{}, id)
}

// Caller says who makes a call that was allowed. proved is false where there is no TLS.
func Caller(ctx context.Context) (id Identity, proved bool) {
	id, proved = ctx.Value(callerKey{}).(Identity)
	return id, proved
}
