//go:build long

package conformance

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"encoding/pem"
	"io"
	"log"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/host/builtin"
	"github.com/tessel-freight/tessel/internal/host/child"
)

// poster is one way to make a call, which has its URL's text as its body.
type poster struct {
	name      string
	performer func(url string) kind.Performer
	// Those without ownConnections use net/http's client. A bare one knows nothing of Tessel but its context.
	ownConnections, bare, http2 bool
}

// startPosters gives all of Go's, or else the app's action "call".
func startPosters(t *testing.T) []poster {
	if *app != "" {
		started, err := child.Start(child.Config{Path: *app, Log: slog.New(slog.DiscardHandler)})
		require.NoError(t, err)
		t.Cleanup(started.Close)
		return []poster{{name: "the app", ownConnections: true, performer: func(string) kind.Performer { return started.Kinds()[0].Performers["call"] }}}
	}
	target := func(url string) kind.Performer {
		return builtin.Log(map[string]builtin.Target{"call": {URL: url, Timeout: timeoutIn(url)}}).Hosted().Performers["call"]
	}
	post := goPerformer(t, func(ctx context.Context, call tessel.Call[string]) ([]byte, error) {
		reply, err := tessel.Post(ctx, call, call.Payload, &tessel.PostOptions{Timeout: timeoutIn(call.Payload)})
		if err != nil {
			return nil, err
		}
		return reply.Outcome()
	})
	all := []poster{
		{name: "a target", ownConnections: true, performer: target},
		{name: "Post", ownConnections: true, performer: func(string) kind.Performer { return post }},
	}
	for _, p := range []poster{
		{name: "Transport over HTTP 1"}, {name: "Transport over HTTP 2", http2: true},
		{name: "a bare client over HTTP 1", bare: true}, {name: "a bare client over HTTP 2", bare: true, http2: true},
	} {
		p.performer = func(url string) kind.Performer { return goPerformer(t, p.withClient(t, timeoutIn(url))) }
		all = append(all, p)
	}
	return all
}

type doFunc = func(context.Context, tessel.Call[string]) ([]byte, error)

func goPerformer(t *testing.T, do doFunc) kind.Performer {
	callers := tessel.Define[struct{}]("caller")
	call := tessel.Action(callers, "call", func(*tessel.Decision, struct{}, tessel.Outcome[string]) {})
	bound, err := callers.Bind(call.With(tessel.Performer[string]{Do: do}))
	require.NoError(t, err)
	return bound.Hosted().Performers["call"]
}

func (p poster) withClient(t *testing.T, timeout time.Duration) doFunc {
	base := &http.Transport{ForceAttemptHTTP2: p.http2, TLSHandshakeTimeout: timeout, ResponseHeaderTimeout: timeout, TLSClientConfig: new(tls.Config)}
	base.DialContext = (&net.Dialer{Timeout: timeout}).DialContext
	t.Cleanup(base.CloseIdleConnections)
	client := &http.Client{Transport: tessel.Transport(base)}
	if p.bare {
		client.Transport = base
	}
	return func(ctx context.Context, call tessel.Call[string]) ([]byte, error) {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, call.Payload, strings.NewReader(call.Payload))
		if err != nil {
			return nil, tessel.NotSent(err)
		}
		request.Header.Set("Idempotency-Key", call.IdempotencyKey)
		response, err := client.Do(request)
		if err != nil {
			return nil, err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if err != nil {
			return nil, err
		}
		return tessel.Reply{Status: response.StatusCode, Header: response.Header, Body: body}.Outcome()
	}
}

// timeoutIn reads a URL's "timeout=MILLISECONDS", as an app's action does.
func timeoutIn(url string) time.Duration {
	if found := regexp.MustCompile(`timeout=(\d+)`).FindStringSubmatch(url[:min(len(url), 100)]); found != nil {
		timeout, _ := time.ParseDuration(found[1] + "ms")
		return timeout
	}
	return patience
}

func (p poster) post(ctx context.Context, t *testing.T, url string) kind.Result {
	return perform(ctx, t, p.performer(url), url)
}

func perform(ctx context.Context, t *testing.T, performer kind.Performer, url string) kind.Result {
	data, err := json.Marshal(url)
	require.NoError(t, err)
	owed := &tesselv1.Commitment{Subject: "yard/probe/p", Id: rand.Text(), IdempotencyKey: "yard/c/1", Promise: &tesselv1.Promise{Action: "call", Version: 1, Data: data}}
	ended := make(chan kind.Result, 1)
	go func() { ended <- performer.Do(ctx, owed) }()
	select {
	case result := <-ended:
		return result
	case <-time.After(patience):
		require.FailNow(t, "the call did not end")
		return kind.Result{}
	}
}

var targetCertificates []tls.Certificate

// trustTargets makes the targets' certificate the machine's only authority, for this process and its children.
func trustTargets() (undo func()) {
	lender := httptest.NewTLSServer(nil)
	lender.Close()
	targetCertificates = lender.TLS.Certificates
	file, err := os.CreateTemp("", "authority")
	if err == nil {
		defer file.Close()
		err = pem.Encode(file, &pem.Block{Type: "CERTIFICATE", Bytes: lender.Certificate().Raw})
	}
	for _, name := range []string{"SSL_CERT_FILE", "NODE_EXTRA_CA_CERTS"} {
		if err == nil {
			err = os.Setenv(name, file.Name())
		}
	}
	if err != nil {
		log.Panic(err)
	}
	return func() { _ = os.Remove(file.Name()) }
}
