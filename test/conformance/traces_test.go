//go:build long

package conformance

import (
	"crypto/rand"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
)

var aTrace = &tesselv1.Trace{Traceparent: "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01", Tracestate: "yard=1,quay=2"}

func requireTrace(t *testing.T, header http.Header) {
	require.Equal(t, []string{aTrace.Traceparent}, header.Values("Traceparent"))
	require.Equal(t, []string{aTrace.Tracestate}, header.Values("Tracestate"))
}

// traces has one go to another subject, and come back.
func traces(r rig) {
	headers := make(chan http.Header, 10)
	lift := script{Owe: []order{{URL: r.target(func(header http.Header) { headers <- header }).url}}}
	data, err := json.Marshal(script{Tell: []later{{Name: "yard/probe/tracer", Script: script{Tell: []later{{Name: r.subject, Script: lift}}}}}})
	require.NoError(r, err)
	request := &tesselv1.SendRequest{Subject: r.subject, Command: "run", Data: data, RequestId: rand.Text(), Trace: aTrace}
	r.await("the request to be taken", func() bool {
		_, err := r.sender.Send(r.Context(), request)
		return err == nil
	})
	r.await("the call", func() bool { return len(headers) > 0 })
	requireTrace(r.T, <-headers)
}

func TestEveryPosterPassesATraceOn(t *testing.T) {
	t.Parallel()
	headers := make(chan http.Header, 1)
	target := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { headers <- r.Header }))
	defer target.Close()
	data, err := json.Marshal(target.URL)
	require.NoError(t, err)
	for _, p := range startPosters(t) {
		if p.bare {
			continue
		}
		owed := &tesselv1.Commitment{Subject: "yard/probe/p", Id: "c", IdempotencyKey: "yard/c/1", Promise: &tesselv1.Promise{Action: "call", Version: 1, Data: data, Trace: aTrace}}
		require.Equal(t, kind.Done, p.performer(target.URL).Do(t.Context(), owed).Ending, p.name)
		requireTrace(t, <-headers)
		require.Equal(t, kind.Done, p.post(t.Context(), t, target.URL).Ending, p.name)
		require.NotContains(t, <-headers, "Traceparent", p.name)
	}
}
