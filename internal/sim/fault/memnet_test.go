package fault_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/tessel-freight/tessel/internal/sim/fault"
)

func inBubble(t *testing.T, test func(*testing.T, *fault.MemNetwork)) {
	synctest.Test(t, func(t *testing.T) { test(t, fault.NewMemNetwork(1, time.Millisecond, 2*time.Millisecond)) })
}

func TestKillResetsAndRefuses(t *testing.T) {
	inBubble(t, func(t *testing.T, n *fault.MemNetwork) {
		b := n.Boot("b")
		e := connect(t, &n.Cuts, n.Boot("a"), listen(t, b, "b:1"))
		say(t, e.b, "last")
		n.Kill("b")
		hear(t, e.a, "last")
		require.ErrorIs(t, readWithin(t, e.a, moment), io.EOF)
		_, err := e.dial(t.Context())
		require.ErrorIs(t, err, syscall.ECONNREFUSED)
		n.Boot("b")
		_, err = b.Listen("b:1")
		require.ErrorIs(t, err, syscall.ENETDOWN)
	})
}

func TestAResetEndsReadsToo(t *testing.T) {
	inBubble(t, func(t *testing.T, n *fault.MemNetwork) {
		e := connect(t, &n.Cuts, n.Boot("a"), listen(t, n.Boot("b"), "b:1"))
		n.SetDelay("b", "a", time.Hour)
		n.Kill("b")
		time.Sleep(time.Second)
		_, err := e.a.Write([]byte("x"))
		require.ErrorIs(t, err, syscall.ECONNRESET)
		require.ErrorIs(t, readWithin(t, e.a, moment), io.EOF)
	})
}

func TestPowerOffShowsNothingUntilTheNextBoot(t *testing.T) {
	inBubble(t, func(t *testing.T, n *fault.MemNetwork) {
		e := connect(t, &n.Cuts, n.Boot("a"), listen(t, n.Boot("b"), "b:1"))
		say(t, e.b, "lost")
		n.PowerOff("b")
		hearNothing(t, e.a)
		say(t, e.a, "unanswered")
		start := time.Now()
		time.AfterFunc(time.Minute, func() { listen(t, n.Boot("b"), "b:1") })
		_, err := e.dial(t.Context())
		require.NoError(t, err)
		require.GreaterOrEqual(t, time.Since(start), time.Minute)
		require.ErrorIs(t, readWithin(t, e.a, moment), io.EOF)
	})
}

func TestSeedFixesLatencies(t *testing.T) {
	run := func(seed uint64) (took time.Duration) {
		synctest.Test(t, func(t *testing.T) {
			n, start := fault.NewMemNetwork(seed, 0, time.Second), time.Now()
			e := connect(t, &n.Cuts, n.Boot("a"), listen(t, n.Boot("b"), ":0"))
			say(t, e.a, "x")
			hear(t, e.b, "x")
			took = time.Since(start)
		})
		return took
	}
	require.Equal(t, run(1), run(1))
	require.NotEqual(t, run(1), run(2))
}

func TestGRPCWorksInMemory(t *testing.T) {
	inBubble(t, func(t *testing.T, n *fault.MemNetwork) {
		server, l := grpc.NewServer(), listen(t, n.Boot("b"), "b:1")
		grpc_health_v1.RegisterHealthServer(server, health.NewServer())
		go func() { _ = server.Serve(l) }()
		defer server.Stop()
		conn, err := grpc.NewClient("passthrough:///b:1",
			grpc.WithContextDialer(n.Boot("a").Dial), grpc.WithTransportCredentials(insecure.NewCredentials()))
		require.NoError(t, err)
		defer conn.Close()
		check := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			_, err := grpc_health_v1.NewHealthClient(conn).Check(ctx, &grpc_health_v1.HealthCheckRequest{})
			return err
		}
		require.NoError(t, check())
		n.CutBoth("a", "b")
		require.Error(t, check())
		n.HealAll()
		require.NoError(t, check())
	})
}

func TestHTTPWorksInMemory(t *testing.T) {
	inBubble(t, func(t *testing.T, n *fault.MemNetwork) {
		server, l := &http.Server{Handler: http.NotFoundHandler()}, listen(t, n.Boot("b"), "b:80")
		go func() { _ = server.Serve(l) }()
		defer server.Close()
		client := http.Client{Transport: &http.Transport{
			DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return n.Boot("a").Dial(ctx, address) },
		}}
		defer client.CloseIdleConnections()
		for range 3 {
			response, err := client.Get("http://b/")
			require.NoError(t, err)
			_, err = io.Copy(io.Discard, response.Body)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, http.StatusNotFound, response.StatusCode)
		}
	})
}

func TestOnlyWallTimeJumps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clock := fault.NewClock(fault.NewFakeClock())
		start := clock.Now()
		clock.Jump(-time.Hour)
		time.Sleep(time.Minute)
		require.Equal(t, -59*time.Minute, clock.Now().Sub(start))
		require.Equal(t, time.Minute, clock.Uptime())
	})
}
