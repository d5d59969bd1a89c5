package node_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

func TestAFailedHandlerRunsAgainThoughAClockWasAhead(t *testing.T) {
	longtest.Only(t)
	for name, ahead := range map[string]time.Duration{"control": 0, "a month ahead for half a second": 30 * 24 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { failOnceWithClocksAhead(t, ahead) })
		})
	}
}

func failOnceWithClocksAhead(t *testing.T, ahead time.Duration) {
	var broken atomic.Bool
	var runs atomic.Int32
	k := tessel.Define[int]("k")
	act := tessel.Action(k, "act", func(*tessel.Decision, int, tessel.Outcome[int]) {
		runs.Add(1)
		if broken.Load() {
			panic("old code")
		}
	})
	start := tessel.Command(k, "start", func(d *tessel.Decision, _ int, _ int) error { act.Owe(d, 1); return nil })
	bound, err := k.Bind(act.With(tessel.Performer[int]{Do: func(context.Context, tessel.Call[int]) ([]byte, error) { return nil, nil }}))
	require.NoError(t, err)

	s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
	var clocks []*fault.Clock
	s.Adjust = func(cfg *node.Config) {
		clock := fault.NewClock(cfg.Env.Clock)
		cfg.Shards, cfg.Env.Clock, cfg.Kinds, clocks = 1, clock, []kind.Hosted{bound.Hosted()}, append(clocks, clock)
	}
	caller := s.Found().Client()
	jump := func(by time.Duration) {
		for _, clock := range clocks {
			clock.Jump(by)
		}
	}
	broken.Store(true)
	jump(ahead)
	_, _, err = start.Send(t.Context(), caller, "s/k/one", 0)
	require.NoError(t, err)
	time.Sleep(500 * time.Millisecond)
	require.EqualValues(t, 1, runs.Load())
	jump(-ahead)
	broken.Store(false)
	time.Sleep(11 * time.Minute)
	require.EqualValues(t, 2, runs.Load(), "runs of the outcome handler")
}

func warns(text string) func(*tesselv1.SiteStatus) bool {
	return func(status *tesselv1.SiteStatus) bool {
		return strings.Contains(strings.Join(status.Warnings, "\n"), text)
	}
}

func TestAnUndeliveredMessageShowsWithItsReason(t *testing.T) {
	t.Parallel()
	box := tessel.Define[int]("box")
	keep := tessel.Command(box, "keep", func(*tessel.Decision, int, int) error { return nil })
	pass := tessel.Command(box, "pass", func(d *tessel.Decision, _ int, _ int) error {
		keep.Tell(d, "west/box/b", 0)
		keep.Tell(d, "wset/box/b", 0)
		return nil
	})
	synctest.Test(t, func(t *testing.T) {
		net := nodetest.NewNetwork(1)
		east, west := nodetest.NewSite(t, net, "east", 3), nodetest.NewSite(t, net, "west", 3)
		east.Adjust = func(cfg *node.Config) {
			cfg.Kinds = []kind.Hosted{box.Hosted()}
			cfg.Others = map[string]node.OtherSite{"west": {Servers: west.Founders, Shards: nodetest.Shards}}
		}
		c := east.Found().Client()
		_, _, err := pass.Send(t.Context(), c, "east/box/a", 0)
		require.NoError(t, err)
		east.Await("a warning", warns("2 queues of messages do not move (such as from east/box/a to west/box/b: shard"))
		d, err := c.API().Describe(t.Context(), &tesselv1.DescribeRequest{Subject: "east/box/a"})
		require.NoError(t, err)
		require.EqualValues(t, 2, d.UndeliveredCount)
		require.Contains(t, d.Undelivered[0].Reason, "of west has no leader")
		require.Contains(t, d.Undelivered[1].Reason, `the site "wset" is not in the config`)

		west.Found()
		east.Await("one warning to end", warns("a queue of messages does not move (from east/box/a to wset/box/b"))
	})
}

func TestWorkThatNoHostCanRunShows(t *testing.T) {
	t.Parallel()
	var broken atomic.Bool
	box, other := tessel.Define[int]("box"), tessel.Define[int]("other")
	noted := tessel.Event(box, "noted", func(*int, int) {
		if broken.Load() {
			panic("a bug")
		}
	})
	keep := tessel.Command(other, "keep", func(*tessel.Decision, int, int) error { return nil })
	tell := tessel.Command(box, "tell", func(d *tessel.Decision, _ int, _ int) error { keep.Tell(d, "s/other/b", 0); return nil })
	start := tessel.Command(box, "start", func(d *tessel.Decision, _ int, _ int) error {
		noted.Record(d, 0)
		tell.Tell(d, "s/box/teller", 0)
		tell.Schedule(d, "later", d.Now().Add(20*time.Second), 0)
		return nil
	})
	synctest.Test(t, func(t *testing.T) {
		s, kinds := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3), []kind.Hosted{box.Hosted()}
		s.Adjust = func(cfg *node.Config) { cfg.Kinds = kinds }
		deploy := func(buggy bool) {
			all := s.Servers()
			s.Kill(all...)
			broken.Store(buggy)
			s.Start(all...)
		}
		_, _, err := start.Send(t.Context(), s.Found().Client(), "s/box/a", 0)
		require.NoError(t, err)
		s.Await("a warning of the message", warns(`s/other/b: no running host has the kind "other"`))

		kinds = append(kinds, other.Hosted())
		deploy(true)
		s.Await("a warning of the timer", warns("a subject cannot run (s/box/a: entry 1 of s/box/a cannot be applied"))

		deploy(false)
		time.Sleep(5 * time.Second)
		require.Empty(t, s.AwaitHealth().Warnings)
		require.Empty(t, describe(t, s.Client(), "s/box/a").Timers)
	})
}
