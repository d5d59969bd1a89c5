package transport_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/cluster/transport"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

func TestUnheardNameIsSilentOnlyAfterTheLimit(t *testing.T) {
	simulate(t, 1, pair, func(s *site) {
		a := s.start("a")
		sleep(transport.SilenceLimit - 20*ms)
		require.False(s.t, a.Silent("b") || a.Silent("nobody"))
		sleep(30 * ms)
		require.True(s.t, a.told("b", silent) && a.Silent("nobody"))
		require.False(s.t, a.Silent("a"))
	})
}

func TestCutIsASilenceUntilItHeals(t *testing.T) {
	for name, cut := range map[string]func(*site){
		"both ways":  func(s *site) { s.CutBoth("a", "b") },
		"from lower": func(s *site) { s.Cut("a", "b") },
		"to lower":   func(s *site) { s.Cut("b", "a") },
	} {
		t.Run(name, func(t *testing.T) {
			linked(t, pair, func(s *site, n []*node) {
				cut(s)
				sleep(280 * ms)
				require.False(s.t, n[0].Silent("b") || n[1].Silent("a"))
				sleep(190 * ms)
				require.True(s.t, n[0].told("b", silent) && n[1].told("a", silent))
				sleep(10 * time.Second)
				require.True(s.t, n[0].Silent("b") && n[1].Silent("a"))
				s.HealAll()
				sleep(120 * ms)
				require.False(s.t, n[0].Silent("b") || n[1].Silent("a"))
				s.requireDelivery(n[0], "b", n[1])
			})
		})
	}
}

func TestAOneWayCutIsASilenceThoughFramesKeepComing(t *testing.T) {
	linked(t, pair, func(s *site, n []*node) {
		s.Cut("a", "b")
		for range 94 {
			n[1].send("a", 1)
			sleep(5 * ms)
		}
		require.True(s.t, n[0].told("b", silent))
	})
}

func TestKilledServerIsSilentAtOnce(t *testing.T) {
	linked(t, trio, func(s *site, n []*node) {
		old := n[0].peer("b").Boot
		s.Kill("b")
		sleep(5 * ms)
		require.True(s.t, n[0].told("b", silent))
		b := s.start("b")
		sleep(10 * ms)
		require.True(s.t, n[0].told("b", func(p transport.Peer) bool { return !p.Silent && p.Boot != old }))
		s.requireDelivery(n[0], "b", b)
	})
}

func TestAWorkerIsSuspectedByHowMuchItSentAndNotByHowEvenly(t *testing.T) {
	for name, load := range map[string]struct {
		frames int
		every  time.Duration
		busy   bool
	}{"steady": {1, 10 * ms, true}, "in bursts": {10, 100 * ms, true}, "idle": {3, 200 * ms, false}} {
		t.Run(name, func(t *testing.T) {
			linked(t, pair, func(s *site, n []*node) {
				worker := s.start("worker")
				sleep(100 * ms)
				for range time.Second / load.every {
					for range load.frames {
						require.True(s.t, worker.Offer("a", numbers, make([]byte, 8)))
					}
					sleep(load.every)
				}
				s.PowerOff("worker")
				sleep(100 * ms)
				require.Equal(s.t, load.busy, n[0].Suspect("worker"))
				require.Equal(s.t, load.busy, n[1].Suspect("worker"))
			})
		})
	}
}

func TestAWorkerThatStallsInOneBurstOfWorkIsNoSuspect(t *testing.T) {
	linked(t, pair, func(s *site, n []*node) {
		worker := s.start("worker")
		sleep(time.Second)
		for range 30 {
			for range 4 {
				require.True(s.t, worker.Offer("a", numbers, make([]byte, 8)))
			}
			sleep(10 * ms)
		}
		s.PowerOff("worker")
		sleep(200 * ms)
		require.False(s.t, n[0].Suspect("worker") || n[1].Suspect("worker"))
	})
}

func TestSilentWorkerIsForgotten(t *testing.T) {
	linked(t, pair, func(s *site, n []*node) {
		s.start("worker")
		sleep(100 * ms)
		old := n[0].peer("worker").Generation
		s.PowerOff("worker")
		sleep(370 * ms)
		_, known := n[0].Peer("worker")
		require.False(s.t, known)
		require.True(s.t, n[0].told("worker", silent))
		s.start("worker")
		sleep(20 * ms)
		require.Greater(s.t, n[0].peer("worker").Generation, old)
	})
}

func TestBlockedHandlerIsNotASilence(t *testing.T) {
	linked(t, pair, func(s *site, n []*node) {
		before := n[0].peer("b").Generation
		n[0].Send("b", gated, nil)
		sleep(5 * time.Second)
		close(n[1].gate)
		s.requireDelivery(n[0], "b", n[1])
		require.False(s.t, n[0].told("b", silent) || n[1].told("a", silent))
		require.Equal(s.t, before, n[0].peer("b").Generation)
	})
}

func TestNewLinkWaitsForABlockedHandler(t *testing.T) {
	linked(t, pair, func(s *site, n []*node) {
		worker := s.start("worker")
		sleep(100 * ms)
		worker.Send("a", gated, nil)
		sleep(10 * ms)
		s.Kill("worker")
		sleep(time.Second)
		worker = s.start("worker")
		sleep(100 * ms)
		require.True(s.t, worker.send("a", 1))
		sleep(100 * ms)
		early := len(n[0].arrivals())
		close(n[0].gate)
		sleep(10 * ms)
		require.Zero(s.t, early)
		require.Len(s.t, n[0].arrivals(), 1)
	})
}

// freezingClock stops whoever reads it next, as a frozen process's detector would stop.
type freezingClock struct {
	env.Clock
	freeze atomic.Int64
}

func (c *freezingClock) Uptime() time.Duration {
	time.Sleep(time.Duration(c.freeze.Swap(0)))
	return c.Clock.Uptime()
}

func TestOwnFreezeIsNotAPeersSilence(t *testing.T) {
	simulate(t, 1, pair, func(s *site) {
		clock := &freezingClock{Clock: fault.NewFakeClock()}
		a := s.startOn("a", transport.Config{Cluster: "c", Name: "a", Env: env.Env{Clock: clock}})
		b := s.start("b")
		sleep(100 * ms)
		s.CutBoth("a", "b")
		clock.freeze.Store(int64(5 * time.Second))
		sleep(5*time.Second + 50*ms)
		require.True(s.t, b.Silent("a"))
		s.HealAll()
		sleep(time.Second)
		require.False(s.t, a.told("b", silent))
		s.requireDelivery(a, "b", b)
	})
}
