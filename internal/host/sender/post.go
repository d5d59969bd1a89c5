// Package sender makes an action's HTTP request at most once, and knows whether any of it left. The kind "log" and tessel.Post share it.
//
// It speaks HTTP/1.1 on its own connections, since net/http's client resends, redirects, and writes from
// another goroutine than the one that checked the lease.
package sender

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/platform/env"
)

const (
	// ReplyBytes bounds a reply's headers, and the body that the journal keeps.
	ReplyBytes = 64 << 10
	// smallBody fits a socket's buffer, so it is written whole before the reply is read.
	smallBody = 4 << 10
)

// DefaultTimeout is that of an endpoint which is given none.
const DefaultTimeout = time.Minute

// Options are an endpoint's settings. The zero value is valid.
type Options struct {
	// Timeout bounds the making of a connection, and then by itself the exchange, from its first byte.
	Timeout time.Duration
	// Reuse sends a request on a connection that another has just used.
	Reuse bool
	// Header goes with every request. Of those that the sender writes, it may have only Content-Type.
	Header http.Header
	TLS    *tls.Config
	// Terse lets a success come without its Header.
	Terse bool
	// System, if set, is the id that the other end must state.
	System string
}

// Endpoint is a URL that takes POSTs.
type Endpoint struct {
	conns
	// head is the request line and the headers that never change, unless invalid says why there can be none.
	head         []byte
	invalid      error
	typed, terse bool
	timeout      time.Duration
	// stated is nil unless it expects a system.
	system string
	stated *statement
}

var (
	defaultPorts = map[string]string{"http": "80", "https": "443"}
	// The URL may hold a secret, so it stays out of the journal.
	errBadURL = errors.New("the target's URL is not a valid http or https URL")
)

// New returns an endpoint. If its URL or a header is not valid, every Post says so and sends nothing.
func New(address string, options Options) *Endpoint {
	e := &Endpoint{timeout: cmp.Or(options.Timeout, DefaultTimeout), invalid: errBadURL}
	to, err := url.Parse(address)
	if err != nil || defaultPorts[to.Scheme] == "" || to.Hostname() == "" {
		return e
	}
	to.RawQuery = escapeQuery(to.RawQuery)
	// A request without a body, as net/http writes it, but for its length and its last empty line.
	request, head := &http.Request{Method: http.MethodPost, URL: to, Header: http.Header{}, Close: !options.Reuse}, new(bytes.Buffer)
	if password, _ := to.User.Password(); to.User != nil {
		request.SetBasicAuth(to.User.Username(), password)
	}
	if e.invalid = addHeaders(request.Header, options.Header); e.invalid != nil {
		return e
	}
	if request.Write(head) != nil {
		e.invalid = errBadURL
		return e
	}
	e.head = bytes.TrimSuffix(bytes.Replace(head.Bytes(), []byte("\r\nContent-Length: 0\r\n"), []byte("\r\n"), 1), []byte("\r\n"))
	e.expect(options.System, to.Scheme)
	e.typed, e.terse = request.Header.Get("Content-Type") != "", options.Terse
	e.open(net.JoinHostPort(to.Hostname(), cmp.Or(to.Port(), defaultPorts[to.Scheme])), to.Scheme == "https", options)
	return e
}

// addHeaders leaves values out of its errors, since they may be secrets.
func addHeaders(to, given http.Header) error {
	for name, values := range given {
		name = http.CanonicalHeaderKey(name)
		if strings.HasPrefix(name, "Tessel-") || slices.Contains(ownHeaders, name) {
			return fmt.Errorf("the header %s is set by the sender", name)
		}
		if !httpguts.ValidHeaderFieldName(name) || slices.ContainsFunc(values, func(v string) bool { return !httpguts.ValidHeaderFieldValue(v) }) {
			return fmt.Errorf("the header %q has a character that HTTP does not allow", name)
		}
		to[name] = values
	}
	return nil
}

var ownHeaders = []string{"Idempotency-Key", "Host", "Content-Length", "Transfer-Encoding", "Connection"}

// ExposesPassword reports whether a URL's user and password would cross a network unencrypted.
func ExposesPassword(to *url.URL) bool {
	host := to.Hostname()
	return to.User != nil && to.Scheme == "http" && !strings.EqualFold(host, "localhost") && !net.ParseIP(host).IsLoopback()
}

// escapeQuery percent-encodes what a browser would. net/url does so for a path, but leaves a query as it was written.
func escapeQuery(query string) string {
	var escaped []byte
	for i := range len(query) {
		if b := query[i]; b <= ' ' || b > '~' || b == '"' || b == '<' || b == '>' {
			escaped = appendEscaped(escaped, query[i:i+1])
		} else {
			escaped = append(escaped, b)
		}
	}
	return string(escaped)
}

// Request is one call or check of a commitment.
type Request struct {
	IdempotencyKey, Subject, Commitment string
	// Destination and Token may be empty.
	Destination, Token string
	Epoch              uint64
	// Trace is nil, or has passed trace.Clean.
	Trace *tesselv1.Trace
	// QuoteKey writes the key as the IETF's draft has it.
	QuoteKey bool
	Body     []byte
}

// Post sends one request, once, and says whether any of it may have reached the target.
func (e *Endpoint) Post(ctx context.Context, request *Request) (answer Reply, sent bool, _ error) {
	if e.invalid != nil {
		return Reply{}, false, e.invalid
	}
	if err := e.confirmSystem(ctx); err != nil {
		return Reply{}, false, err
	}
	defer func() { e.noteAnswer(answer) }()
	c, deadline, err := e.send(ctx, request)
	if err != nil {
		return Reply{}, false, err
	}
	answer, reusable, err := c.finish(e.terse)
	sent = err == nil || !c.turnedAway(err)
	switch {
	case reusable && ctx.Err() == nil:
		e.keep(c)
		return answer, true, nil
	case err == nil:
		c.resetOnClose(false)
	}
	c.abort()
	if broken, is := errors.AsType[*brokenExchange](err); is && ctx.Err() != nil {
		broken.cause = ctx.Err()
	} else if is && !time.Now().Before(deadline) {
		broken.cause = context.DeadlineExceeded
	}
	return answer, sent, err
}

// brokenExchange says how far a call got, which is what an operator rules on, whatever then ended it.
type brokenExchange struct {
	stage string
	cause error
}

func (b *brokenExchange) Error() string { return b.stage + ": " + b.cause.Error() }
func (b *brokenExchange) Unwrap() error { return b.cause }

// send returns the connection on which it has begun to write a request, and the time by which the exchange must end. With an error, nothing has left.
func (e *Endpoint) send(ctx context.Context, request *Request) (*conn, time.Time, error) {
	connectBy := time.Now().Add(e.timeout)
	for {
		c, err := e.take(ctx, connectBy)
		if err != nil {
			return nil, time.Time{}, err
		}
		c.request = e.appendHead(c.request[:0], request)
		// Connecting may have outlasted the lease, or the commitment may have been cancelled meanwhile.
		err = cmp.Or(kind.CheckLease(ctx), ctx.Err())
		deadline := time.Now().Add(e.timeout)
		if err == nil && c.SetDeadline(deadline) == nil && c.endWith(ctx) && c.beginIfSound(request.Body) {
			return c, deadline, nil
		}
		c.resetOnClose(false)
		c.abort()
		if err != nil || c.idleSince.IsZero() {
			return nil, time.Time{}, cmp.Or(err, errors.New("the target closed the connection before anything was sent"))
		}
	}
}

func (e *Endpoint) appendHead(to []byte, r *Request) []byte {
	quote := ""
	if r.QuoteKey {
		quote = `"`
	}
	to = append(append(append(to, e.head...), "Idempotency-Key: "...), quote...)
	to = append(appendEscaped(to, r.IdempotencyKey), quote...)
	to = strconv.AppendUint(append(to, "\r\nTessel-Epoch: "...), r.Epoch, 10)
	to = appendEscaped(append(to, "\r\nTessel-Subject: "...), r.Subject)
	to = appendEscaped(append(to, "\r\nTessel-Commitment: "...), r.Commitment)
	if r.Destination != "" {
		to = appendEscaped(append(to, "\r\nTessel-Destination: "...), r.Destination)
	}
	if r.Token != "" {
		to = append(append(to, "\r\nTessel-Token: "...), r.Token...)
	}
	if r.Trace != nil {
		if to = append(append(to, "\r\nTraceparent: "...), r.Trace.Traceparent...); r.Trace.Tracestate != "" {
			to = append(append(to, "\r\nTracestate: "...), r.Trace.Tracestate...)
		}
	}
	switch {
	case e.typed:
	case json.Valid(r.Body):
		to = append(to, "\r\nContent-Type: application/json"...)
	case len(r.Body) > 0:
		to = append(to, "\r\nContent-Type: application/octet-stream"...)
	}
	return append(strconv.AppendInt(append(to, "\r\nContent-Length: "...), int64(len(r.Body)), 10), "\r\n\r\n"...)
}

// appendEscaped percent-encodes all but letters, digits and "-_.~/", which every kind of URL decoder reverses alike.
func appendEscaped(to []byte, text string) []byte {
	const hex = "0123456789ABCDEF"
	for i := range len(text) {
		switch b := text[i]; {
		case 'a' <= b && b <= 'z', 'A' <= b && b <= 'Z', '0' <= b && b <= '9', b == '-', b == '_', b == '.', b == '~', b == '/':
			to = append(to, b)
		default:
			to = append(to, '%', hex[b>>4], hex[b&15])
		}
	}
	return to
}

// beginIfSound is begin for a call, unless the connection cannot carry one.
func (c *conn) beginIfSound(body []byte) (begun bool) {
	env.Ask(c.socket, func() (awaitsReply bool) {
		if begun = c.sound(); !begun {
			return false
		}
		c.resetOnClose(true)
		c.begin(body)
		// After its handshake, TLS may have had more to say.
		return c.unwritten == nil && c.rest == nil && (c.Conn == c.socket || !c.idleSince.IsZero())
	})
	return begun
}

// begin writes the head in c.request, and a body, or starts to if that is large.
func (c *conn) begin(body []byte) {
	if c.rest = nil; len(body) <= smallBody {
		c.request, body = append(c.request, body...), nil
	}
	if _, c.unwritten = c.Write(c.request); c.unwritten == nil && body != nil {
		c.rest = c.writeAside(body)
	}
}

// finish reads the reply. A target may answer before it has read all of a request.
// If it refuses, the rest is not needed. If it accepts, that counts only once the rest has reached it.
func (c *conn) finish(terse bool) (_ Reply, reusable bool, _ error) {
	answer, reusable, err := c.readReply(terse)
	if err != nil || answer.Ending() != kind.Done {
		return answer, false, err // It may have left the body unread, and close because of that.
	}
	if c.rest != nil {
		c.unwritten = <-c.rest
	}
	if err = c.unwritten; err == nil {
		err = c.awaitDelivery()
	}
	if err != nil {
		return Reply{}, false, &brokenExchange{fmt.Sprintf("the target gave HTTP %d, and did not take the whole request", answer.Status), err}
	}
	return answer, reusable, nil
}

func (c *conn) writeAside(body []byte) <-chan error {
	written := make(chan error, 1)
	go func() {
		_, err := c.Write(body)
		written <- err
	}()
	return written
}

func (c *conn) readReply(terse bool) (answer Reply, reusable bool, _ error) {
	c.limit.N = ReplyBytes
	if terse {
		if _, err := c.reader.Peek(1); err != nil {
			return Reply{}, false, &brokenExchange{"no reply", endedEarly(err)}
		}
		buffered, _ := c.reader.Peek(c.reader.Buffered())
		if head, plain := parsePlain(buffered); plain {
			return c.readPlain(head)
		}
	}
	response, err := readFinal(c.reader) //nolint:bodyclose // Closing the body would read it to its end, which an endless one does not have.
	if err != nil {
		return Reply{}, false, &brokenExchange{"no reply", err}
	}
	answer = Reply{Status: response.StatusCode, Header: response.Header, system: response.Header.Get(systemHeader)}
	if answer.Status == http.StatusSwitchingProtocols {
		return answer, false, nil
	}
	c.limit.N = unlimited
	if answer.Body, err = readBody(response); err != nil {
		return Reply{}, false, brokeOff(answer, err)
	}
	if len(answer.Body) > ReplyBytes {
		answer.Body, answer.Oversize = nil, true
	}
	return answer, !answer.Oversize && !response.Close, nil
}

func (c *conn) readPlain(head plainHead) (answer Reply, reusable bool, _ error) {
	if string(head.system) != c.system {
		c.system = string(head.system)
	}
	answer, c.limit.N = Reply{Status: head.status, Body: make([]byte, head.bodyBytes), system: c.system}, unlimited
	_, _ = c.reader.Discard(head.bytes) // They are buffered.
	if _, err := io.ReadFull(c.reader, answer.Body); err != nil {
		return Reply{}, false, brokeOff(answer, endedEarly(err))
	}
	return answer, !head.closes, nil
}

func brokeOff(answer Reply, err error) error {
	return &brokenExchange{fmt.Sprintf("the reply broke off after HTTP %d", answer.Status), err}
}

// endedEarly names the end of the stream as net/http does.
func endedEarly(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

// readFinal passes over interim replies, such as 100 Continue.
func readFinal(from *bufio.Reader) (*http.Response, error) {
	for {
		response, err := http.ReadResponse(from, nil)
		if err != nil || response.StatusCode/100 != 1 || response.StatusCode == http.StatusSwitchingProtocols {
			return response, err
		}
	}
}

// readBody reads one byte more than is kept, at most. The journal's entry holds on to the result, so it has no spare room.
func readBody(response *http.Response) ([]byte, error) {
	if size := response.ContentLength; size >= 0 && size <= ReplyBytes && response.Body != http.NoBody {
		body := make([]byte, size)
		_, err := io.ReadFull(response.Body, body)
		return body, err
	}
	return io.ReadAll(io.LimitReader(response.Body, ReplyBytes+1))
}
