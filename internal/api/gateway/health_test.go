package gateway_test

import (
	"io"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	healthv1 "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/gateway"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/node/metrics"
)

func TestStandardProbesTellLivenessFromReadiness(t *testing.T) {
	var draining atomic.Bool
	w := newWeb(t, func(config *gateway.Config) {
		config.Monitor = &gateway.Monitor{Ready: func() error {
			if draining.Load() {
				return refusal.New(refusal.Unavailable, "draining")
			}
			return nil
		}}
	})
	conn, err := grpc.NewClient(w.address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer conn.Close()
	probe := healthv1.NewHealthClient(conn)
	watch, err := probe.Watch(t.Context(), new(healthv1.HealthCheckRequest))
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, w.do("HEAD /readyz", "").status)
	for _, want := range []healthv1.HealthCheckResponse_ServingStatus{healthv1.HealthCheckResponse_SERVING, healthv1.HealthCheckResponse_NOT_SERVING} {
		watched, err := watch.Recv()
		require.NoError(t, err)
		checked, err := probe.Check(t.Context(), new(healthv1.HealthCheckRequest))
		require.NoError(t, err)
		require.Equal(t, []any{want, want}, []any{watched.Status, checked.Status})
		draining.Store(true)
	}
	require.Equal(t, http.StatusServiceUnavailable, w.do("HEAD /readyz", "").status)
	require.Equal(t, http.StatusOK, w.do("HEAD /healthz", "").status)
	alive, err := probe.Check(t.Context(), &healthv1.HealthCheckRequest{Service: "liveness"})
	require.NoError(t, err)
	require.Equal(t, healthv1.HealthCheckResponse_SERVING, alive.Status)
	_, err = probe.Check(t.Context(), &healthv1.HealthCheckRequest{Service: "other"})
	require.Equal(t, codes.NotFound, status.Code(err))
}

func (r *rig) requireProbesAnswered() {
	r.Helper()
	conn := r.dial()
	_, _ = io.WriteString(conn, "GET /healthz HTTP/1.1\r\nHost: a\r\n\r\n")
	require.Equal(r, "200 ", r.answer(conn))
	_, err := healthv1.NewHealthClient(r.conn).Check(r.Context(), new(healthv1.HealthCheckRequest))
	require.NoError(r, err)
}

func TestProbesAreAnsweredHoweverManyFollow(t *testing.T) {
	inRig(t, func(r *rig) {
		r.site.Run(&tesselv1.SendRequest{Subject: tractor, RequestId: "1"})
		r.gateway.TakeAllCalls()
		defer r.gateway.FreeAllCalls()
		_, err := r.api.Describe(r.Context(), &tesselv1.DescribeRequest{Subject: tractor})
		r.requireCode(refusal.Overloaded, err)
		r.requireProbesAnswered()
	})
}

func TestProfilesAreServed(t *testing.T) {
	w := newWeb(t, func(config *gateway.Config) { config.Monitor = &gateway.Monitor{Profile: metrics.Profile} })
	require.Contains(t, w.do("GET /debug/pprof/goroutine?debug=1", "").body, "TestProfilesAreServed")
	const gzip = "\x1f\x8b"
	require.Equal(t, gzip, w.do("GET /debug/pprof/heap", "").body[:2])
	require.Equal(t, gzip, w.do("GET /debug/pprof/profile?seconds=1", "").body[:2])
	w.requireError(w.do("GET /debug/pprof/profile?seconds=9999", ""), http.StatusBadRequest, refusal.Invalid)
	w.requireError(w.do("GET /debug/pprof/nothing", ""), http.StatusNotFound, refusal.NotFound)
}
