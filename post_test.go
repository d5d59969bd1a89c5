package tessel

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/kind"
)

func performWith(ctx context.Context, do func(context.Context, Call[int]) error) kind.Result {
	bound := boundPerformer[int]{
		performer: Performer[int]{Do: func(ctx context.Context, call Call[int]) ([]byte, error) { return nil, do(ctx, call) }},
		decode:    func(*Commitment) (Owed[int], error) { return Owed[int]{ID: "1", Payload: 7}, nil },
	}
	return bound.Do(ctx, &Commitment{Subject: "a/b/c", IdempotencyKey: "a/c/1"})
}

// service counts its requests, and gives each its number.
type service struct {
	*httptest.Server
	requests atomic.Int32
}

func startService(t *testing.T, protocol string, handle func(n int32, w http.ResponseWriter, r *http.Request)) *service {
	s := new(service)
	s.Server = httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { handle(s.requests.Add(1), w, r) }))
	if s.EnableHTTP2 = protocol == "h2"; protocol == "http" {
		s.Start()
	} else {
		s.StartTLS()
	}
	t.Cleanup(s.Close)
	return s
}

func agrees(int32, http.ResponseWriter, *http.Request) {}

func (s *service) ask(ctx context.Context, method string, header http.Header) error {
	request, _ := http.NewRequestWithContext(ctx, method, s.URL, strings.NewReader(map[string]string{http.MethodPost: "{}"}[method]))
	if header != nil {
		request.Header = header
	}
	reply, err := s.Client().Do(request)
	if err != nil {
		return err
	}
	return reply.Body.Close()
}

var keyed = http.Header{"Idempotency-Key": {"k"}}

func TestASideRequestLeavesTheActionGuarded(t *testing.T) {
	for _, shared := range []bool{false, true} {
		lifting, noted := make(chan struct{}), make(chan error)
		display := startService(t, "h2", agrees)
		crane := startService(t, "http", func(n int32, _ http.ResponseWriter, _ *http.Request) {
			if n == 2 {
				close(lifting)
				assert.NoError(t, <-noted)
				panic(http.ErrAbortHandler)
			}
		})
		require.NoError(t, crane.ask(t.Context(), http.MethodPost, nil))
		result := performWith(t.Context(), func(ctx context.Context, _ Call[int]) error {
			if shared {
				ctx = httptrace.WithClientTrace(ctx, new(httptrace.ClientTrace))
			}
			go func() {
				<-lifting
				noted <- display.ask(ctx, http.MethodPost, nil)
			}()
			return crane.ask(ctx, http.MethodPost, keyed)
		})
		require.Equal(t, kind.Unknown, result.Ending)
		require.EqualValues(t, 2, crane.requests.Load())
	}
}

func TestAGetWithNoKeyIsNotResentEither(t *testing.T) {
	crane := startService(t, "http", func(n int32, _ http.ResponseWriter, _ *http.Request) {
		if n == 2 {
			panic(http.ErrAbortHandler)
		}
	})
	require.NoError(t, crane.ask(t.Context(), http.MethodGet, nil))
	result := performWith(t.Context(), func(ctx context.Context, _ Call[int]) error { return crane.ask(ctx, http.MethodGet, nil) })
	require.Equal(t, kind.Unknown, result.Ending)
	require.EqualValues(t, 2, crane.requests.Load())
}

func TestACallMayMakeManyRequestsInTurnAndAtOnce(t *testing.T) {
	for _, protocol := range []string{"http", "https", "h2"} {
		lifting, noted := make(chan struct{}), make(chan struct{})
		yard := startService(t, protocol, func(n int32, _ http.ResponseWriter, _ *http.Request) {
			if n == 2 {
				close(lifting)
				<-noted
			}
		})
		broken := startService(t, protocol, func(int32, http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
		result := performWith(t.Context(), func(ctx context.Context, _ Call[int]) error {
			assert.Error(t, broken.ask(ctx, http.MethodPost, nil))
			assert.NoError(t, yard.ask(ctx, http.MethodPost, nil))
			go func() {
				defer close(noted)
				<-lifting
				var notes sync.WaitGroup
				for range 3 {
					notes.Go(func() {
						assert.NoError(t, errors.Join(yard.ask(ctx, http.MethodPost, nil), yard.ask(ctx, http.MethodGet, nil)))
					})
				}
				notes.Wait()
			}()
			return errors.Join(yard.ask(ctx, http.MethodPost, keyed), yard.ask(ctx, http.MethodPost, keyed))
		})
		require.Equal(t, kind.Done, result.Ending, result.Reason)
		require.EqualValues(t, 9, yard.requests.Load())
	}
}

func TestARedirectThatAddsNoRefererIsNotFollowed(t *testing.T) {
	for _, c := range []struct {
		from   string
		header http.Header
	}{{"https", keyed}, {"h2", nil}, {"http", http.Header{"Referer": {"http://yard.invalid"}}}} {
		crane := startService(t, "http", agrees)
		front := startService(t, c.from, func(_ int32, w http.ResponseWriter, r *http.Request) {
			http.Redirect(w, r, crane.URL, http.StatusTemporaryRedirect)
		})
		result := performWith(t.Context(), func(ctx context.Context, _ Call[int]) error { return front.ask(ctx, http.MethodPost, c.header) })
		crane.Close()
		require.Equal(t, kind.Unknown, result.Ending, c)
		require.Zero(t, crane.requests.Load(), c)
	}
}

func TestAPostHasTheCallsPayloadAndHeadersAndItsOwn(t *testing.T) {
	crane := startService(t, "h2", func(_ int32, w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		w.Header().Set("Seen", strings.Join([]string{r.Proto, r.Header.Get("Idempotency-Key"), r.Header.Get("Authorization"), strings.Join(r.Header["Content-Type"], "+")}, " "))
		_, _ = w.Write(body)
	})
	options := &PostOptions{TLS: crane.Client().Transport.(*http.Transport).TLSClientConfig, Header: http.Header{"authorization": {"t"}, "Content-Type": {"text/x"}}}
	reply, err := Post(t.Context(), Call[int]{Owed: Owed[int]{Payload: 7}, IdempotencyKey: "a/k/b c"}, crane.URL, options)
	require.NoError(t, err)
	require.Equal(t, "HTTP/1.1 a/k/b%20c t text/x", reply.Header.Get("Seen"))
	require.Equal(t, "7", string(reply.Body))
}

func TestAPostRefusesWhatItCannotSendSafely(t *testing.T) {
	crane := startService(t, "http", agrees)
	for want, c := range map[string]struct {
		url    string
		header http.Header
	}{
		"unencrypted":       {"http://kim:secret@crane.invalid", nil},
		"set by the sender": {crane.URL, keyed},
		"does not allow":    {crane.URL, http.Header{"Authorization": {"secret\r\nA: b"}}},
	} {
		result := performWith(t.Context(), func(ctx context.Context, call Call[int]) error {
			_, err := Post(ctx, call, c.url, &PostOptions{Header: c.header})
			return err
		})
		require.Equal(t, kind.NotSent, result.Ending)
		require.Contains(t, result.Reason, want)
		require.NotContains(t, result.Reason, "secret")
	}
	require.Zero(t, crane.requests.Load())
}

func TestThatOnePartDidNothingSaysNothingOfAnother(t *testing.T) {
	type part = func(context.Context, Call[int]) error
	crane := startService(t, "http", agrees)
	posts := func(status int) part {
		to := startService(t, "http", func(_ int32, w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) })
		return func(ctx context.Context, call Call[int]) error {
			reply, err := Post(ctx, call, to.URL, nil)
			if err == nil {
				_, err = reply.Outcome()
			}
			return err
		}
	}
	lapses := func(ctx context.Context, _ Call[int]) error {
		return CheckLease(kind.WithLease(ctx, func(context.Context) error { return errors.New("lapsed") }))
	}
	cannotPost := func(ctx context.Context, call Call[int]) error {
		_, err := Post(ctx, call, "no address", nil)
		return err
	}
	for _, last := range []part{posts(308), posts(429), posts(422), lapses, cannotPost} {
		require.NotEqual(t, kind.Unknown, performWith(t.Context(), last).Ending)
		for _, first := range []part{
			posts(200),
			func(ctx context.Context, _ Call[int]) error { return CheckLease(ctx) },
			func(ctx context.Context, _ Call[int]) error { return crane.ask(ctx, http.MethodPost, nil) },
		} {
			both := func(ctx context.Context, call Call[int]) error {
				require.NoError(t, first(ctx, call))
				return last(ctx, call)
			}
			require.Equal(t, kind.Unknown, performWith(t.Context(), both).Ending)
			require.Equal(t, kind.NotSent, performWith(t.Context(), func(ctx context.Context, call Call[int]) error { return NotSent(both(ctx, call)) }).Ending)
		}
	}
}

func TestNothingIsPostedOnceDoHasReturned(t *testing.T) {
	crane := startService(t, "http", agrees)
	var kept func() error
	performWith(t.Context(), func(ctx context.Context, call Call[int]) error {
		kept = func() error {
			_, err := Post(ctx, call, crane.URL, nil)
			return err
		}
		return NotSent(errors.New("not yet"))
	})
	require.Error(t, kept())
	require.Zero(t, crane.requests.Load())
}

func BenchmarkAnActionInTheProcess(b *testing.B) {
	bound := boundPerformer[int]{
		performer: Performer[int]{Do: func(context.Context, Call[int]) ([]byte, error) { return nil, nil }},
		decode:    func(*Commitment) (Owed[int], error) { return Owed[int]{}, nil },
	}
	b.ReportAllocs()
	for owed := new(Commitment); b.Loop(); {
		bound.Do(b.Context(), owed)
	}
}
