package tessel

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http/httptrace"
	"net/textproto"
	"runtime"
	"slices"
	"strings"
	"sync"
)

// resendGuard stops net/http from repeating an action. That client resends when a reused connection breaks or an HTTP/2 stream
// is reset, follows redirects, and reports only its last try. It cannot be told not to, but it shows a trace each try before that is sent.
//
// A trace does not say which request a try belongs to. All tries of one are made on its caller's goroutine, so each goroutine
// gets a trace of its own. See journal/sending-once.md.
type resendGuard struct {
	call *callContext

	mu         sync.Mutex
	requesters map[goroutineID]*requester
	// marks are the headers sent so far by which a request can be known again.
	marks []headerField
	// These say what the call's requests have met.
	answered, keyed, secure, referred bool
	// While unsure, a try may be a repeat that nothing but its marks shows.
	unsure bool
	// barred is why a failure proves nothing. Once it is closing, no other try may be written.
	barred  error
	closing bool
	// unmet counts the tries that may be repeats or redirects, and have yet to get a connection that shows it.
	unmet int
}

// requester is one goroutine's trace. Others use it too if they share a context that httptrace.WithClientTrace has made.
type requester struct {
	*resendGuard
	hooks httptrace.ClientTrace
	// sought has each goroutine's wish for a connection, until that is met.
	sought map[goroutineID]wish
	// open has the tries that may be unanswered. If they are of several goroutines, answers counts those that are not.
	open    []try
	answers int
}

type wish struct {
	address string
	// suspect means that it is among the unmet.
	suspect bool
}

// try is one request on one connection.
type try struct {
	by      goroutineID
	address string
	conn    net.Conn
	// unwritten is known only of HTTP/2, which may find its connection full or closing.
	unwritten bool
}

// repeatedBy also compares the connections of HTTP/2, which may name no address, or a proxy's for one try and the service's for another.
func (t try) repeatedBy(next try) bool {
	switch {
	case t.by != next.by:
		return false
	case t.address == next.address && t.address != "":
		return true
	case !isHTTP2(t.conn):
		return false
	}
	name := serverName(t.conn)
	return name != "" && name == serverName(next.conn) || t.conn.RemoteAddr().String() == next.conn.RemoteAddr().String()
}

func serverName(conn net.Conn) string {
	if secure, is := conn.(*tls.Conn); is {
		return secure.ConnectionState().ServerName
	}
	return ""
}

type headerField struct{ name, value string }

var (
	errResend   = errors.New("its request got no answer, and was not sent again")
	errResent   = errors.New("its request got no answer, and was sent again")
	errUnmet    = errors.New("a request was sent, and what could not connect may be its repeat or its redirect")
	errRedirect = errors.New("its request was redirected, and was not sent again")
)

// clientTraceKey is the key under which net/http asks a context for its trace.
var clientTraceKey = func() any {
	var asked keyCatcher
	httptrace.ContextClientTrace(&asked)
	return asked.key
}()

type keyCatcher struct {
	context.Context
	key any
}

func (k *keyCatcher) Value(key any) any {
	k.key = key
	return nil
}

type goroutineID string

// currentGoroutine reads the number in "goroutine 18 [running]:".
func currentGoroutine() goroutineID {
	var stack [32]byte
	id, _, _ := bytes.Cut(stack[:runtime.Stack(stack[:], false)], []byte(" ["))
	return goroutineID(id)
}

func (g *resendGuard) trace() *httptrace.ClientTrace {
	id := currentGoroutine()
	g.mu.Lock()
	defer g.mu.Unlock()
	r := g.requesters[id]
	if r == nil {
		r = &requester{resendGuard: g, sought: map[goroutineID]wish{}}
		r.hooks = httptrace.ClientTrace{
			GetConn: r.seeks, GotConn: r.connected, WroteHeaderField: g.writes, WroteHeaders: r.wroteHeaders,
			GotFirstResponseByte: r.gotAnswer, Got1xxResponse: g.gotInterim,
		}
		if g.requesters == nil {
			g.requesters = map[goroutineID]*requester{}
		}
		g.requesters[id] = r
	}
	return &r.hooks
}

// seeks notes a repeat or a redirect before it has a connection, since one that gets none ends in an error which says that nothing was sent.
func (r *requester) seeks(address string) {
	id := currentGoroutine()
	r.mu.Lock()
	defer r.mu.Unlock()
	redirected := r.keyed && r.answered // Perhaps: no hook has a status.
	suspect := redirected || slices.ContainsFunc(r.open, func(t try) bool {
		return t.by == id && !t.unwritten && (t.address == address || t.address == "" || isHTTP2(t.conn))
	})
	if r.sought[id] = (wish{address, suspect}); suspect {
		r.unmet++
	}
}

// connected bars a try if the last that its goroutine sent to the same address has had no answer.
func (r *requester) connected(info httptrace.GotConnInfo) {
	id := currentGoroutine()
	_, isSecure := info.Conn.(*tls.Conn)
	shared := isHTTP2(info.Conn)
	r.mu.Lock()
	defer r.mu.Unlock()
	next := try{by: id, address: r.sought[id].address, conn: info.Conn, unwritten: shared}
	if r.sought[id].suspect {
		r.unmet--
	}
	delete(r.sought, id)
	if last := len(r.open) - 1; r.isAlone(id) && last >= 0 && r.open[last].unwritten {
		r.open = r.open[:last]
		r.call.sends.Add(-1)
	}
	again := slices.ContainsFunc(r.open, func(t try) bool { return t.repeatedBy(next) })
	r.open = append(r.open, next)
	r.call.sends.Add(1)
	// A redirect from HTTPS to HTTP has no Referer.
	r.unsure, r.secure = r.unsure || r.answered && r.secure && !isSecure, r.secure || isSecure
	if !again {
		return
	}
	if !r.call.once {
		r.barred = errResent
		return
	}
	if r.barred = cmp.Or(r.barred, errResend); shared {
		r.closing = true
		r.call.end(errResend) // To close the connection would put its other calls in doubt.
	} else {
		_ = info.Conn.Close()
	}
}

func isHTTP2(conn net.Conn) bool {
	secure, is := conn.(*tls.Conn)
	return is && secure.ConnectionState().NegotiatedProtocol == "h2"
}

func (r *requester) isAlone(id goroutineID) bool {
	return !slices.ContainsFunc(r.open, func(t try) bool { return t.by != id })
}

func (r *requester) wroteHeaders() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := range r.open {
		r.open[i].unwritten = false
	}
}

func (r *requester) gotAnswer() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.answered = true
	if last := len(r.open) - 1; last >= 0 && r.isAlone(r.open[last].by) {
		r.open = r.open[:last]
	} else if r.answers++; r.answers >= len(r.open) {
		r.open, r.answers = nil, 0
	}
}

// gotInterim knows that HTTP/2 may resend after an answer such as 100 Continue.
func (g *resendGuard) gotInterim(int, textproto.MIMEHeader) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.unsure = true
	return nil
}

// writes bars a try by its headers, which are still in a buffer. By then only closing its connection can.
func (g *resendGuard) writes(name string, values []string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	field := headerField{strings.ToLower(name), strings.Join(values, ",")}
	if g.keyed = g.keyed || strings.HasSuffix(field.name, "idempotency-key"); !g.call.once {
		return
	}
	var why error
	switch field.name {
	case "referer":
		if !g.answered || g.referred {
			g.referred, g.unsure = true, true // The performer sets its own, which a redirect keeps.
		} else {
			why = errRedirect
		}
	case "idempotency-key", "x-idempotency-key", ":path", "content-length":
		if !slices.Contains(g.marks, field) {
			g.marks = append(g.marks, field)
		} else if g.unsure && field.value != "0" {
			why = errResend
		}
	}
	if why == nil && !g.closing {
		return
	}
	g.barred = cmp.Or(g.barred, why)
	for _, r := range g.requesters {
		for _, t := range r.open {
			_ = t.conn.Close()
		}
	}
}

// intervention says why a request may have arrived, whatever error its last try gave. A nil guard has seen none.
func (g *resendGuard) intervention() error {
	if g == nil {
		return nil
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.barred == nil && g.unmet > 0 {
		return errUnmet
	}
	return g.barred
}
