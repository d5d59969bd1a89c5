//go:build long

package conformance

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/kind"
)

// A move is what a target does next, once it has read a call's headers. After its last it hangs up.
type move func(net.Conn, *http.Request) error

func says(text string) move {
	return func(conn net.Conn, _ *http.Request) error {
		_, _ = io.WriteString(conn, text) // The caller may have had enough.
		return nil
	}
}

func gives(status int) move {
	return says(fmt.Sprintf("HTTP/1.1 %d X\r\nLocation: /again\r\nContent-Length: 2\r\n\r\nok", status))
}

func reads(_ net.Conn, r *http.Request) error {
	_, err := io.Copy(io.Discard, r.Body)
	return err
}

func readsHalf(_ net.Conn, r *http.Request) error {
	_, err := io.CopyN(io.Discard, r.Body, r.ContentLength/2)
	return err
}

func resets(conn net.Conn, _ *http.Request) error { return conn.(*net.TCPConn).SetLinger(0) }

func closesItsHalf(conn net.Conn, _ *http.Request) error { return conn.(*net.TCPConn).CloseWrite() }

// stays keeps the connection open, and reads nothing, until the call has ended.
func stays(_ net.Conn, r *http.Request) error {
	<-r.Context().Done()
	return nil
}

const (
	okLine = "HTTP/1.1 200 OK\r\n"
	// A caller's socket takes a body of inBuffer bytes whole, and the target's does not. Neither takes overBuffers.
	inBuffer, overBuffers = 1 << 20, 24 << 20
)

type callCase struct {
	moves []move
	want  kind.Ending
	bytes int
}

var callCases = map[string]callCase{
	"done":                      {[]move{reads, gives(200)}, kind.Done, 0},
	"done, and left open":       {[]move{reads, gives(200), stays}, kind.Done, inBuffer},
	"done, with a large body":   {[]move{reads, gives(200)}, kind.Done, inBuffer},
	"refused":                   {[]move{reads, gives(422)}, kind.Failed, 0},
	"later":                     {[]move{reads, gives(429)}, kind.NotSent, 0},
	"a redirect":                {[]move{reads, gives(302)}, kind.Unknown, 0},
	"not done here":             {[]move{reads, gives(307)}, kind.NotSent, 0},
	"a proxy's error":           {[]move{reads, gives(502)}, kind.Unknown, 0},
	"interim replies":           {[]move{says("HTTP/1.1 100 Continue\r\n\r\n"), reads, says("HTTP/1.1 103 Early Hints\r\n\r\n"), gives(200)}, kind.Done, 0},
	"a reply with no length":    {[]move{reads, says("HTTP/1.0 200 OK\r\n\r\nok")}, kind.Done, 0},
	"long headers":              {[]move{reads, says(okLine + "Content-Length: 2\r\nPadding: " + strings.Repeat("x", 32<<10) + "\r\n\r\nok")}, kind.Done, 0},
	"long trailers":             {[]move{reads, says(okLine + "Transfer-Encoding: chunked\r\n\r\n2\r\nok\r\n0\r\nSignature: " + strings.Repeat("x", 3<<10) + "\r\n\r\n")}, kind.Done, 0},
	"endless headers":           {[]move{reads, says(okLine + "Padding: " + strings.Repeat("x", 128<<10)), stays}, kind.Unknown, 0},
	"nonsense":                  {[]move{reads, says("nonsense\r\n\r\n"), stays}, kind.Unknown, 0},
	"a switch of protocols":     {[]move{reads, says("HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: other\r\n\r\n"), stays}, kind.Unknown, 0},
	"a cut before the body":     {nil, kind.Unknown, inBuffer},
	"a cut in the body":         {[]move{readsHalf}, kind.Unknown, inBuffer},
	"a cut before the reply":    {[]move{reads}, kind.Unknown, 0},
	"a reset before the reply":  {[]move{reads, resets}, kind.Unknown, 0},
	"a cut in the headers":      {[]move{reads, says(okLine + "Content-Le")}, kind.Unknown, 0},
	"a cut in the reply":        {[]move{reads, says(okLine + "Content-Length: 10\r\n\r\nshort")}, kind.Unknown, 0},
	"a cut between chunks":      {[]move{reads, says(okLine + "Transfer-Encoding: chunked\r\n\r\n2\r\nok\r\n")}, kind.Unknown, 0},
	"an early yes":              {[]move{gives(200), reads}, kind.Done, overBuffers},
	"an early yes and goodbye":  {[]move{gives(200), closesItsHalf, reads, stays}, kind.Done, overBuffers},
	"an early yes and a cut":    {[]move{gives(200), readsHalf}, kind.Unknown, overBuffers},
	"an early yes, and no read": {[]move{gives(200)}, kind.Unknown, map[bool]int{true: inBuffer, false: overBuffers}[runtime.GOOS == "linux"]},
	"an early no":               {[]move{gives(422), stays}, kind.Failed, overBuffers},
}

// playTarget returns its URL, and a function that stops it and counts the calls that it got.
func playTarget(t *testing.T, moves ...move) (url string, stop func() int) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ended, end := context.WithCancel(t.Context())
	var serving sync.WaitGroup
	var calls atomic.Int32
	play := func(conn net.Conn) {
		defer conn.Close()
		assert.NoError(t, conn.(*net.TCPConn).SetReadBuffer(128<<10))
		if request, err := http.ReadRequest(bufio.NewReader(conn)); err == nil {
			calls.Add(1)
			for _, next := range moves {
				assert.NoError(t, next(conn, request.WithContext(ended)))
			}
		}
	}
	serving.Go(func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			serving.Go(func() { play(conn) })
		}
	})
	return "http://" + listener.Addr().String(), func() int {
		end()
		_ = listener.Close()
		serving.Wait()
		return int(calls.Load())
	}
}

func TestACallEndsAlikeWhateverItsTargetDoes(t *testing.T) {
	t.Parallel()
	for _, p := range startPosters(t) {
		if p.ownConnections {
			t.Run(p.name, p.meetEveryReply)
		}
	}
}

func (p poster) meetEveryReply(t *testing.T) {
	for name, c := range callCases {
		t.Run(name, func(t *testing.T) {
			url, stop := playTarget(t, c.moves...)
			result := p.post(t.Context(), t, url+"#"+strings.Repeat("x", c.bytes))
			require.Equal(t, 1, stop())
			require.Equal(t, c.want, result.Ending, result.Reason)
			if c.want == kind.Done {
				require.Equal(t, "ok", string(result.Data))
			}
		})
	}
	t.Run("nothing is sent", func(t *testing.T) {
		url, stop := playTarget(t, reads, gives(200))
		lapsed := kind.WithLease(t.Context(), func(context.Context) error { return errors.New("lapsed") })
		require.Equal(t, kind.NotSent, p.post(lapsed, t, url).Ending)
		require.Equal(t, kind.NotSent, p.post(t.Context(), t, "no address").Ending)
		require.Zero(t, stop())
	})
}
