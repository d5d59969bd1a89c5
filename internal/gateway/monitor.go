package gateway

import (
	"errors"
	"net/http"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// Monitor is how a server shows itself to those who watch it. A nil one shows nothing.
type Monitor struct {
	Requests interface {
		Begin() time.Time
		End(began time.Time, receipt *tesselv1.Receipt)
	}
	Metrics http.Handler
	// Ready says why callers should go to another server, if they should.
	Ready func() error
}

func (m *Monitor) begin() time.Time {
	if m == nil {
		return time.Time{}
	}
	return m.Requests.Begin()
}

func (m *Monitor) end(began time.Time, receipt *tesselv1.Receipt) *tesselv1.Receipt {
	if m != nil {
		m.Requests.End(began, receipt)
	}
	return receipt
}

func (m *Monitor) route(mux *runtime.ServeMux) error {
	if m == nil {
		return nil
	}
	return errors.Join(
		mux.HandlePath(http.MethodGet, "/metrics", func(w http.ResponseWriter, r *http.Request, _ map[string]string) { m.Metrics.ServeHTTP(w, r) }),
		mux.HandlePath(http.MethodGet, "/readyz", func(w http.ResponseWriter, r *http.Request, path map[string]string) {
			if err := m.Ready(); err != nil {
				writeError(w, err)
				return
			}
			serveHealth(w, r, path)
		}),
	)
}
