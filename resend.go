package tessel

import (
	"context"
	"crypto/tls"
	"net"
	"net/http/httptrace"
	"slices"
	"sync"
	"time"
)

// resendGuard stops net/http from repeating an action. When a reused connection breaks before the reply, that sends a request with
// an Idempotency-Key again, and reports only the second try. It cannot be told not to, so the guard closes the connections that it tries.
type resendGuard struct {
	mu sync.Mutex
	// unanswered counts the requests under way. While there are any, reused has their reused connections, and keyed says that one has a key.
	unanswered int
	reused     []net.Conn
	keyed      bool
	// barring lasts until a new connection has failed, which is when net/http gives up.
	barring, barred bool
}

// watch returns the context whose requests are guarded.
func (g *resendGuard) watch(ctx context.Context) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GetConn: g.seeks, GotConn: g.connected, WroteHeaderField: g.wrote, GotFirstResponseByte: g.answered})
}

func (g *resendGuard) seeks(string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	// net/http sets no deadline, so clearing that only shows whether it has closed the connection.
	closed := func(c net.Conn) bool { return c.SetWriteDeadline(time.Time{}) != nil }
	if g.keyed && slices.ContainsFunc(g.reused, closed) {
		g.unanswered, g.reused, g.keyed, g.barring, g.barred = 0, nil, false, true, true
	}
}

func (g *resendGuard) connected(info httptrace.GotConnInfo) {
	if secure, ok := info.Conn.(*tls.Conn); ok && secure.ConnectionState().NegotiatedProtocol == "h2" {
		return // HTTP/2 resends only what the server has refused, and other calls share its connection.
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.barring {
		g.barring, _ = info.Reused, info.Conn.Close()
		return
	}
	if g.unanswered++; info.Reused {
		g.reused = append(g.reused, info.Conn)
	}
}

func (g *resendGuard) wrote(header string, _ []string) {
	if header == "Idempotency-Key" || header == "X-Idempotency-Key" {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.keyed = g.unanswered > 0
	}
}

func (g *resendGuard) answered() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.unanswered = max(g.unanswered-1, 0); g.unanswered == 0 {
		g.reused, g.keyed = nil, false
	}
}

// intervened reports whether a request may have arrived, whatever error its last try gave.
func (g *resendGuard) intervened() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.barred
}
