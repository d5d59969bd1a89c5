// Only on Linux can the environment name Go's authorities, and a full backlog stall a connection.

//go:build long && linux

package conformance

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/tessel-freight/tessel/internal/core/kind"
)

// mishap is what befalls a call over TLS, in either version of HTTP.
type mishap struct {
	// No connection is made until stalls has returned.
	stalls func(*scene)
	// greets comes before the handshake, and reports whether that goes on. Without a listener, the connection is refused.
	greets     func(*scene) bool
	noListener bool
	// answers comes once the target has the whole request. A second call would get a 200.
	answers func(*scene, replier)
	timeout time.Duration
	want    kind.Ending
}

// replier answers one request.
type replier interface {
	give(status int)
	// reset ends the request without an answer. HTTP/1 has no code, and resets the connection.
	reset(code http2.ErrCode)
}

func giving(status int) func(*scene, replier) { return func(_ *scene, r replier) { r.give(status) } }

func resetting(code http2.ErrCode) func(*scene, replier) {
	return func(_ *scene, r replier) { r.reset(code) }
}

const (
	briefly = time.Second
	// Each of two waits is within roomy, and together they are not.
	roomy, mostOfRoomy = 16 * time.Second, 8500 * time.Millisecond
)

var mishaps = map[string]mishap{
	"none":                      {answers: giving(200), want: kind.Done},
	"a refused connection":      {noListener: true, want: kind.NotSent},
	"an endless connecting":     {stalls: func(s *scene) { s.wait(patience) }, timeout: briefly, want: kind.NotSent},
	"a cancel while connecting": {stalls: func(s *scene) { s.wait(briefly / 2); s.cancelled.Store(true) }, want: kind.NotSent},
	"a refused handshake":       {greets: func(*scene) bool { return false }, want: kind.NotSent},
	"an endless handshake":      {greets: func(s *scene) bool { return s.wait(patience) }, timeout: briefly, want: kind.NotSent},
	"a cancel in a handshake":   {greets: func(s *scene) bool { s.cancelled.Store(true); return true }, want: kind.NotSent},
	"a stop in a handshake":     {greets: func(s *scene) bool { s.stopHost(); return s.wait(patience) }, want: kind.NotSent},
	"a cancel after the call":   {answers: func(s *scene, r replier) { s.cancelled.Store(true); r.give(200) }, want: kind.Done},
	"a stop after the call":     {answers: func(s *scene, _ replier) { s.stopHost(); s.wait(patience) }},
	"no answer":                 {answers: func(s *scene, _ replier) { s.wait(patience) }, timeout: roomy},
	"a reset":                   {answers: resetting(http2.ErrCodeInternal)},
	"a reset for the protocol":  {answers: resetting(http2.ErrCodeProtocol)},
	"a reset as a refusal":      {answers: resetting(http2.ErrCodeRefusedStream)},
	"a reset after a 100":       {answers: func(_ *scene, r replier) { r.give(100); r.reset(http2.ErrCodeProtocol) }},
	"a 301":                     {answers: giving(301)},
	"a 302":                     {answers: giving(302)},
	"a 303":                     {answers: giving(303)},
	"a 307":                     {answers: giving(307), want: kind.NotSent},
	"a 308":                     {answers: giving(308), want: kind.NotSent},
	"a 503":                     {answers: giving(503)},
	"a slow handshake and a slow answer": {
		greets:  func(s *scene) bool { return s.wait(mostOfRoomy) },
		answers: func(s *scene, r replier) { s.wait(mostOfRoomy); r.give(200) },
		timeout: roomy, want: kind.Done,
	},
}

func TestNoCallIsSentTwiceAndOneThatSentNothingIsNotInDoubt(t *testing.T) {
	t.Parallel()
	posters := startPosters(t)
	var waiting sync.WaitGroup // Those with a timeout mostly wait, and must not compete with the rest for a core.
	for _, p := range posters {
		for name, m := range mishaps {
			if m.timeout > 0 {
				waiting.Go(func() { t.Run(p.name+"/"+name, func(t *testing.T) { p.meet(t, m, false) }) })
			}
		}
	}
	waiting.Wait()
	for _, p := range posters {
		waiting.Go(func() {
			for name, m := range mishaps {
				if m.timeout == 0 {
					t.Run(p.name+"/"+name, func(t *testing.T) { p.meet(t, m, false) })
				}
				if m.timeout == 0 && m.answers != nil {
					t.Run(p.name+"/"+name+", after a good call", func(t *testing.T) { p.meet(t, m, true) })
				}
			}
		})
	}
	waiting.Wait()
}

func (p poster) meet(t *testing.T, m mishap, warm bool) {
	s := &scene{mishap: m}
	url := s.listen(t)
	performer := p.performer(url)
	if warm {
		s.calls.Store(-1)
		require.Equal(t, kind.Done, perform(t.Context(), t, performer, url).Ending)
	}
	result := perform(kind.WithLease(s.host, s.checkLease), t, performer, url)
	s.stop()
	calls := int(s.calls.Load())
	require.Equal(t, p.http2 && calls > 0, s.spokeHTTP2.Load() && calls > 0)
	if p.bare && m.want == kind.NotSent {
		// It looks at no lease, and Tessel cannot tell what else its Do has done.
		require.LessOrEqual(t, calls, 1)
		require.Equal(t, map[bool]kind.Ending{true: kind.Done, false: kind.Unknown}[calls == 1 && m.answers == nil], result.Ending, result.Reason)
		return
	}
	require.Equal(t, map[bool]int{true: 1, false: 0}[m.answers != nil], calls, result.Reason)
	require.Equal(t, m.want, result.Ending, result.Reason)
}

// scene is one mishap's target, and the host that calls it.
type scene struct {
	mishap
	host, target          context.Context
	stopHost, stop        func()
	cancelled, spokeHTTP2 atomic.Bool
	// calls counts the requests whose headers have come.
	calls atomic.Int32
}

func (s *scene) checkLease(context.Context) error {
	if s.cancelled.Load() {
		return errors.New("cancelled")
	}
	return nil
}

// wait reports whether the target is still wanted.
func (s *scene) wait(span time.Duration) bool {
	select {
	case <-time.After(span):
		return true
	case <-s.target.Done():
		return false
	}
}

func (s *scene) listen(t *testing.T) (url string) {
	s.host, s.stopHost = context.WithCancel(t.Context())
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	address := listener.Addr().String()
	if s.noListener { // The port of a connection's own end is taken, and nothing listens on it.
		held, err := net.Dial("tcp", address)
		require.NoError(t, err)
		t.Cleanup(func() { _ = held.Close() })
		address = held.LocalAddr().String()
	}
	if s.stalls != nil {
		fillBacklog(t, listener.(*net.TCPListener))
	}
	target, end := context.WithCancel(t.Context())
	var serving sync.WaitGroup
	s.target, s.stop = target, func() {
		time.Sleep(100 * time.Millisecond) // For a repeat that is on its way.
		end()
		_ = listener.Close()
		serving.Wait()
	}
	serving.Go(func() {
		if s.stalls != nil {
			s.stalls(s)
		}
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			serving.Go(func() { s.serve(conn.(*net.TCPConn)) })
		}
	})
	return fmt.Sprintf("https://%s/move?timeout=%d", address, cmp.Or(s.timeout, patience).Milliseconds())
}

func fillBacklog(t *testing.T, listener *net.TCPListener) {
	socket, err := listener.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, socket.Control(func(fd uintptr) { err = syscall.Listen(int(fd), 0) }))
	require.NoError(t, err)
	filler, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = filler.Close() })
}

func (s *scene) serve(socket *net.TCPConn) {
	defer socket.Close()
	defer context.AfterFunc(s.target, func() { _ = socket.Close() })()
	conn := tls.Server(socket, &tls.Config{Certificates: targetCertificates, NextProtos: []string{"h2", "http/1.1"}})
	if s.greets != nil && !s.greets(s) || conn.Handshake() != nil {
		return
	}
	if conn.ConnectionState().NegotiatedProtocol == "h2" {
		s.spokeHTTP2.Store(true)
		s.serveHTTP2(conn)
		return
	}
	for requests := bufio.NewReader(conn); ; {
		request, err := http.ReadRequest(requests)
		if err != nil {
			return
		}
		call := s.calls.Add(1)
		_, _ = io.Copy(io.Discard, request.Body)
		s.answer(call, exchange{conn, socket})
	}
}

func (s *scene) answer(call int32, r replier) {
	if call == 1 && s.answers != nil {
		s.answers(s, r)
	} else {
		r.give(200)
	}
}

type exchange struct {
	io.Writer
	socket *net.TCPConn
}

func (e exchange) give(status int) {
	_, _ = fmt.Fprintf(e, "HTTP/1.1 %d X\r\nLocation: /again\r\nContent-Length: 0\r\n\r\n", status)
}

func (e exchange) reset(http2.ErrCode) { _, _ = e.socket.SetLinger(0), e.socket.Close() }

func (s *scene) serveHTTP2(conn net.Conn) {
	frames := http2.NewFramer(conn, conn)
	if _, err := io.CopyN(io.Discard, conn, int64(len(http2.ClientPreface))); err != nil || frames.WriteSettings() != nil {
		return
	}
	var call int32
	for frame, err := frames.ReadFrame(); err == nil; frame, err = frames.ReadFrame() {
		head := frame.Header()
		if head.Type == http2.FrameHeaders {
			call = s.calls.Add(1)
		}
		if (head.Type == http2.FrameHeaders || head.Type == http2.FrameData) && head.Flags.Has(http2.FlagDataEndStream) {
			s.answer(call, stream{frames, head.StreamID})
		}
	}
}

type stream struct {
	*http2.Framer
	id uint32
}

func (s stream) give(status int) {
	var block bytes.Buffer
	fields := hpack.NewEncoder(&block)
	_ = fields.WriteField(hpack.HeaderField{Name: ":status", Value: strconv.Itoa(status), Sensitive: true})
	_ = fields.WriteField(hpack.HeaderField{Name: "location", Value: "/again", Sensitive: true})
	_ = s.WriteHeaders(http2.HeadersFrameParam{StreamID: s.id, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: status >= 200})
}

func (s stream) reset(code http2.ErrCode) { _ = s.WriteRSTStream(s.id, code) }
