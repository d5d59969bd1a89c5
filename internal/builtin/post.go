package builtin

import (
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
	"strings"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/env"
	"github.com/tessel-freight/tessel/internal/kind"
)

// replyBytes bounds a reply's headers, and the body that the journal keeps.
const replyBytes = 64 << 10

// newTransport returns one that speaks HTTP/1 only, and knows no proxy.
func newTransport() *http.Transport {
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	network := env.Real().Net // Once, since Real reads many files.
	return &http.Transport{
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return network.Dial(ctx, address)
		},
		Protocols:              &protocols,
		DisableCompression:     true,
		MaxResponseHeaderBytes: replyBytes,
	}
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
	return fmt.Sprintf("HTTP %d", r.status)
}

// post sends one request, once, and says whether any of it may have left.
//
// It uses a connection of its own, below the layers of net/http that resend and
// redirect. A pooled one could also be closing as the request is written, which
// would put a commitment in doubt for nothing.
func (c *caller) post(ctx context.Context, address string, commitment *tesselv1.Commitment, body []byte) (answer reply, sent bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, c.target.Timeout)
	defer cancel()
	request, err := newRequest(ctx, address, commitment, body)
	if err != nil {
		return reply{}, false, err
	}
	if c.target.QuoteKey {
		request.Header.Set("Idempotency-Key", strconv.Quote(request.Header.Get("Idempotency-Key")))
	}
	to := request.URL
	conn, err := c.transport.NewClientConn(ctx, to.Scheme, net.JoinHostPort(to.Hostname(), cmp.Or(to.Port(), defaultPorts[to.Scheme])))
	if err != nil {
		return reply{}, false, err
	}
	defer conn.Close()
	// Connecting may have taken longer than the lease lasts.
	if err := kind.CheckLease(ctx); err != nil {
		return reply{}, false, err
	}
	if err := cmp.Or(ctx.Err(), conn.Err()); err != nil {
		return reply{}, false, err
	}
	response, err := conn.RoundTrip(request)
	if err != nil {
		return reply{}, true, fmt.Errorf("no reply: %w", err)
	}
	defer response.Body.Close()
	answer, err = readReply(response)
	answer.retryAfter = retryAfter(response.Header)
	return answer, true, err
}

var defaultPorts = map[string]string{"http": "80", "https": "443"}

func newRequest(ctx context.Context, address string, c *tesselv1.Commitment, body []byte) (*http.Request, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, address, bytes.NewReader(body))
	if err != nil || defaultPorts[request.URL.Scheme] == "" || request.URL.Hostname() == "" {
		// The URL may hold a secret, so it stays out of the journal.
		return nil, errors.New("the target's URL is not a valid http or https URL")
	}
	request.Close = true
	request.Header.Set("Idempotency-Key", escape(c.IdempotencyKey))
	request.Header.Set("Tessel-Epoch", strconv.FormatUint(c.Release.GetEpoch(), 10))
	request.Header.Set("Tessel-Subject", escape(c.Subject))
	request.Header.Set("Tessel-Commitment", escape(c.Id))
	if json.Valid(body) {
		request.Header.Set("Content-Type", "application/json")
	} else if len(body) > 0 {
		request.Header.Set("Content-Type", "application/octet-stream")
	}
	if user := request.URL.User; user != nil {
		password, _ := user.Password()
		request.SetBasicAuth(user.Username(), password)
	}
	return request, nil
}

// escape percent-encodes all but letters, digits and "-_.~/", which every
// kind of URL decoder reverses alike.
func escape(text string) string {
	return strings.ReplaceAll(strings.ReplaceAll(url.QueryEscape(text), "+", "%20"), "%2F", "/")
}

func readReply(response *http.Response) (reply, error) {
	if response.StatusCode == http.StatusSwitchingProtocols {
		// This body is the bare connection, which no timeout covers.
		return reply{status: response.StatusCode}, nil
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, replyBytes+1))
	if err != nil {
		return reply{}, fmt.Errorf("the reply broke off after HTTP %d: %w", response.StatusCode, err)
	}
	if len(body) > replyBytes {
		return reply{status: response.StatusCode, oversize: true}, nil
	}
	return reply{status: response.StatusCode, body: body}, nil
}

// retryAfter returns 0 for a header that is missing or makes no sense. A date counts from the target's own.
func retryAfter(header http.Header) time.Duration {
	value := header.Get("Retry-After")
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
