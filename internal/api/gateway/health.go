package gateway

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/grpc/codes"
	healthv1 "google.golang.org/grpc/health/grpc_health_v1"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

const (
	// livenessService is to gRPC's health check what /healthz is to HTTP, and stoppingService what /safe-to-stop is. The other names are as /readyz.
	livenessService = "liveness"
	stoppingService = "safe-to-stop"
	watchEvery      = time.Second
)

// health answers the probes of orchestrators and load balancers.
type health struct {
	healthv1.UnimplementedHealthServer
	monitor *Monitor
}

func (h health) ready() error {
	if h.monitor == nil {
		return nil
	}
	return h.monitor.Ready()
}

func (h health) stoppable() error {
	if h.monitor == nil || h.monitor.Stoppable == nil {
		return nil
	}
	return h.monitor.Stoppable()
}

func (h health) route(mux *runtime.ServeMux) (err error) {
	for path, check := range map[string]func() error{"/healthz": func() error { return nil }, "/readyz": h.ready, "/safe-to-stop": h.stoppable} {
		serve := func(w http.ResponseWriter, _ *http.Request, _ map[string]string) {
			if err := check(); err != nil {
				writeError(w, err)
				return
			}
			w.Header().Set("Content-Type", "application/json")
			_, _ = io.WriteString(w, `{"status":"ok"}`+"\n")
		}
		err = errors.Join(err, mux.HandlePath(http.MethodGet, path, serve), mux.HandlePath(http.MethodHead, path, serve))
	}
	return err
}

func (h health) statusOf(service string) healthv1.HealthCheckResponse_ServingStatus {
	switch service {
	case livenessService:
	case stoppingService:
		if h.stoppable() != nil {
			return healthv1.HealthCheckResponse_NOT_SERVING
		}
	case "", tesselv1.Subjects_ServiceDesc.ServiceName, tesselv1.Admin_ServiceDesc.ServiceName:
		if h.ready() != nil {
			return healthv1.HealthCheckResponse_NOT_SERVING
		}
	default:
		return healthv1.HealthCheckResponse_SERVICE_UNKNOWN
	}
	return healthv1.HealthCheckResponse_SERVING
}

// Check is gRPC's standard health check.
func (h health) Check(_ context.Context, req *healthv1.HealthCheckRequest) (*healthv1.HealthCheckResponse, error) {
	now := h.statusOf(req.Service)
	if now == healthv1.HealthCheckResponse_SERVICE_UNKNOWN {
		return nil, grpcstatus.Error(codes.NotFound, "unknown service")
	}
	return &healthv1.HealthCheckResponse{Status: now}, nil
}

// Watch sends the status at once, and whenever it changes.
func (h health) Watch(req *healthv1.HealthCheckRequest, stream healthv1.Health_WatchServer) error {
	for told := healthv1.HealthCheckResponse_UNKNOWN; ; {
		if now := h.statusOf(req.Service); now != told {
			if err := stream.Send(&healthv1.HealthCheckResponse{Status: now}); err != nil {
				return err
			}
			told = now
		}
		if !syncx.Sleep(stream.Context(), watchEvery) {
			return stream.Context().Err()
		}
	}
}
