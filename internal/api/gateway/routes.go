package gateway

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"slices"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"github.com/grpc-ecosystem/grpc-gateway/v2/utilities"
	"google.golang.org/protobuf/proto"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// newRoutes makes the HTTP form of the services, as proto/http.yaml lays it out.
func newRoutes(subjects *service) (*runtime.ServeMux, error) {
	handWritten := false
	mux := runtime.NewServeMux(
		// This runs as each route is added. A generated one is decided later, as its gRPC method.
		runtime.WithMiddlewares(func(serve runtime.HandlerFunc) runtime.HandlerFunc {
			if handWritten {
				return guardRoute(serve)
			}
			return serve
		}),
		runtime.WithMarshalerOption(runtime.MIMEWildcard, jsonMarshaler{}),
		runtime.WithDisablePathLengthFallback(),
		runtime.WithIncomingHeaderMatcher(func(string) (string, bool) { return "", false }),
		runtime.WithErrorHandler(func(_ context.Context, _ *runtime.ServeMux, _ runtime.Marshaler, w http.ResponseWriter, _ *http.Request, err error) {
			writeError(w, err)
		}),
		runtime.WithRoutingErrorHandler(func(_ context.Context, _ *runtime.ServeMux, _ runtime.Marshaler, w http.ResponseWriter, r *http.Request, status int) {
			writeRoutingError(w, r, status)
		}),
	)
	calls := direct{subjects: subjects, methods: map[string]method{}}
	calls.RegisterService(&tesselv1.Subjects_ServiceDesc, subjects)
	calls.RegisterService(&tesselv1.Admin_ServiceDesc, admin{service: subjects})
	err := errors.Join(
		tesselv1.RegisterAdminHandlerClient(context.Background(), mux, tesselv1.NewAdminClient(calls)),
		tesselv1.RegisterSubjectsHandlerClient(context.Background(), mux, tesselv1.NewSubjectsClient(calls)),
	)
	handWritten = true
	return mux, errors.Join(
		err,
		// These two replace the generated routes, which wrap each page and have errors of their own form.
		mux.HandlePath(http.MethodGet, "/v1/follow/{subject=**}", subjects.serveFollow),
		mux.HandlePath(http.MethodGet, "/v1/feed", subjects.serveFeed),
		mux.HandlePath(http.MethodGet, "/v1/revocations", subjects.serveRevocations),
		mux.HandlePath(http.MethodGet, "/", subjects.serveConsole),
		mux.HandlePath(http.MethodGet, "/console/{file}", subjects.serveConsole),
		health{monitor: subjects.monitor}.route(mux),
		subjects.monitor.route(mux),
	)
}

// startStream sets the headers of an answer that comes bit by bit.
func startStream(w http.ResponseWriter, contentType string) {
	w.Header().Set("Content-Type", contentType)
	// Otherwise nginx holds it back until a buffer is full.
	w.Header().Set("X-Accel-Buffering", "no")
}

// checkQuery refuses the parameters that grpc-gateway would ignore, such as a misspelt filter.
func checkQuery(r *http.Request, req proto.Message, extra ...string) error {
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return refusal.New(refusal.Invalid, "malformed query: %v", err)
	}
	fields := req.ProtoReflect().Descriptor().Fields()
	for name := range query {
		if r.Method != http.MethodGet {
			return refusal.New(refusal.Invalid, "a %s takes its fields in the body, not %.100q in the query", r.Method, name)
		}
		if fields.ByTextName(name) == nil && fields.ByJSONName(name) == nil && !slices.Contains(extra, name) {
			return refusal.New(refusal.Invalid, "unknown query parameter %.100q", name)
		}
	}
	return nil
}

// readQuery fills in a hand-written route's request. extra names the parameters that the route reads itself.
func readQuery(r *http.Request, req proto.Message, extra ...string) error {
	if err := runtime.PopulateQueryParameters(req, r.URL.Query(), utilities.NewDoubleArray(nil)); err != nil {
		return refusal.New(refusal.Invalid, "%v", err)
	}
	return checkQuery(r, req, extra...)
}

// serveFollow writes one page a line. An error after the first page is the last line, as {"error": ...}.
func (s *service) serveFollow(w http.ResponseWriter, r *http.Request, path map[string]string) {
	req := new(tesselv1.ReadJournalRequest)
	if err := readQuery(r, req); err != nil {
		writeError(w, err)
		return
	}
	req.Subject = path["subject"]
	startStream(w, "application/x-ndjson")
	started := false
	err := s.follow(r.Context(), req, func(page *tesselv1.JournalPage) error {
		if err := (jsonMarshaler{}).NewEncoder(w).Encode(page); err != nil {
			return err
		}
		started = true
		return http.NewResponseController(w).Flush()
	})
	if !started {
		writeError(w, err)
		return
	}
	writeJSON(w, map[string]errorBody{"error": bodyOf(refusal.From(err))})
}
