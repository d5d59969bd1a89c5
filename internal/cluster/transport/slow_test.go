package transport_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/cluster/transport"
	"github.com/tessel-freight/tessel/internal/pki/pkitest"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// overSlowLink links the server a and the worker w.
func overSlowLink(t *testing.T, secure bool, test func(s *site, a, w *node)) {
	simulate(t, 1, []string{"a"}, func(s *site) {
		authority := pkitest.New(s.t)
		start := func(name string) *node {
			cfg := transport.Config{Cluster: "c", Site: "yard", Name: name, Env: env.Env{Net: fault.SlowNet{Network: s.Boot(name)}}}
			if secure {
				cfg.Keys = authority.Keys(authority.Issue(server(name)))
			}
			return s.startOn(name, cfg)
		}
		a, w := start("a"), start("w")
		sleep(time.Second)
		test(s, a, w)
	})
}

// One TLS record takes 330 ms.
func TestLargeFramesCrossASlowLinkWithTLS(t *testing.T) {
	overSlowLink(t, true, func(s *site, a, w *node) {
		require.True(s.t, w.Send("a", numbers, make([]byte, 200_000)))
		require.True(s.t, a.Send("w", numbers, make([]byte, 200_000)))
		sleep(5 * time.Second)
		require.Len(s.t, a.arrivals(), 1)
		require.Len(s.t, w.arrivals(), 1)
	})
}

// The word that the worker hears again waits behind the frame.
func TestALargeFrameCrossesASlowLinkThoughItsSenderHeardNothingForAMoment(t *testing.T) {
	overSlowLink(t, false, func(s *site, a, w *node) {
		s.Cut("a", "w")
		sleep(160 * ms)
		require.True(s.t, w.Send("a", numbers, make([]byte, 200_000)))
		s.Heal("a", "w")
		sleep(5 * time.Second)
		require.Len(s.t, a.arrivals(), 1)
	})
}
