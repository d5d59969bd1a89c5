package tessel

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"net/http/httptrace"

	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/host/sender"
)

// Transport is for a performer that [Post] does not suit, as when a library wants an [http.Client], or a service speaks only HTTP/2.
// A request with Do's ctx then has the lease checked once it has a connection, and follows no redirect. Its error has the action tried
// again in the same cases as Post's. One with another context is not resent either, but its error leaves a doubt.
// Set the Idempotency-Key and the timeouts yourself: base's ResponseHeaderTimeout leaves
// out the time to connect, and the client's Timeout bounds it all. A nil base is [http.DefaultTransport].
func Transport(base *http.Transport) http.RoundTripper {
	if base == nil {
		return transport{http.DefaultTransport}
	}
	return transport{base}
}

type transport struct{ base http.RoundTripper }

func (t transport) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancel(request.Context())
	// net/http calls these hooks on this goroutine.
	var seeks bool
	var tries int32
	var denied error
	traced := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GetConn: func(string) { seeks = true },
		GotConn: func(info httptrace.GotConnInfo) {
			if tries++; tries == 1 {
				denied = kind.CheckLease(ctx)
			} else if !counted(ctx) {
				denied = errResend // No call's guard sees it.
			}
			if denied != nil {
				if cancel(); !isHTTP2(info.Conn) {
					_ = info.Conn.Close() // HTTP/1 writes before it looks at its context again.
				}
			}
		},
	})
	request = request.WithContext(traced)
	request.Header = headerWithTrace(request)
	response, err := t.base.RoundTrip(request)
	if err != nil {
		switch cancel(); {
		case tries > 1 && !counted(ctx):
			err = errResend
		case denied != nil, seeks && tries == 0:
			err = unsent(ctx, cmp.Or(denied, err), tries)
		}
		return nil, err
	}
	body := endingBody{response.Body, cancel}
	if reply := (sender.Reply{Status: response.StatusCode, Header: response.Header}); reply.Elsewhere() || reply.Status/100 == 3 && reply.Header.Get("Location") != "" {
		_ = body.Close()
		return nil, refusalOf(reply, !counted(ctx))
	}
	response.Body = body
	return response, nil
}

// endingBody ends its request's context as it is closed.
type endingBody struct {
	io.ReadCloser
	cancel context.CancelFunc
}

func (b endingBody) Close() error {
	defer b.cancel()
	return b.ReadCloser.Close()
}
