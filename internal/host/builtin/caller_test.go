package builtin

import (
	"context"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/host/sender"
)

func owedWith(body string) *tesselv1.Commitment {
	return &tesselv1.Commitment{
		Subject: "a/log/T 17é", Id: "1f-2", IdempotencyKey: "a/k/job+88 100%",
		Promise: &tesselv1.Promise{Data: []byte(body)}, Release: &tesselv1.Release{Epoch: 7},
	}
}

// serve starts a target on loopback, and counts the requests that reach it.
func serve(t *testing.T, handle http.HandlerFunc) (*httptest.Server, *atomic.Int32) {
	var calls atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		calls.Add(1)
		handle(w, r)
	}))
	t.Cleanup(server.Close)
	return server, &calls
}

// answerRaw writes text in place of a reply, and hangs up.
func answerRaw(text string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		if conn, _, err := http.NewResponseController(w).Hijack(); err == nil {
			_, _ = io.WriteString(conn, text)
			_ = conn.Close()
		}
	}
}

func TestCallCarriesTheBodyAndHeaders(t *testing.T) {
	requests := make(chan *http.Request, 1)
	server, _ := serve(t, func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		requests <- r
		_, _ = w.Write(body)
	})
	address := strings.Replace(server.URL, "//", "//user:secret@", 1) + "/offer?x=1"
	result := newCaller(Target{URL: address}).Do(t.Context(), owedWith(`{"box":"K"}`))
	require.Equal(t, kind.Result{Ending: kind.Done, Reason: "HTTP 200", Data: []byte(`{"box":"K"}`)}, result)

	r := <-requests
	require.Equal(t, "POST /offer?x=1", r.Method+" "+r.RequestURI)
	for name, want := range map[string]string{
		"Idempotency-Key": "a/k/job%2B88%20100%25", "Tessel-Epoch": "7", "Tessel-Subject": "a/log/T%2017%C3%A9",
		"Tessel-Commitment": "1f-2", "Content-Type": "application/json", "Authorization": "Basic dXNlcjpzZWNyZXQ=",
	} {
		require.Equal(t, want, r.Header.Get(name))
	}
}

func TestACallNamesItsDestination(t *testing.T) {
	server, _ := serve(t, func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.WriteString(w, r.Header.Get("Tessel-Destination"))
	})
	c := owedWith("")
	c.Promise.Destination = "crane 14\r\n"
	require.Equal(t, "crane%2014%0D%0A", string(newCaller(Target{URL: server.URL}).Do(t.Context(), c).Data))
}

func TestAQueryIsEscapedWhereARequestLineCannotCarryIt(t *testing.T) {
	server, _ := serve(t, func(w http.ResponseWriter, r *http.Request) { _, _ = io.WriteString(w, r.RequestURI) })
	result := newCaller(Target{URL: server.URL + `/a b?crane=Quai é&as="<x>"&kept=%20+[1]:/?,`}).Do(t.Context(), owedWith(""))
	require.Equal(t, kind.Done, result.Ending, result.Reason)
	require.Equal(t, "/a%20b?crane=Quai%20%C3%A9&as=%22%3Cx%3E%22&kept=%20+[1]:/?,", string(result.Data))
}

func TestATargetMayAskForItsKeyInQuotes(t *testing.T) {
	server, _ := serve(t, func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.WriteString(w, r.Header.Get("Idempotency-Key"))
	})
	result := newCaller(Target{URL: server.URL, QuoteKey: true}).Do(t.Context(), owedWith(""))
	require.Equal(t, `"a/k/job%2B88%20100%25"`, string(result.Data))
}

func TestStatusDecidesTheEndingAndNoRedirectIsFollowed(t *testing.T) {
	for want, statuses := range map[kind.Ending][]int{
		kind.Done:     {200, 201, 204},
		kind.Accepted: {202},
		kind.Failed:   {410, 412, 422},
		kind.NotSent:  {307, 308, 400, 401, 403, 404, 405, 407, 421, 426, 429},
		kind.Unknown:  {301, 302, 303, 408, 409, 423, 499, 500, 502, 503, 504},
	} {
		for _, status := range statuses {
			server, calls := serve(t, func(w http.ResponseWriter, _ *http.Request) {
				w.Header().Set("Location", "/again")
				w.WriteHeader(status)
			})
			require.Equal(t, want, newCaller(Target{URL: server.URL}).Do(t.Context(), owedWith("x")).Ending, status)
			require.EqualValues(t, 1, calls.Load(), status)
		}
	}
}

func TestA202AcceptsALongActionEvenWhereTheTargetLacksTheSetting(t *testing.T) {
	server, _ := serve(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusAccepted) })
	long := owedWith("x")
	long.ReportWithinMs = 1000
	require.Equal(t, kind.Accepted, newCaller(Target{URL: server.URL}).Do(t.Context(), long).Ending)
}

func TestATargetSaysWhichRefusalsAreFinal(t *testing.T) {
	for status, want := range map[int]kind.Ending{400: kind.Failed, 403: kind.Failed, 404: kind.NotSent} {
		server, _ := serve(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) })
		require.Equal(t, want, newCaller(Target{URL: server.URL, CancelOn: []int{400, 403}}).Do(t.Context(), owedWith("x")).Ending, status)
	}
}

func TestATargetSaysWhichStatusesMayFollowItsWork(t *testing.T) {
	for status, want := range map[int]kind.Ending{308: kind.Unknown, 404: kind.Unknown, 422: kind.Unknown, 400: kind.NotSent} {
		server, _ := serve(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) })
		require.Equal(t, want, newCaller(Target{URL: server.URL, DoubtOn: []int{308, 404, 422}}).Do(t.Context(), owedWith("x")).Ending, status)
	}
}

func TestARedirectNamesItsLocationWithoutSecrets(t *testing.T) {
	server, _ := serve(t, func(w http.ResponseWriter, r *http.Request) {
		http.Redirect(w, r, "https://kim:secret@crane.invalid/move?token=secret", http.StatusPermanentRedirect)
	})
	require.Equal(t, "HTTP 308 to https://crane.invalid/move", newCaller(Target{URL: server.URL}).Do(t.Context(), owedWith("x")).Reason)
}

func TestADoubtNamesTheStatusThatWasRead(t *testing.T) {
	server, _ := serve(t, func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.WriteString(w, "lifted")
		_ = http.NewResponseController(w).Flush()
		<-r.Context().Done()
	})
	stopped, stop := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer stop()
	for _, result := range []kind.Result{
		newCaller(Target{URL: server.URL}).Do(stopped, owedWith("")),
		newCaller(Target{URL: server.URL, Timeout: 500 * time.Millisecond}).Do(t.Context(), owedWith("")),
	} {
		require.Equal(t, kind.Result{Reason: "the reply broke off after HTTP 200: context deadline exceeded"}, result)
	}
}

// A plain http.Client sends the second call twice here.
func TestNoResendWhenAConnectionBreaksAfterAGoodCall(t *testing.T) {
	for _, body := range []string{"", "x"} {
		var broken atomic.Bool
		server, calls := serve(t, func(w http.ResponseWriter, r *http.Request) {
			if broken.Swap(true) {
				answerRaw("")(w, r)
			}
		})
		c := newCaller(Target{URL: server.URL, ReuseConnections: true})
		require.Equal(t, kind.Done, c.Do(t.Context(), owedWith(body)).Ending)
		require.Equal(t, kind.Unknown, c.Do(t.Context(), owedWith(body)).Ending)
		require.EqualValues(t, 2, calls.Load())
	}
}

func TestBrokenRepliesAreUnknown(t *testing.T) {
	for _, text := range []string{
		"nonsense\r\n\r\n",
		"HTTP/1.1 200 OK\r\nContent-Length: 10\r\n\r\nshort",
		"HTTP/1.1 200 OK\r\nPadding: " + strings.Repeat("x", 2*sender.ReplyBytes) + "\r\n\r\n",
		"HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: other\r\n\r\n",
	} {
		server, calls := serve(t, answerRaw(text))
		require.Equal(t, kind.Unknown, newCaller(Target{URL: server.URL}).Do(t.Context(), owedWith("x")).Ending)
		require.EqualValues(t, 1, calls.Load())
	}
}

func TestTimeoutIsUnknown(t *testing.T) {
	server, _ := serve(t, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	result := newCaller(Target{URL: server.URL, Timeout: time.Second}).Do(t.Context(), owedWith(""))
	require.Equal(t, kind.Unknown, result.Ending)
	require.Contains(t, result.Reason, "deadline exceeded")
}

func TestEndlessBodyIsDropped(t *testing.T) {
	server, _ := serve(t, func(w http.ResponseWriter, _ *http.Request) {
		for err := error(nil); err == nil; {
			_, err = w.Write(make([]byte, 4096))
		}
	})
	result := newCaller(Target{URL: server.URL}).Do(t.Context(), owedWith("x"))
	require.Equal(t, kind.Done, result.Ending)
	require.Empty(t, result.Data)
	require.Contains(t, result.Reason, "not kept")
}

func TestFailureToConnectIsNotSent(t *testing.T) {
	closed, calls := serve(t, http.NotFound)
	untrusted := httptest.NewUnstartedServer(closed.Config.Handler)
	untrusted.Config.ErrorLog = log.New(io.Discard, "", 0)
	untrusted.StartTLS()
	defer untrusted.Close()
	closed.Close()

	for _, address := range []string{closed.URL, untrusted.URL, "", "secret", "http://secret:%zz"} {
		result := newCaller(Target{URL: address}).Do(t.Context(), owedWith("x"))
		require.Equal(t, kind.NotSent, result.Ending, address)
		require.NotContains(t, result.Reason, "secret")
	}
	require.Zero(t, calls.Load())
}

func TestTLSNeverNegotiatesHTTP2(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.WriteString(w, r.Proto)
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	c := newCaller(Target{URL: server.URL})
	trust(c, server)
	require.Equal(t, "HTTP/1.1", string(c.Do(t.Context(), owedWith("x")).Data))
}

func TestACallDialsItsTargetWhateverProxyTheEnvironmentNames(t *testing.T) {
	t.Setenv("HTTP_PROXY", "http://proxy.invalid:3128")
	c := newCaller(Target{URL: "http://crane.invalid/offer"})
	c.calls.Dial = func(_ context.Context, address string) (net.Conn, error) { return nil, errors.New(address) }
	require.Equal(t, kind.Result{Ending: kind.NotSent, Reason: "crane.invalid:80"}, c.Do(t.Context(), owedWith("x")))
}

func TestCheckDecidesOnlyOnAClearOutcome(t *testing.T) {
	for _, c := range []struct {
		status int
		body   string
		want   kind.Ending
	}{
		{200, `{"outcome":"done"}`, kind.Done},
		{200, `{"outcome":"closed"}`, kind.Failed},
		{200, `{"outcome":"never seen"}`, kind.Unknown},
		{200, ``, kind.Unknown},
		{202, `{"outcome":"done"}`, kind.Unknown},
		{404, `{"outcome":"closed"}`, kind.Unknown},
	} {
		server, _ := serve(t, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/check" && r.Header.Get("Idempotency-Key") != "" && r.ContentLength == 0 {
				w.WriteHeader(c.status)
				_, _ = io.WriteString(w, c.body)
			}
		})
		caller := newCaller(Target{URL: server.URL, CheckURL: server.URL + "/check"})
		require.Equal(t, c.want, caller.Check(t.Context(), owedWith("x")).Ending, c)
		server.Close()
		require.Equal(t, kind.Unknown, caller.Check(t.Context(), owedWith("x")).Ending)
	}
	require.Equal(t, kind.Unknown, newCaller(Target{}).Check(t.Context(), owedWith("x")).Ending)
}

func TestATargetSaysWhenToTryAgain(t *testing.T) {
	const date = "Wed, 06 Jan 2027 10:00:00 GMT"
	for _, c := range []struct {
		status   int
		header   string
		tryLater []int
		ending   kind.Ending
		wait     time.Duration
	}{
		{429, "7", nil, kind.NotSent, 7 * time.Second},
		{429, "Wed, 06 Jan 2027 10:01:00 GMT", nil, kind.NotSent, time.Minute},
		{429, "Wed, 06 Jan 2027 09:00:00 GMT", nil, kind.NotSent, 0},
		{429, "-1", nil, kind.NotSent, 0},
		{503, "7", nil, kind.Unknown, 7 * time.Second},
		{503, "7", []int{503}, kind.NotSent, 7 * time.Second},
		{422, "7", []int{503}, kind.Failed, 0},
	} {
		server, _ := serve(t, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Date", date)
			w.Header().Set("Retry-After", c.header)
			w.WriteHeader(c.status)
		})
		result := newCaller(Target{URL: server.URL, TryLater: c.tryLater}).Do(t.Context(), owedWith("x"))
		require.Equal(t, c.ending, result.Ending, c)
		require.Equal(t, c.wait, result.RetryAfter, c)
	}
}

func TestNoByteLeavesIfTheLeaseLapsesWhileConnecting(t *testing.T) {
	server, calls := serve(t, func(http.ResponseWriter, *http.Request) {})
	c := newCaller(Target{URL: server.URL})
	var lapsed atomic.Bool
	dial := c.calls.Dial
	c.calls.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		defer lapsed.Store(true)
		return dial(ctx, address)
	}
	ctx := kind.WithLease(t.Context(), func(context.Context) error {
		if lapsed.Load() {
			return errors.New("lapsed")
		}
		return nil
	})
	require.Equal(t, kind.Result{Ending: kind.NotSent, Reason: "lapsed"}, c.Do(ctx, owedWith("x")))
	server.Close()
	require.Zero(t, calls.Load())
}

func TestLongTrailersPutNoCallInDoubt(t *testing.T) {
	server, _ := serve(t, answerRaw("HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nok\r\n0\r\nSignature: "+strings.Repeat("x", 3<<10)+"\r\n\r\n"))
	result := newCaller(Target{URL: server.URL}).Do(t.Context(), owedWith("x"))
	require.Equal(t, kind.Done, result.Ending, result.Reason)
	require.Equal(t, "ok", string(result.Data))
}

func TestAKeyKeepsItsSpellingThoughTheSettingChanges(t *testing.T) {
	for _, c := range []struct {
		ranQuoted bool
		recorded  uint32
	}{{false, bareKey}, {true, quotedKey}, {false, 0}} {
		server, _ := serve(t, func(w http.ResponseWriter, r *http.Request) {
			outcome := "closed"
			if strings.HasPrefix(r.Header.Get("Idempotency-Key"), `"`) == c.ranQuoted {
				outcome = "done"
			}
			_, _ = io.WriteString(w, `{"outcome":"`+outcome+`"}`)
		})
		changed, owed := newCaller(Target{URL: server.URL, CheckURL: server.URL, QuoteKey: !c.ranQuoted}), owedWith("")
		owed.KeySpelling = c.recorded
		require.Equal(t, kind.Done, changed.Check(t.Context(), owed).Ending, c)
		if c.recorded != 0 {
			require.Contains(t, string(changed.Do(t.Context(), owed).Data), "done", "a repeat")
		}
	}
}
