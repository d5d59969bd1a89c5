package transport_test

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/cluster/transport"
	"github.com/tessel-freight/tessel/internal/platform/env"
)

// resolver fails the lookups of one address while it is broken, each after a delay.
type resolver struct {
	env.Network
	address string
	delay   time.Duration
	broken  atomic.Bool
	failed  atomic.Int64
}

func (r *resolver) Dial(ctx context.Context, address string) (net.Conn, error) {
	if address != r.address || !r.broken.Load() {
		return r.Network.Dial(ctx, address)
	}
	r.failed.Add(1)
	select {
	case <-time.After(r.delay):
	case <-ctx.Done():
	}
	return nil, &net.OpError{Op: "dial", Net: "tcp", Err: &net.DNSError{Name: address, Err: "no such host"}}
}

func TestANameThatDoesNotResolveIsLookedUpWithPausesAndNamed(t *testing.T) {
	for name, delay := range map[string]time.Duration{"at once": 0, "never answered": time.Hour} {
		t.Run(name, func(t *testing.T) {
			linked(t, pair, func(s *site, _ []*node) {
				names := &resolver{Network: s.Boot("w"), address: "b:7", delay: delay}
				names.broken.Store(true)
				worker := s.startOn("w", transport.Config{Cluster: "c", Name: "w", Env: env.Env{Net: names}})
				sleep(10 * time.Second)
				early := names.failed.Load()
				sleep(time.Minute)
				require.LessOrEqual(s.t, names.failed.Load()-early, int64(30))
				require.Contains(s.t, worker.logged(), `"a peer's address does not resolve" peer=b address=b:7 reason="lookup b:7: no such host"`)
				require.LessOrEqual(s.t, strings.Count(worker.logged(), "does not resolve"), 8)
				require.False(s.t, worker.Silent("b"), "a relay still reaches it")

				s.PowerOff("a")
				sleep(time.Second)
				require.True(s.t, worker.Silent("b"))
				names.broken.Store(false)
				sleep(4200 * ms)
				require.False(s.t, worker.Silent("b"))
			})
		})
	}
}

func TestARelayWhoseNameDoesNotResolveIsLookedUpWithPausesToo(t *testing.T) {
	linked(t, pair, func(s *site, _ []*node) {
		names := &resolver{Network: s.Boot("w"), address: "a:7"}
		s.startOn("w", transport.Config{Cluster: "c", Name: "w", Env: env.Env{Net: names}})
		sleep(time.Second)
		names.broken.Store(true)
		s.PowerOff("b")
		sleep(time.Minute)
		require.InDelta(s.t, 30, names.failed.Load(), 10)
	})
}

func TestANewAddressIsDialledAtOnceThoughTheOldOneDidNotResolve(t *testing.T) {
	linked(t, []string{"a"}, func(s *site, _ []*node) {
		names := &resolver{Network: s.Boot("w"), address: "typo:7"}
		names.broken.Store(true)
		s.servers = map[string]string{"a": "typo:7"}
		worker := s.startOn("w", transport.Config{Cluster: "c", Name: "w", Env: env.Env{Net: names}})
		sleep(10 * time.Second)
		worker.SetPeers(map[string]string{"a": "a:7"})
		sleep(150 * ms)
		require.False(s.t, worker.Silent("a"))
	})
}
