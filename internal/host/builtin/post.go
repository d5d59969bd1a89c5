package builtin

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/kind"
)

const (
	// replyBytes bounds a reply's headers, and the body that the journal keeps.
	replyBytes = 64 << 10
	// smallBody fits a socket's buffer, so it is written whole before the reply is read.
	smallBody = 4 << 10
)

// endpoint is a URL that takes POSTs. It speaks HTTP/1.1 on its own connections, since
// net/http's client resends, redirects, and writes from another goroutine than the one that checked the lease.
type endpoint struct {
	conns
	// head is the request line and the headers that never change. It is nil if the URL is not valid.
	head     []byte
	spelling uint32
	timeout  time.Duration
}

var (
	defaultPorts = map[string]string{"http": "80", "https": "443"}
	// The URL may hold a secret, so it stays out of the journal.
	errBadURL = errors.New("the target's URL is not a valid http or https URL")
)

func newEndpoint(address string, target Target, reuse bool) *endpoint {
	e := &endpoint{spelling: target.spelling(), timeout: cmp.Or(target.Timeout, defaultTimeout)}
	to, err := url.Parse(address)
	if err != nil || defaultPorts[to.Scheme] == "" || to.Hostname() == "" {
		return e
	}
	to.RawQuery = escapeQuery(to.RawQuery)
	// A request without a body, as net/http writes it, but for its length and its last empty line.
	request, head := &http.Request{Method: http.MethodPost, URL: to, Header: http.Header{}, Close: !reuse}, new(bytes.Buffer)
	if password, _ := to.User.Password(); to.User != nil {
		request.SetBasicAuth(to.User.Username(), password)
	}
	if request.Write(head) == nil {
		e.head = bytes.TrimSuffix(bytes.Replace(head.Bytes(), []byte("\r\nContent-Length: 0\r\n"), []byte("\r\n"), 1), []byte("\r\n"))
		e.open(net.JoinHostPort(to.Hostname(), cmp.Or(to.Port(), defaultPorts[to.Scheme])), to.Scheme == "https", reuse)
	}
	return e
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

type reply struct {
	status     int
	body       []byte
	oversize   bool
	retryAfter time.Duration
}

func (r reply) String() string {
	if r.oversize {
		return fmt.Sprintf("HTTP %d (its body of over %d bytes is not kept)", r.status, replyBytes)
	}
	return "HTTP " + strconv.Itoa(r.status)
}

// post sends one request, once, and says whether any of it may have reached the target.
func (e *endpoint) post(ctx context.Context, owed *tesselv1.Commitment, body []byte) (answer reply, sent bool, _ error) {
	if e.head == nil {
		return reply{}, false, errBadURL
	}
	deadline := time.Now().Add(e.timeout)
	c, err := e.ready(ctx, deadline)
	if err != nil {
		return reply{}, false, err
	}
	c.resetOnClose(true)
	answer, reusable, err := c.exchange(e.appendHead(c.request[:0], owed, body), body)
	if err == nil {
		c.resetOnClose(false)
	}
	sent = !c.turnedAway(err)
	if reusable && ctx.Err() == nil {
		e.keep(c)
	} else {
		c.abort()
	}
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

// ready returns a connection on which the first byte may leave now.
func (e *endpoint) ready(ctx context.Context, deadline time.Time) (*conn, error) {
	for {
		c, err := e.take(ctx, deadline)
		if err != nil {
			return nil, err
		}
		// Connecting may have taken longer than the lease lasts.
		if err = cmp.Or(c.SetDeadline(deadline), kind.CheckLease(ctx), ctx.Err()); err == nil && !time.Now().Before(deadline) {
			err = context.DeadlineExceeded
		}
		if err == nil && c.endWith(ctx) && c.sound() {
			return c, nil
		}
		c.abort()
		if err != nil || c.idleSince.IsZero() {
			return nil, cmp.Or(err, errors.New("the target closed the connection before anything was sent"))
		}
	}
}

func (e *endpoint) appendHead(to []byte, c *tesselv1.Commitment, body []byte) []byte {
	quote := ""
	if cmp.Or(c.KeySpelling, e.spelling) == quotedKey {
		quote = `"`
	}
	to = append(append(append(to, e.head...), "Idempotency-Key: "...), quote...)
	to = append(appendEscaped(to, c.IdempotencyKey), quote...)
	to = strconv.AppendUint(append(to, "\r\nTessel-Epoch: "...), c.Release.GetEpoch(), 10)
	to = appendEscaped(append(to, "\r\nTessel-Subject: "...), c.Subject)
	to = appendEscaped(append(to, "\r\nTessel-Commitment: "...), c.Id)
	if destination := c.Promise.GetDestination(); destination != "" {
		to = appendEscaped(append(to, "\r\nTessel-Destination: "...), destination)
	}
	if token := commitment.TokenOf(c); token != "" {
		to = append(append(to, "\r\nTessel-Token: "...), token...)
	}
	if json.Valid(body) {
		to = append(to, "\r\nContent-Type: application/json"...)
	} else if len(body) > 0 {
		to = append(to, "\r\nContent-Type: application/octet-stream"...)
	}
	return append(strconv.AppendInt(append(to, "\r\nContent-Length: "...), int64(len(body)), 10), "\r\n\r\n"...)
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

// exchange writes a request and reads its reply. A target may answer before it has read all of a request.
// If it refuses, the rest is not needed. If it accepts, that counts only once the rest has reached it.
func (c *conn) exchange(head, body []byte) (_ reply, reusable bool, _ error) {
	if len(body) <= smallBody {
		head, body = append(head, body...), nil
		c.request = head
	}
	var rest <-chan error
	_, unwritten := c.Write(head)
	if unwritten == nil && body != nil {
		rest = c.writeAside(body)
	}
	answer, reusable, err := c.readReply()
	if err != nil || ending(answer.status) != kind.Done {
		return answer, false, err // It may have left the body unread, and close because of that.
	}
	if rest != nil {
		unwritten = <-rest
	}
	if err = unwritten; err == nil {
		err = c.awaitDelivery()
	}
	if err != nil {
		return reply{}, false, &brokenExchange{fmt.Sprintf("the target gave HTTP %d, and did not take the whole request", answer.status), err}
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

func (c *conn) readReply() (answer reply, reusable bool, _ error) {
	c.limit.N = replyBytes
	response, err := readFinal(c.reader) //nolint:bodyclose // Closing the body would read it to its end, which an endless one does not have.
	if err != nil {
		return reply{}, false, &brokenExchange{"no reply", err}
	}
	answer = reply{status: response.StatusCode, retryAfter: retryAfter(response.Header)}
	if answer.status == http.StatusSwitchingProtocols {
		return answer, false, nil
	}
	c.limit.N = unlimited
	if answer.body, err = readBody(response); err != nil {
		return reply{}, false, &brokenExchange{fmt.Sprintf("the reply broke off after HTTP %d", answer.status), err}
	}
	if len(answer.body) > replyBytes {
		answer.body, answer.oversize = nil, true
	}
	return answer, !answer.oversize && !response.Close, nil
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
	if size := response.ContentLength; size >= 0 && size <= replyBytes && response.Body != http.NoBody {
		body := make([]byte, size)
		_, err := io.ReadFull(response.Body, body)
		return body, err
	}
	return io.ReadAll(io.LimitReader(response.Body, replyBytes+1))
}

// retryAfter returns 0 for a header that is missing or makes no sense. A date counts from the target's own.
func retryAfter(header http.Header) time.Duration {
	value := header.Get("Retry-After")
	if value == "" {
		return 0
	}
	if seconds, err := strconv.ParseUint(value, 10, 32); err == nil {
		return time.Duration(seconds) * time.Second
	}
	until, err := http.ParseTime(value)
	if err != nil {
		return 0
	}
	now, err := http.ParseTime(header.Get("Date"))
	if err != nil {
		now = time.Now()
	}
	return max(until.Sub(now), 0)
}
