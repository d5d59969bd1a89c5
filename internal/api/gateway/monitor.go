package gateway

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/reply"
)

// Monitor is how a server shows itself to those who watch it. A nil one shows nothing.
type Monitor struct {
	Requests interface {
		End(began time.Time, replies []reply.Reply)
	}
	Metrics http.Handler
	// StrayReport is told of each report that matches no saved release. It may be nil.
	StrayReport func(subject string, report *tesselv1.Report)
	// Profile gives one of the process's profiles. Only the processor's takes a span.
	Profile func(ctx context.Context, name string, span time.Duration, debug int) ([]byte, error)
	// Ready says why callers should go to another server, if they should.
	Ready func() error
	// Stoppable says why the site needs this server just now, if it does. It may be nil.
	Stoppable func() error
}

func (m *Monitor) begin() time.Time {
	if m == nil {
		return time.Time{}
	}
	return time.Now()
}

func (m *Monitor) end(began time.Time, replies []reply.Reply) {
	if m != nil {
		m.Requests.End(began, replies)
	}
}

func (m *Monitor) noteStray(subject string, report *tesselv1.Report) {
	if m != nil && m.StrayReport != nil {
		m.StrayReport(subject, report)
	}
}

func (m *Monitor) route(mux *runtime.ServeMux) error {
	if m == nil {
		return nil
	}
	return errors.Join(
		mux.HandlePath(http.MethodGet, "/metrics", func(w http.ResponseWriter, r *http.Request, _ map[string]string) { m.Metrics.ServeHTTP(w, r) }),
		mux.HandlePath(http.MethodGet, "/debug/pprof/{name}", m.serveProfile),
	)
}

const maxProfileSeconds = 300

// serveProfile takes the paths and parameters that go tool pprof uses.
func (m *Monitor) serveProfile(w http.ResponseWriter, r *http.Request, path map[string]string) {
	seconds, badSpan := strconv.Atoi(cmp.Or(r.URL.Query().Get("seconds"), "30"))
	debug, badDebug := strconv.Atoi(cmp.Or(r.URL.Query().Get("debug"), "0"))
	if badSpan != nil || badDebug != nil || seconds < 1 || seconds > maxProfileSeconds {
		writeError(w, refusal.New(refusal.Invalid, "seconds must be from 1 to %d, and debug a whole number", maxProfileSeconds))
		return
	}
	profile, err := m.Profile(r.Context(), path["name"], time.Duration(seconds)*time.Second, debug)
	if err != nil {
		writeError(w, refusal.From(err))
		return
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	_, _ = w.Write(profile)
}
