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
	answered, secure, referred bool
	// While unsure, a try may be a repeat that nothing but its marks shows.
	unsure bool
	// barred is why a try was stopped. Once it is closing, no other may be written.
	barred  error
	closing bool
}

// requester is one goroutine's trace. Others use it too if they share a context that httptrace.WithClientTrace has made.
type requester struct {
	*resendGuard
	hooks httptrace.ClientTrace
	// sought has the address that each goroutine last wanted a connection to.
	sought map[goroutineID]string
	// open has the tries that may be unanswered. If they are of several goroutines, answers counts those that are not.
	open    []try
	answers int
}

// try is one request on one connection.
type try struct {
	by      goroutineID
	address string
	conn    net.Conn
	// unwritten is known only of HTTP/2, which may find its connection full or closing.
	unwritten bool
}

type headerField struct{ name, value string }

var (
	errResend   = errors.New("its request got no answer, and was not sent again")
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
		r = &requester{resendGuard: g, sought: map[goroutineID]string{}}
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

func (r *requester) seeks(address string) {
	id := currentGoroutine()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.sought[id] = address
}

// connected bars a try if the last that its goroutine sent to the same address has had no answer.
func (r *requester) connected(info httptrace.GotConnInfo) {
	id := currentGoroutine()
	_, isSecure := info.Conn.(*tls.Conn)
	shared := isHTTP2(info.Conn)
	r.mu.Lock()
	defer r.mu.Unlock()
	next := try{by: id, address: r.sought[id], conn: info.Conn, unwritten: shared}
	if last := len(r.open) - 1; r.isAlone(id) && last >= 0 && r.open[last].unwritten {
		r.open = r.open[:last]
		r.call.sends.Add(-1)
	}
	again := slices.ContainsFunc(r.open, func(t try) bool { return t.by == id && t.address == next.address })
	r.open = append(r.open, next)
	r.call.sends.Add(1)
	// A redirect from HTTPS to HTTP has no Referer.
	r.unsure, r.secure = r.unsure || r.answered && r.secure && !isSecure, r.secure || isSecure
	if !again || !r.call.once {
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
	if !g.call.once {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	var why error
	switch field := (headerField{strings.ToLower(name), strings.Join(values, ",")}); field.name {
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
	return g.barred
}
