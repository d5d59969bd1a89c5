package builtin

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/kind"
)

const accepted = "HTTP/1.1 202 Accepted\r\nContent-Length: 0\r\n\r\n"

// answerEarly gives a reply once it has the headers, and only a while later gets to the body.
func answerEarly(text string, then func(body *bufio.Reader, size int64)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if conn, buffered, err := http.NewResponseController(w).Hijack(); err == nil {
			_, _ = io.WriteString(conn, text)
			time.Sleep(100 * time.Millisecond)
			then(buffered.Reader, r.ContentLength)
			_ = conn.Close()
		}
	}
}

// overBuffers is more than the sockets at both ends hold.
var overBuffers = strings.Repeat("x", 32<<20)

func TestATargetThatAcceptsACallEarlyStillGetsItsWholeBody(t *testing.T) {
	got := make(chan int64, 1)
	server, _ := serve(t, answerEarly(accepted, func(body *bufio.Reader, size int64) {
		read, _ := io.CopyN(io.Discard, body, size)
		got <- read
	}))
	require.Equal(t, kind.Done, newCaller(Target{URL: server.URL, AcceptedIsDone: true}).Do(t.Context(), owedWith(overBuffers)).Ending)
	require.EqualValues(t, len(overBuffers), <-got)
}

func TestAnEarlyAcceptanceOfABodyThatNeverArrivesIsUnknown(t *testing.T) {
	bodies := []string{overBuffers}
	if runtime.GOOS == "linux" {
		bodies = append(bodies, overBuffers[:1<<20]) // The sender's socket takes it all, and the target's does not.
	}
	for _, body := range bodies {
		server, _ := serve(t, answerEarly(accepted, func(*bufio.Reader, int64) {}))
		result := newCaller(Target{URL: server.URL}).Do(t.Context(), owedWith(body))
		require.Equal(t, kind.Unknown, result.Ending, len(body))
		require.Contains(t, result.Reason, "HTTP 202")
	}
}

func TestAnEarlyRefusalDoesNotWaitForTheBody(t *testing.T) {
	ended := make(chan struct{})
	defer close(ended)
	server, _ := serve(t, answerEarly("HTTP/1.1 413 Too Large\r\nContent-Length: 0\r\n\r\n", func(*bufio.Reader, int64) { <-ended }))
	require.Equal(t, kind.Failed, newCaller(Target{URL: server.URL, Timeout: time.Hour}).Do(t.Context(), owedWith(overBuffers)).Ending)
}

// cutOff is a connection that loses the last byte of a write.
type cutOff struct{ net.Conn }

func (c cutOff) Write(data []byte) (int, error) {
	n, _ := c.Conn.Write(data[:len(data)-1])
	return n, errors.New("cut off")
}

func TestAnAcceptanceAfterASmallBodyFailedToLeaveIsUnknown(t *testing.T) {
	server, _ := serve(t, answerEarly(accepted, func(*bufio.Reader, int64) {}))
	c := newCaller(Target{URL: server.URL})
	dial := c.calls.Dial
	c.calls.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := dial(ctx, address)
		return cutOff{conn}, err
	}
	require.Equal(t, kind.Unknown, c.Do(t.Context(), owedWith("small")).Ending)
}

func TestATargetThatRefusesTheHandshakeForWantOfACertificateWasSentNothing(t *testing.T) {
	for _, c := range []struct {
		auth    tls.ClientAuthType
		version uint16
		want    kind.Ending
		calls   int32
	}{
		{tls.RequireAnyClientCert, tls.VersionTLS12, kind.NotSent, 0},
		{tls.RequireAnyClientCert, tls.VersionTLS13, kind.NotSent, 0},
		{tls.RequestClientCert, tls.VersionTLS13, kind.Unknown, 1}, // It takes the call, and hangs up.
	} {
		var calls atomic.Int32
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			calls.Add(1)
			answerRaw("")(w, r)
		}))
		server.Config.ErrorLog, server.TLS = log.New(io.Discard, "", 0), &tls.Config{ClientAuth: c.auth, MinVersion: c.version, MaxVersion: c.version}
		server.StartTLS()
		caller := newCaller(Target{URL: server.URL})
		trust(caller, server)
		result := caller.Do(t.Context(), owedWith("x"))
		server.Close()
		require.Equal(t, c.want, result.Ending, result.Reason)
		require.Equal(t, c.calls, calls.Load())
	}
}
