package tessel

import (
	"context"
	"net/http"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// Trace is a caller's W3C trace context. It serves as a carrier for OpenTelemetry's propagators, even if it is nil.
type Trace = tesselv1.Trace

type traceKey struct{}

// withTrace lets [Transport] find a commitment's trace.
func withTrace(ctx context.Context, c *Commitment) context.Context {
	if t := c.Promise.GetTrace(); t != nil {
		return context.WithValue(ctx, traceKey{}, t)
	}
	return ctx
}

// headerWithTrace returns a request's header with its call's trace, unless the performer has put it in a span of its own.
func headerWithTrace(r *http.Request) http.Header {
	t, _ := r.Context().Value(traceKey{}).(*Trace)
	if t == nil || namesTrace(r.Header) {
		return r.Header
	}
	header := r.Header.Clone()
	if header == nil {
		header = http.Header{}
	}
	header.Set(tesselv1.TraceparentHeader, t.Traceparent)
	if t.Tracestate != "" {
		header.Set(tesselv1.TracestateHeader, t.Tracestate)
	}
	return header
}

// namesTrace also finds the name as the standard spells it, in a header that was built as a map.
func namesTrace(h http.Header) bool {
	return h.Get(tesselv1.TraceparentHeader) != "" || map[string][]string(h)[tesselv1.TraceparentHeader] != nil
}
