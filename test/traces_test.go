package test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/propagation"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/sdk/trace/tracetest"
	"go.opentelemetry.io/otel/trace"
	"google.golang.org/grpc/metadata"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/node/config"
)

// tracedCrane puts off the calls of epochs up to a bar, and makes a span for each that it carries out.
type tracedCrane struct {
	tracer trace.Tracer
	mu     sync.Mutex
	bar    uint64
}

func (c *tracedCrane) setBar(epoch uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.bar = epoch
}

func (c *tracedCrane) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if epoch, _ := strconv.ParseUint(r.Header.Get("Tessel-Epoch"), 10, 64); epoch <= c.bar {
		w.WriteHeader(http.StatusTooManyRequests)
		return
	}
	ctx := propagation.TraceContext{}.Extract(r.Context(), propagation.HeaderCarrier(r.Header))
	_, span := c.tracer.Start(ctx, "lift", trace.WithAttributes(attribute.String("for", r.Header.Get("Tessel-Destination"))))
	span.End()
}

func TestTheCranesSpanJoinsTheCallersTraceAfterAFailover(t *testing.T) {
	const subject = "yard/log/K-4471"
	recorded, w3c := tracetest.NewSpanRecorder(), propagation.TraceContext{}
	tracer := sdktrace.NewTracerProvider(sdktrace.WithSpanProcessor(recorded)).Tracer("test")
	crane := &tracedCrane{tracer: tracer, bar: 1 << 62}
	target := httptest.NewServer(crane)
	t.Cleanup(target.Close)
	s := startSiteWith(t, map[string]config.Target{"crane": {URL: target.URL, Repeat: "harmless"}})
	traced, err := client.New(s.Addresses(), client.WithTraces(func(ctx context.Context, t *tesselv1.Trace) { w3c.Inject(ctx, t) }))
	require.NoError(t, err)
	defer traced.Close()
	bare, err := s.Servers[0].Dial()
	require.NoError(t, err)
	defer bare.Close()

	ways := map[string]func(context.Context, *tesselv1.SendRequest) bool{
		"client": func(ctx context.Context, req *tesselv1.SendRequest) bool {
			_, err := traced.Send(ctx, req)
			return err == nil
		},
		"grpc": func(ctx context.Context, req *tesselv1.SendRequest) bool {
			headers := propagation.MapCarrier{}
			w3c.Inject(ctx, headers)
			_, err := tesselv1.NewSubjectsClient(bare).Send(metadata.NewOutgoingContext(ctx, metadata.New(headers)), req)
			return err == nil
		},
		"http": func(ctx context.Context, req *tesselv1.SendRequest) bool {
			body := `{"command":"append","request_id":"http","data":` + string(req.Data) + `}`
			request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+s.Addresses()[0]+"/v1/subjects/"+subject, strings.NewReader(body))
			require.NoError(t, err)
			w3c.Inject(ctx, propagation.HeaderCarrier(request.Header))
			response, err := http.DefaultClient.Do(request)
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
		},
	}
	state, err := trace.ParseTraceState("planner=shift-2")
	require.NoError(t, err)
	callers := map[string]trace.SpanContext{}
	for way, send := range ways {
		ctx, span := tracer.Start(trace.ContextWithSpanContext(s.context(), trace.SpanContext{}.WithTraceState(state)), "plan")
		req := appendRequest(subject, `{"commitments":[{"target":"crane","destination":"`+way+`"}]}`)
		req.RequestId, callers[way] = way, span.SpanContext().WithRemote(true)
		await(t, "the request by "+way+" is saved", func() bool { return send(ctx, req) })
	}

	holder := s.holder(subject)
	epoch := s.describe(subject).Epoch
	holder.Kill()
	crane.setBar(epoch)
	await(t, "all are lifted", func() bool { return s.describe(subject).OwesCount == 0 })
	lifted := map[string]trace.SpanContext{}
	for _, span := range recorded.Ended() {
		lifted[span.Attributes()[0].Value.AsString()] = span.Parent()
	}
	require.Equal(t, callers, lifted)
	require.Equal(t, "shift-2", lifted["http"].TraceState().Get("planner"))

	journal := s.journal(subject)
	settling := trace.SpanContextFromContext(w3c.Extract(t.Context(), journal[len(journal)-1].Entry.Trace))
	require.Contains(t, []trace.SpanContext{callers["client"], callers["grpc"], callers["http"]}, settling)
}
