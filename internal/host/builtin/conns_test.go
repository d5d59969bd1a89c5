package builtin

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/kind"
)

// echoing is a target that counts its connections.
type echoing struct {
	*httptest.Server
	caller              *caller
	calls, made, closed atomic.Int32
}

func startEchoing(t *testing.T, secure, reuse bool) *echoing {
	e := new(echoing)
	e.Server = httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		e.calls.Add(1)
		body, _ := io.ReadAll(r.Body)
		_, _ = w.Write(body)
	}))
	e.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if count := map[http.ConnState]*atomic.Int32{http.StateNew: &e.made, http.StateClosed: &e.closed}[state]; count != nil {
			count.Add(1)
		}
	}
	t.Cleanup(e.Close)
	if secure {
		e.StartTLS()
	} else {
		e.Start()
	}
	if e.caller = newCaller(Target{URL: e.URL, ReuseConnections: reuse}); secure {
		trust(e.caller, e.Server)
	}
	return e
}

func trust(c *caller, server *httptest.Server) {
	c.calls.TLS.RootCAs = server.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs
}

func (e *echoing) call(t *testing.T, body string) {
	result := e.caller.Do(t.Context(), owedWith(body))
	require.Equal(t, kind.Done, result.Ending, result.Reason)
	require.Equal(t, body, string(result.Data))
}

func TestAConnectionIsReusedOnlyIfTheTargetAllowsIt(t *testing.T) {
	for _, secure := range []bool{false, true} {
		const calls = 40
		for _, reuse := range []bool{false, true} {
			e := startEchoing(t, secure, reuse)
			for i := range calls {
				e.call(t, strings.Repeat("x", i*i*i))
			}
			require.Equal(t, reuse, e.made.Load() < calls)
			require.Eventually(t, func() bool { return e.closed.Load() == e.made.Load() }, time.Minute, time.Millisecond, "an idle connection is closed")
		}
	}
}

func TestAConnectionThatTheTargetHasClosedCarriesNoCall(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux looks at a socket before it is used")
	}
	for _, secure := range []bool{false, true} {
		e := startEchoing(t, secure, true)
		for range 20 {
			e.call(t, "x")
			e.CloseClientConnections()
		}
		require.EqualValues(t, 20, e.calls.Load())
	}
}

func TestNoByteLeavesOnAReusedConnectionWithoutALease(t *testing.T) {
	e := startEchoing(t, false, true)
	e.call(t, "x")
	ctx := kind.WithLease(t.Context(), func(context.Context) error { return errors.New("lapsed") })
	require.Equal(t, kind.NotSent, e.caller.Do(ctx, owedWith("y")).Ending)
	e.Close()
	require.EqualValues(t, 1, e.calls.Load())
}

func TestAReplyThatWasNotAskedForIsNeverTakenForTheNextCalls(t *testing.T) {
	const twice = "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 200 OK\r\nContent-Length: 1\r\n\r\naHTTP/1.1 400 Bad Request\r\nContent-Length: 0\r\n\r\n"
	server, _ := serve(t, func(w http.ResponseWriter, _ *http.Request) {
		if conn, _, err := http.NewResponseController(w).Hijack(); err == nil {
			_, _ = io.WriteString(conn, twice)
			_, _ = io.Copy(io.Discard, conn)
			_ = conn.Close()
		}
	})
	c := newCaller(Target{URL: server.URL, ReuseConnections: true})
	for range 3 {
		require.Equal(t, kind.Result{Ending: kind.Done, Reason: "HTTP 200", Data: []byte("a")}, c.Do(t.Context(), owedWith("")))
	}
}

func TestARefusalCountsThoughTheTargetReadsNoBody(t *testing.T) {
	server, _ := serve(t, func(w http.ResponseWriter, _ *http.Request) {
		if conn, _, err := http.NewResponseController(w).Hijack(); err == nil {
			_, _ = io.WriteString(conn, "HTTP/1.1 413 Too Large\r\nContent-Length: 0\r\n\r\n")
			t.Cleanup(func() { _ = conn.Close() })
		}
	})
	require.Equal(t, kind.Failed, newCaller(Target{URL: server.URL}).Do(t.Context(), owedWith(strings.Repeat("x", 32<<20))).Ending)
}

func TestWhatACutHeldOfACallIsNotSentOnceItIsGivenUp(t *testing.T) {
	ctx, giveUp := context.WithCancel(t.Context())
	givenUp, ended := make(chan struct{}), make(chan error, 1)
	server, _ := serve(t, func(w http.ResponseWriter, _ *http.Request) {
		conn, _, err := http.NewResponseController(w).Hijack()
		if giveUp(); err == nil {
			defer conn.Close()
			<-givenUp
			_, err = io.Copy(io.Discard, conn)
		}
		ended <- err
	})
	require.Equal(t, kind.Unknown, newCaller(Target{URL: server.URL}).Do(ctx, owedWith(strings.Repeat("x", 1<<20))).Ending)
	close(givenUp)
	require.ErrorIs(t, <-ended, syscall.ECONNRESET)
}
