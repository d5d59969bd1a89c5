//go:build long

package conformance

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/api/gateway"
	"github.com/tessel-freight/tessel/internal/api/gateway/gatewaytest"
	"github.com/tessel-freight/tessel/internal/api/lane"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

var caller = flag.String("caller", "", "the command, run in the app's folder, of a caller in another language")

// sendCase is one request's story. Each send is the script of the site's answers, and what the client must then say.
// An answer is a status or a code, "cut" for a broken connection, "busy" for a handler's refusal, or "restored".
type sendCase []struct{ site, want string }

var sendCases = map[string]sendCase{
	"saved":                              {{"SAVED", "SAVED"}},
	"retryable refusals":                 {{"moving overloaded unavailable SAVED", "SAVED"}},
	"a cut":                              {{"cut SAVED", "SAVED"}},
	"a final refusal":                    {{"unknown_command", "refused unknown_command"}},
	"a handler's refusal after a cut":    {{"cut busy", "refused busy"}},
	"bad data after a cut":               {{"cut invalid", "refused invalid"}},
	"a used id after a cut":              {{"cut id_conflict", "refused id_conflict"}},
	"a retired subject after a cut":      {{"cut retired", "refused retired"}},
	"one attempt's refusal after a cut":  {{"cut forbidden", "UNKNOWN"}},
	"offline":                            {{"offline", "refused offline"}, {"offline", "refused offline"}, {"restored", "SAVED"}},
	"offline after a cut":                {{"cut offline", "UNKNOWN"}, {"offline", "UNKNOWN"}, {"offline", "UNKNOWN"}, {"SAVED", "SAVED"}},
	"offline after the site's unknown":   {{"unknown offline", "UNKNOWN"}, {"forbidden", "UNKNOWN"}, {"busy", "refused busy"}},
	"offline after a queued request":     {{"QUEUED", "QUEUED"}, {"offline", "UNKNOWN"}, {"SAVED", "SAVED"}},
	"offline after a provisional step":   {{"PROVISIONAL", "PROVISIONAL"}, {"offline", "UNKNOWN"}},
	"a restore during a call":            {{"cut restored", "UNKNOWN"}},
	"a restore after a cut":              {{"cut offline", "UNKNOWN"}, {"restored", "UNKNOWN"}},
	"a restore after a queued request":   {{"QUEUED", "QUEUED"}, {"QUEUED", "QUEUED"}, {"restored", "UNKNOWN"}},
	"a restore after a provisional step": {{"PROVISIONAL", "PROVISIONAL"}, {"restored", "UNKNOWN"}},
}

// scriptedSite is behind a real gateway.
type scriptedSite struct {
	net.Listener
	mu      sync.Mutex
	conns   []net.Conn
	answers []string
	// restoredAt is in Unix milliseconds: after the first attempt came, and before its answer left.
	restoredAt int64
}

func startSite(t *testing.T, adjust ...func(*gateway.Config)) *scriptedSite {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	s := &scriptedSite{Listener: listener}
	routes := &tesselv1.Routes{Cluster: "test", Site: "yard", Era: 1, Servers: []string{s.Addr().String()}, Leaders: make([]int32, gatewaytest.Shards)}
	backend, _ := gatewaytest.Serve(t, gatewaytest.NewSite(), routes, s, adjust...)
	backend.OnSend(func(req *tesselv1.SendRequest, done func(*tesselv1.Receipt)) { done(s.answer(req)) })
	return s
}

func (s *scriptedSite) Accept() (net.Conn, error) {
	conn, err := s.Listener.Accept()
	if err == nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.conns = append(s.conns, conn)
	}
	return conn, err
}

// script sets the answers. The last is given for ever.
func (s *scriptedSite) script(answers string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.answers = strings.Fields(answers)
}

func (s *scriptedSite) answer(req *tesselv1.SendRequest) *tesselv1.Receipt {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.restoredAt == 0 {
		s.restoredAt = time.Now().UnixMilli() + 1
		time.Sleep(time.Until(time.UnixMilli(s.restoredAt)))
	}
	next := s.answers[0]
	s.answers = s.answers[min(1, len(s.answers)-1):]
	if next == "restored" {
		if next = "SAVED"; lane.SentBefore(s.restoredAt, req.RequestId, req.FirstSentUnixMs) {
			next = "superseded"
		}
	}
	switch next {
	case "SAVED":
		return &tesselv1.Receipt{Status: tesselv1.Status_SAVED, Position: 1}
	case "QUEUED":
		return &tesselv1.Receipt{Status: tesselv1.Status_QUEUED}
	case "PROVISIONAL":
		return &tesselv1.Receipt{Status: tesselv1.Status_PROVISIONAL, Position: 1, ProvisionalRun: 1}
	case "busy":
		return &tesselv1.Receipt{Status: tesselv1.Status_REFUSED, Position: 1, Refusal: &tesselv1.Refusal{Code: next}}
	case "cut":
		for _, conn := range s.conns {
			_ = conn.Close()
		}
		next = "unknown"
	}
	return refusal.Receipt(refusal.New(refusal.Code(next), "as scripted"))
}

// A sender sends one request, under the id "r", and says how that ended. With again it is the
// client's own retry of its last, and otherwise the request as it was at first.
type sender func(again bool) string

func goSender(t *testing.T, address string) sender {
	c := rig{T: t}.dial([]string{address})
	first := &tesselv1.SendRequest{Subject: "yard/probe/p", Command: "run", RequestId: "r"}
	var receipt *tesselv1.Receipt
	return func(again bool) string {
		req := first
		if again {
			req = client.Again(first, receipt)
		}
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		if receipt, _ = c.Send(ctx, req); receipt.Status == tesselv1.Status_REFUSED {
			return "refused " + receipt.Refusal.Code
		}
		return receipt.Status.String()
	}
}

// startSender gives the Go client, or else the caller, which takes the addresses as its argument, and answers each line with one.
func startSender(t *testing.T, address string) sender {
	if *caller == "" {
		return goSender(t, address)
	}
	words := append(strings.Fields(*caller), address)
	cmd := exec.CommandContext(t.Context(), words[0], words[1:]...)
	cmd.Dir, cmd.Stderr = filepath.Dir(*app), os.Stderr
	in, err := cmd.StdinPipe()
	require.NoError(t, err)
	out, err := cmd.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() })
	lines := bufio.NewScanner(out)
	return func(again bool) string {
		fmt.Fprintln(in, again)
		require.True(t, lines.Scan())
		return lines.Text()
	}
}

func TestAClientSaysRefusedOnlyIfNoAttemptCanHaveRun(t *testing.T) {
	t.Parallel()
	for name, sends := range sendCases {
		t.Run(name, func(t *testing.T) {
			site := startSite(t)
			send := startSender(t, site.Addr().String())
			for i, c := range sends {
				site.script(c.site)
				require.Equal(t, c.want, send(i > 0), "send %d", i)
			}
		})
	}
}

func TestAClientRemembersWhenItFirstSentAnID(t *testing.T) {
	t.Parallel()
	for _, first := range []string{"QUEUED", "PROVISIONAL", "cut offline"} {
		t.Run(first, func(t *testing.T) {
			site := startSite(t)
			send := startSender(t, site.Addr().String())
			site.script(first)
			send(false)
			site.script("restored")
			require.Contains(t, []string{"UNKNOWN", "refused superseded"}, send(false))
		})
	}
}
