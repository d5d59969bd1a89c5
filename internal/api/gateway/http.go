package gateway

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// newHTTPServer puts the checks that every route needs in front of routes.
// There is no http.ServeMux on the way, since it would tidy subjects' names.
func newHTTPServer(ctx context.Context, routes http.Handler, pages origins, calls *gate, frozen *freezes, log *slog.Logger) *http.Server {
	serve := func(w http.ResponseWriter, r *http.Request) error {
		from := connOf(r.Context())
		if refused := from.proof.allowHTTP(r); refused != nil {
			return refused
		}
		if refused := pages.check(r); refused != nil {
			return refused
		}
		if !isProbe(r) && !from.asksForToken(r) {
			if refused := from.allowOnBoard(r.Header.Values("Authorization")); refused != nil {
				w.Header().Set("WWW-Authenticate", "Bearer")
				return refused
			}
			if refused := from.welcome(); refused != nil {
				return refused
			}
		}
		announceRevocations(w, pages.keys)
		body := &heldBody{from: from}
		defer body.release()
		if err := body.read(w, r); err != nil {
			return err
		}
		if r.Method == http.MethodPost {
			if refused := frozen.check(); refused != nil {
				return refused
			}
		}
		routes.ServeHTTP(timedWriter{w, from}, r.WithContext(context.WithValue(from.proof.introduce(r.Context()), requestKey{}, r)))
		return nil
	}
	return &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("X-Content-Type-Options", "nosniff")
			w.Header().Set("Cache-Control", "no-store")
			from := connOf(r.Context())
			if err := calls.pass(from, isProbe(r) || from.asksForToken(r), func() error { return serve(w, r) }); err != nil {
				// Otherwise the refusal would wait for the rest of the body.
				if r.ContentLength != 0 {
					w.Header().Set("Connection", "close")
					_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(lingerTimeout))
				}
				writeErrorFor(timedWriter{w, from}, r, err)
			}
		}),
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ReadHeaderTimeout: headerTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          slog.NewLogLogger(log.Handler(), slog.LevelWarn),
	}
}

// writeErrorFor tells a feed that resumes of a retryable error as an event, since a browser never reconnects after a status other than 200.
func writeErrorFor(w http.ResponseWriter, r *http.Request, err error) {
	if refused := refusal.From(err); r.URL.Path == "/v1/feed" && r.Header.Get("Last-Event-ID") != "" && refused.Retryable() {
		startStream(w, "text/event-stream")
		writeRefusalEvent(w, refused)
		return
	}
	writeError(w, err)
}

func writeRefusalEvent(w http.ResponseWriter, refused *tesselv1.Refusal) {
	_, _ = io.WriteString(w, "event: refusal\ndata: ")
	writeJSON(w, bodyOf(refused))
	_, _ = io.WriteString(w, "\n")
}

// requestKey finds the *http.Request in a call's context.
type requestKey struct{}

// heldBody counts a request's body against its connection, from its first byte until it is answered.
type heldBody struct {
	io.ReadCloser
	from *conn
	size int
}

func (b *heldBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.size += n
	b.from.hold(n)
	return n, err
}

func (b *heldBody) release() { b.from.hold(-b.size) }

// read takes in the whole body, within the limits of size and time.
func (b *heldBody) read(w http.ResponseWriter, r *http.Request) error {
	if r.ContentLength == 0 {
		return nil
	}
	if r.ContentLength > apiwire.RequestMessageBytes {
		return bodyTooLarge()
	}
	control := http.NewResponseController(w)
	_ = control.SetReadDeadline(time.Now().Add(transferTimeout))
	b.ReadCloser = http.MaxBytesReader(w, r.Body, apiwire.RequestMessageBytes)
	body, err := io.ReadAll(b)
	if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
		return bodyTooLarge()
	}
	if err != nil {
		return refusal.New(refusal.Unavailable, "the body did not arrive whole: %v", err)
	}
	_ = control.SetReadDeadline(time.Time{})
	r.Body = io.NopCloser(bytes.NewReader(body))
	return nil
}

func bodyTooLarge() error {
	return refusal.New(refusal.TooLarge, "the body is over the limit of %d bytes", apiwire.RequestMessageBytes)
}

// timedWriter drops a client that stops reading.
type timedWriter struct {
	http.ResponseWriter
	to *conn
}

func (w timedWriter) Write(p []byte) (written int, _ error) {
	w.to.hold(len(p))
	defer w.to.hold(-len(p))
	for piece := range slices.Chunk(p, writePieceBytes) {
		_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(transferTimeout))
		n, err := w.ResponseWriter.Write(piece)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

func (w timedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
