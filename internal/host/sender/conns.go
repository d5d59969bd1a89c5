package sender

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

const (
	// MaxIdle is far below any server's limit on an idle connection, so none is used as that closes it.
	MaxIdle = 250 * time.Millisecond
	// readerBytes is net/http's own size. Its parser fails on trailers that do not fit.
	readerBytes = 4 << 10
	unlimited   = math.MaxInt64
)

// The alerts with which a server refuses a client that has no certificate.
const badCertificate, certificateRequired tls.AlertError = 42, 116

var deliveryBackoff = syncx.Backoff{First: time.Millisecond, Last: 50 * time.Millisecond}

// network is looked up once, since Real reads many files.
var network = sync.OnceValue(func() env.Network { return env.Real().Net })

// conns makes one endpoint's connections, and keeps those that were just used if it may.
// It dials only when it has none, so it never has more than there were calls at once.
type conns struct {
	address string
	Dial    func(ctx context.Context, address string) (net.Conn, error)
	// TLS is nil for plain HTTP.
	TLS   *tls.Config
	reuse bool

	mu sync.Mutex
	// idle has the newest last. While it has any, a timer will run closeStale.
	idle    []*conn
	closing bool
}

// conn is a connection that one call at a time owns.
type conn struct {
	net.Conn
	// socket is what is under any TLS.
	socket  net.Conn
	limit   io.LimitedReader
	reader  *bufio.Reader
	request []byte
	// unwritten says why the request was not all written, and rest will say so of a large body.
	unwritten error
	rest      <-chan error
	// system is the last id that a plain reply stated, which spares a copy of the next.
	system string
	// resets is as in resetOnClose.
	resets bool
	// idleSince is zero until it has carried a call.
	idleSince time.Time
	// challenged means that the target's handshake asked for a certificate.
	challenged bool
	// The socket is closed once done is, unless unwatch comes first.
	done    <-chan struct{}
	unwatch func() bool
}

func (p *conns) open(address string, secure bool, options Options) {
	p.address, p.Dial, p.reuse = address, network().Dial, options.Reuse
	if host, _, _ := net.SplitHostPort(address); secure {
		p.TLS = cmp.Or(options.TLS.Clone(), &tls.Config{MinVersion: tls.VersionTLS12})
		p.TLS.ServerName, p.TLS.NextProtos = cmp.Or(p.TLS.ServerName, host), nil
	}
}

// take returns the connection that was used last, so that the others fall idle, or else a new one.
func (p *conns) take(ctx context.Context, deadline time.Time) (*conn, error) {
	if c := p.takeIdle(); c != nil {
		return c, nil
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	socket, err := p.Dial(ctx, p.address)
	if err != nil {
		return nil, err
	}
	c := &conn{Conn: socket, socket: socket, unwatch: func() bool { return true }}
	if p.TLS != nil {
		config := p.TLS.Clone()
		config.GetClientCertificate = func(asked *tls.CertificateRequestInfo) (*tls.Certificate, error) {
			c.challenged = true
			return p.certificate(asked)
		}
		secure := tls.Client(socket, config)
		if err := secure.HandshakeContext(ctx); err != nil {
			c.abort()
			return nil, err
		}
		c.Conn = secure
	}
	c.limit.R = c.Conn
	c.reader = bufio.NewReaderSize(&c.limit, readerBytes)
	return c, nil
}

// certificate chooses as package tls does when it is left to.
func (p *conns) certificate(asked *tls.CertificateRequestInfo) (*tls.Certificate, error) {
	if p.TLS.GetClientCertificate != nil {
		return p.TLS.GetClientCertificate(asked)
	}
	for _, own := range p.TLS.Certificates {
		if asked.SupportsCertificate(&own) == nil {
			return &own, nil
		}
	}
	return new(tls.Certificate), nil
}

func (p *conns) takeIdle() (c *conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if last := len(p.idle) - 1; last >= 0 {
		c = p.idle[last]
		p.idle = slices.Delete(p.idle, last, last+1)
	}
	return c
}

// sound reports whether a connection can carry a call, as far as can be known without sending.
func (c *conn) sound() bool {
	if c.idleSince.IsZero() {
		return c.Conn != c.socket || !env.Readable(c.socket) // After its handshake, TLS has more to say.
	}
	// Anything that a server sends unasked is a goodbye: the end of the stream, a TLS alert or a 408.
	return time.Since(c.idleSince) < MaxIdle && c.reader.Buffered() == 0 && !env.Readable(c.socket)
}

// turnedAway reports whether a call's error is the target's refusal of the handshake. In TLS 1.3 the client speaks last,
// so that comes in place of the first reply. Only these alerts prove it: a close may be a proxy's, after it passed the call on.
func (c *conn) turnedAway(err error) bool {
	failed, _ := errors.AsType[*net.OpError](err)
	// Package tls gives an alert that it has read only as text.
	is := func(alert tls.AlertError) bool { return failed.Err.Error() == alert.Error() }
	first := c.idleSince.IsZero() && c.limit.N == ReplyBytes
	return c.challenged && first && failed != nil && failed.Op == "remote error" && (is(badCertificate) || is(certificateRequired))
}

// awaitDelivery returns once the target's machine has all that was written, or with an error by the call's deadline.
func (c *conn) awaitDelivery() error {
	for tries := 1; ; tries++ {
		if undelivered, err := env.Undelivered(c.socket); !undelivered || err != nil {
			return err
		}
		time.Sleep(deliveryBackoff.After(tries))
	}
}

// endWith has the end of a call's context close the socket. It reports false if an earlier call's has done so.
// All of a host's calls end together, so they share the watch, which would otherwise take one lock for the whole host twice a call.
func (c *conn) endWith(ctx context.Context) bool {
	if c.done == ctx.Done() {
		return true
	}
	if !c.unwatch() {
		return false
	}
	c.done, c.unwatch = ctx.Done(), context.AfterFunc(ctx, func() { _ = c.socket.Close() })
	return true
}

// resetOnClose has the system drop what it has not delivered when the socket is closed, or the process dies.
// Otherwise a call that a cut has held goes out when that ends, though it has been ruled on since.
// One that is kept stays so between calls, when it has nothing to drop.
func (c *conn) resetOnClose(reset bool) {
	if c.resets == reset {
		return
	}
	c.resets = reset
	seconds := -1
	if reset {
		seconds = 0
	}
	if tcp, is := c.socket.(interface{ SetLinger(seconds int) error }); is {
		_ = tcp.SetLinger(seconds) // It fails only on a socket that is closed.
	}
}

func (c *conn) abort() {
	c.unwatch()
	_ = c.socket.Close()
}

// hangUp is abort, with TLS's goodbye.
func (c *conn) hangUp() {
	c.unwatch()
	c.resetOnClose(false)
	_ = c.Close()
}

// keep takes a connection whose call has ended cleanly.
func (p *conns) keep(c *conn) {
	if !p.reuse {
		c.hangUp()
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	c.idleSince, p.idle = time.Now(), append(p.idle, c)
	if !p.closing {
		p.closing = true
		time.AfterFunc(MaxIdle, p.closeStale)
	}
}

func (p *conns) closeStale() {
	p.mu.Lock()
	count := 0
	for count < len(p.idle) && time.Since(p.idle[count].idleSince) >= MaxIdle {
		count++
	}
	stale := slices.Clone(p.idle[:count])
	p.idle = slices.Delete(p.idle, 0, count)
	if p.closing = len(p.idle) > 0; p.closing {
		time.AfterFunc(MaxIdle, p.closeStale)
	}
	p.mu.Unlock()
	for _, c := range stale {
		c.hangUp()
	}
}
