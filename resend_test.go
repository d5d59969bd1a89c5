package tessel

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/kind"
)

func TestTheOrdinaryHTTPClientDoesNotResendAnAction(t *testing.T) {
	requireNoResend(t, NotSent) // As a performer does whose second try could not connect.
}

func TestAFailureAfterABarredResendCancelsNothing(t *testing.T) {
	requireNoResend(t, Failed)
}

func requireNoResend(t *testing.T, explain func(error) error) {
	for _, serve := range []func(http.Handler) *httptest.Server{httptest.NewServer, httptest.NewTLSServer} {
		var lifts atomic.Int32
		crane := serve(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
			if lifts.Add(1) == 3 {
				panic(http.ErrAbortHandler)
			}
		}))
		defer crane.Close()
		do := func(ctx context.Context, _ Call[int]) ([]byte, error) {
			request, _ := http.NewRequestWithContext(ctx, http.MethodPost, crane.URL, strings.NewReader("{}"))
			request.Header.Set("Idempotency-Key", "k")
			reply, err := crane.Client().Do(request)
			if err != nil {
				return nil, explain(err)
			}
			return nil, reply.Body.Close()
		}
		bound := boundPerformer[int]{performer: Performer[int]{Do: do}, decode: func(*Commitment) (Owed[int], error) { return Owed[int]{}, nil }}
		for i, want := range []kind.Ending{kind.Done, kind.Done, kind.Unknown, kind.Done} {
			require.Equal(t, want, bound.Do(t.Context(), new(Commitment)).Ending)
			require.EqualValues(t, i+1, lifts.Load())
		}
	}
}
