package tessel

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
)

// refusedIsNotSent is what a performer with a bare client does to keep an outage from putting its backlog in doubt.
func refusedIsNotSent(err error) error {
	if failed, is := errors.AsType[*net.OpError](err); is && (failed.Op == "dial" || failed.Op == "proxyconnect") {
		return NotSent(err)
	}
	return err
}

func request(ctx context.Context, client *http.Client, address string) error {
	post, _ := http.NewRequestWithContext(ctx, http.MethodPost, address, strings.NewReader("{}"))
	reply, err := client.Do(post)
	if err != nil {
		return err
	}
	return reply.Body.Close()
}

// refuseOnceClosed stands in for a closed port, which another test could take.
func refuseOnceClosed(client *http.Client, closed func() bool) {
	client.Transport.(*http.Transport).DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		if closed() {
			return nil, &net.OpError{Op: "dial", Err: errors.New("refused")}
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
}

func TestAResendThatCannotConnectIsNoProofThatNothingWasSent(t *testing.T) {
	display := startService(t, "http", agrees)
	for _, repeat := range []tesselv1.Repeat{tesselv1.Repeat_NEVER, tesselv1.Repeat_DEDUPLICATED} {
		crane := startService(t, "http", func(n int32, _ http.ResponseWriter, _ *http.Request) {
			if n == 2 {
				panic(http.ErrAbortHandler)
			}
		})
		refuseOnceClosed(crane.Client(), func() bool { return crane.requests.Load() >= 2 })
		require.NoError(t, crane.ask(t.Context(), http.MethodPost, nil))
		bound := boundPerformer[int]{decode: func(*Commitment) (Owed[int], error) { return Owed[int]{}, nil }}
		bound.performer.Do = func(ctx context.Context, _ Call[int]) ([]byte, error) {
			err := crane.ask(ctx, http.MethodPost, keyed)
			assert.NoError(t, display.ask(ctx, http.MethodPost, nil))
			return nil, refusedIsNotSent(err)
		}
		owed := &Commitment{Promise: &tesselv1.Promise{Repeat: repeat}}
		require.Equal(t, kind.Unknown, bound.Do(t.Context(), owed).Ending, repeat)
		require.Equal(t, kind.NotSent, bound.Do(t.Context(), owed).Ending, repeat)
	}
}

func TestARedirectThatCannotConnectIsNoProofThatNothingWasSent(t *testing.T) {
	for want, header := range map[kind.Ending]http.Header{kind.Unknown: keyed, kind.NotSent: nil} {
		first := startService(t, "http", func(_ int32, w http.ResponseWriter, r *http.Request) {
			if header != nil {
				http.Redirect(w, r, "http://receipts.invalid", http.StatusSeeOther)
			}
		})
		refuseOnceClosed(first.Client(), func() bool { return first.requests.Load() > 0 })
		result := performWith(t.Context(), func(ctx context.Context, _ Call[int]) error {
			err := first.ask(ctx, http.MethodPost, header)
			if err == nil { // With no key, that fetched a token.
				err = request(ctx, first.Client(), "http://crane.invalid")
			}
			return refusedIsNotSent(err)
		})
		require.Equal(t, want, result.Ending, result.Reason)
	}
}

func TestASideRequestWithNoAnswerLeavesARefusalAsItIs(t *testing.T) {
	for _, protocol := range []string{"http", "h2"} {
		display := startService(t, protocol, func(int32, http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
		crane := startService(t, protocol, agrees)
		result := performWith(t.Context(), func(ctx context.Context, _ Call[int]) error {
			assert.Error(t, display.ask(ctx, http.MethodPost, nil))
			assert.NoError(t, crane.ask(ctx, http.MethodPost, keyed))
			return Failed(errors.New("too heavy"))
		})
		require.Equal(t, kind.Failed, result.Ending, result.Reason)
	}
}

// startResetting gives a crane that speaks HTTP/2, and resets the stream of its second request in a way that Go's client resends after.
func startResetting(t *testing.T) *service {
	crane := &service{Server: httptest.NewUnstartedServer(nil)}
	serve := func(_ *http.Server, conn *tls.Conn, _ http.Handler) {
		frames := http2.NewFramer(conn, conn)
		if _, err := io.CopyN(io.Discard, conn, int64(len(http2.ClientPreface))); err != nil || frames.WriteSettings() != nil {
			return
		}
		for frame, err := frames.ReadFrame(); err == nil; frame, err = frames.ReadFrame() {
			const status200 = 0x88
			switch head := frame.Header(); {
			case head.Type != http2.FrameHeaders:
			case crane.requests.Add(1) == 2:
				_ = frames.WriteRSTStream(head.StreamID, http2.ErrCodeProtocol)
			default:
				_ = frames.WriteHeaders(http2.HeadersFrameParam{StreamID: head.StreamID, BlockFragment: []byte{status200}, EndHeaders: true, EndStream: true})
			}
		}
	}
	crane.EnableHTTP2, crane.Config.TLSNextProto = true, map[string]func(*http.Server, *tls.Conn, http.Handler){"h2": serve}
	crane.StartTLS()
	t.Cleanup(crane.Close)
	t.Cleanup(crane.CloseClientConnections)
	return crane
}

func TestAnActionIsNotResentThroughAProxy(t *testing.T) {
	for _, proxyDies := range []bool{false, true} {
		crane := startResetting(t)
		proxy := startService(t, "http", func(_ int32, w http.ResponseWriter, _ *http.Request) {
			far, err := net.Dial("tcp", crane.Listener.Addr().String())
			near, _, unusable := http.NewResponseController(w).Hijack()
			if assert.NoError(t, errors.Join(err, unusable)) {
				_, _ = io.WriteString(near, "HTTP/1.1 200 OK\r\n\r\n")
				go func() { _, _ = io.Copy(far, near); _ = far.Close() }()
				go func() { _, _ = io.Copy(near, far); _ = near.Close() }()
			}
		})
		crane.Client().Transport.(*http.Transport).Proxy = http.ProxyURL(&url.URL{Scheme: "http", Host: proxy.Listener.Addr().String()})
		refuseOnceClosed(crane.Client(), func() bool { return proxyDies && crane.requests.Load() >= 2 })
		require.NoError(t, crane.ask(t.Context(), http.MethodPost, nil))
		result := performWith(t.Context(), func(ctx context.Context, _ Call[int]) error {
			return refusedIsNotSent(crane.ask(ctx, http.MethodPost, keyed))
		})
		require.EqualValues(t, 2, crane.requests.Load())
		require.Equal(t, kind.Unknown, result.Ending, result.Reason)
	}
}

// HTTP/2 names no address for the first request on a connection, which may be one that another call has just made.
func TestAnActionIsNotResentIfItsFirstTryNamedNoAddress(t *testing.T) {
	crane := startResetting(t)
	require.NoError(t, crane.ask(t.Context(), http.MethodPost, nil))
	result := performWith(t.Context(), func(ctx context.Context, _ Call[int]) error {
		hooks, seeks := *httptrace.ContextClientTrace(ctx), 0
		named := hooks.GetConn
		hooks.GetConn = func(address string) {
			if seeks++; seeks > 1 {
				named(address)
			}
		}
		return crane.ask(context.WithValue(ctx, clientTraceKey, &hooks), http.MethodPost, keyed)
	})
	require.EqualValues(t, 2, crane.requests.Load())
	require.Equal(t, kind.Unknown, result.Ending, result.Reason)
}

func TestTransportResendsNoRequestThatLacksTheCallsContext(t *testing.T) {
	crane := startResetting(t)
	crane.Client().Transport = Transport(crane.Client().Transport.(*http.Transport))
	require.NoError(t, crane.ask(t.Context(), http.MethodPost, nil))
	result := performWith(t.Context(), func(context.Context, Call[int]) error { return crane.ask(t.Context(), http.MethodPost, keyed) })
	require.EqualValues(t, 2, crane.requests.Load())
	require.Equal(t, kind.Unknown, result.Ending, result.Reason)
}

func TestARequestThatLacksTheCallsContextProvesNothingOfTheCall(t *testing.T) {
	crane := startService(t, "http", func(_ int32, w http.ResponseWriter, r *http.Request) {
		w.WriteHeader(map[string]int{"/lift": 200, "/moved": 308, "/busy": 429}[r.URL.Path])
	})
	post := func(address string) error {
		reply, err := Post(t.Context(), Call[int]{}, address, nil)
		if err == nil {
			_, err = reply.Outcome()
		}
		return err
	}
	through := func(client *http.Client, address string) error {
		return request(t.Context(), &http.Client{Transport: Transport(client.Transport.(*http.Transport))}, address)
	}
	refused := &http.Client{Transport: new(http.Transport)}
	refuseOnceClosed(refused, func() bool { return true })
	for name, last := range map[string]func() error{
		"a post that is not sent":        func() error { return post("no address") },
		"a post that is redirected":      func() error { return post(crane.URL + "/moved") },
		"a post that is put off":         func() error { return post(crane.URL + "/busy") },
		"a request that is refused":      func() error { return through(refused, crane.URL) },
		"a request that is sent further": func() error { return through(crane.Client(), crane.URL+"/moved") },
	} {
		result := performWith(t.Context(), func(context.Context, Call[int]) error {
			assert.NoError(t, post(crane.URL+"/lift"))
			return last()
		})
		assert.Equal(t, kind.Unknown, result.Ending, name)
		assert.Contains(t, result.Reason, "context", name)
	}
}
