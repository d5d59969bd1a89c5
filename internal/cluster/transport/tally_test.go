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

func TestAServerThatWentBackWithItsMemoryLearnsOfItAndLinksNoMore(t *testing.T) {
	for _, names := range [][]string{{"a", "b"}, {"b", "a"}} {
		simulate(t, 1, names, func(s *site) {
			told := make(chan error, 1)
			n := s.startOn(names[0], transport.Config{Cluster: "c", Name: names[0], WentBack: func(err error) { told <- err }})
			other := s.start(names[1])
			for number := range uint64(3) {
				sleep(time.Second)
				for _, send := range []func(string, transport.Channel, []byte) bool{n.Send, n.Offer, n.SendNow, n.OfferAnswer} {
					require.True(s.t, send(names[1], gated+1, make([]byte, 1<<(9*number))))
				}
				sleep(time.Duration(number) * 100 * ms)
				n.Snapshot()()
			}
			sleep(time.Second)
			require.Empty(s.t, told, "it only lost links and frames")

			rollBack := n.Snapshot()
			s.requireDelivery(n, names[1], other)
			rollBack()
			sleep(2 * time.Second)
			require.Len(s.t, told, 1)
			require.True(s.t, other.Silent(names[0]))
		})
	}
}

// shiftingClock is that of a virtual machine.
type shiftingClock struct {
	env.Clock
	shift atomic.Int64
	// gain is in millionths.
	gain time.Duration
}

func (c *shiftingClock) Uptime() time.Duration {
	now := c.Clock.Uptime()
	return time.Hour + now + now/1e6*c.gain + time.Duration(c.shift.Load())
}

type virtualServer struct {
	*node
	clock  *shiftingClock
	told   chan error
	doubts *atomic.Int32
}

func (s *site) startVirtual(name string, gain time.Duration) virtualServer {
	v := virtualServer{clock: &shiftingClock{Clock: fault.NewFakeClock(), gain: gain}, told: make(chan error, 1), doubts: new(atomic.Int32)}
	v.node = s.startOn(name, transport.Config{Cluster: "c", Name: name, Env: env.Env{Clock: v.clock}, WentBack: func(err error) { v.told <- err }, Unvouched: func() { v.doubts.Add(1) }})
	return v
}

// snapshot takes the clock back too.
func (v virtualServer) snapshot() (rollBack func()) {
	uptime, rollBackMesh := v.clock.Uptime(), v.Snapshot()
	return func() {
		v.clock.shift.Add(int64(uptime - v.clock.Uptime()))
		rollBackMesh()
	}
}

// rollBackBehind has a talk with b while c is away, and then go back. b ends, and c returns.
func rollBackBehind(t *testing.T, linkedFor time.Duration, restarts bool) {
	simulate(t, 1, []string{"a", "b", "c"}, func(s *site) {
		a, b, c := s.startVirtual("a", 0), s.start("b"), s.start("c")
		sleep(linkedFor)
		s.CutBoth("c", fault.Anyone)
		rollBack := a.snapshot()
		s.requireDelivery(a.node, "b", b)
		sleep(500 * ms)
		require.NoError(s.t, b.Close())
		rollBack()
		a.doubts.Store(0)
		if restarts {
			require.NoError(s.t, c.Close())
			c = s.start("c")
		}
		s.HealAll()
		for range 200 {
			require.False(s.t, c.Send("a", gated+1, nil) && (!restarts || a.doubts.Load() == 0), "it goes on")
			sleep(10 * ms)
		}
		require.True(s.t, len(a.told) == 1 || restarts && a.doubts.Load() > 0)
	})
}

func TestAServerThatWentBackIsNoticedByOneThatWasAwaySinceTheSnapshot(t *testing.T) {
	rollBackBehind(t, 100*ms, false)
	rollBackBehind(t, 10*time.Minute, false) // Drift since the hello would explain the loss.
}

func TestAServerThatWentBackIsNoticedByOneThatHasRestarted(t *testing.T) {
	rollBackBehind(t, time.Second, true)
}

func TestAServerThatWasOnlyAwayHasNotGoneBack(t *testing.T) {
	simulate(t, 1, pair, func(s *site) {
		a, b := s.startVirtual("a", -500), s.startVirtual("b", 500)
		for _, away := range []time.Duration{time.Second, 10 * time.Minute} {
			sleep(3 * time.Second)
			s.CutBoth("a", "b")
			sleep(away)
			s.HealAll()
			sleep(time.Second)
			s.requireDelivery(a.node, "b", b.node)
		}
		require.Empty(s.t, a.told)
		require.Empty(s.t, b.told)
	})
}

func TestAClockThatLeapsRestartsNoServerThatHasKeptALink(t *testing.T) {
	simulate(t, 1, []string{"a", "b", "c"}, func(s *site) {
		all := []virtualServer{s.startVirtual("a", 0), s.startVirtual("b", 0), s.startVirtual("c", 0)}
		sleep(3 * time.Second)
		s.CutBoth("c", fault.Anyone)
		sleep(time.Second)
		all[2].clock.shift.Add(int64(time.Minute))
		s.HealAll()
		sleep(2 * time.Second)
		for _, v := range all {
			require.Empty(s.t, v.told)
		}
		s.requireDelivery(all[2].node, "a", all[0].node)
	})
}

func TestARestartedServerIsLinkedWithoutAWait(t *testing.T) {
	simulate(t, 1, []string{"a", "b", "c"}, func(s *site) {
		a, b, c := s.startVirtual("a", 0), s.startVirtual("b", 0), s.start("c")
		sleep(time.Second)
		require.NoError(s.t, c.Close())
		sleep(time.Second)
		doubts := a.doubts.Load() + b.doubts.Load()
		c = s.start("c")
		for began := time.Now(); !c.Send("a", gated+1, nil); sleep(ms) {
			require.Less(s.t, time.Since(began), 30*ms)
		}
		require.Equal(s.t, doubts, a.doubts.Load()+b.doubts.Load())
	})
}
