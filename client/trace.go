package client

import (
	"context"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/trace"
)

// WithTraces has Send carry the trace that inject finds in its context, unless the request has a Trace. With OpenTelemetry:
//
//	client.WithTraces(func(ctx context.Context, t *tesselv1.Trace) { otel.GetTextMapPropagator().Inject(ctx, t) })
func WithTraces(inject func(context.Context, *tesselv1.Trace)) Option {
	return func(s *settings) { s.injectTrace = inject }
}

// traceOf may return nil.
func (c *Client) traceOf(ctx context.Context, req *tesselv1.SendRequest) *tesselv1.Trace {
	t := req.GetTrace()
	if t == nil && c.injectTrace != nil {
		t = new(tesselv1.Trace)
		c.injectTrace(ctx, t)
	}
	return trace.Clean(t)
}
