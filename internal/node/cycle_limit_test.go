package node_test

import (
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
)

// Each message makes 500, for two rounds, and then the cycle ends by itself.
func TestACycleThatSendsMoreThanItTakesJamsVisiblyAndLosesNothing(t *testing.T) {
	longtest.Only(t)
	type tally struct{ Taken, Sent int }
	build := func(fanOut int) (*tessel.Kind[tally], *tessel.CommandType[int, tessel.None]) {
		box := tessel.Define[tally]("box")
		took := tessel.Event(box, "took", func(s *tally, sent int) { s.Taken, s.Sent = s.Taken+1, s.Sent+sent })
		var echo *tessel.CommandType[int, tessel.None]
		echo = tessel.Command(box, "echo", func(d *tessel.Decision, _ tally, rounds int) error {
			sent := fanOut * min(rounds, 1)
			for range sent {
				echo.Tell(d, d.Subject(), rounds-1)
			}
			took.Record(d, sent)
			return nil
		})
		return box, echo
	}
	synctest.Test(t, func(t *testing.T) {
		const subject = "s/box/a"
		box, echo := build(500)
		s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
		s.Adjust = func(cfg *node.Config) { cfg.Shards, cfg.Kinds = 1, []kind.Hosted{box.Hosted()} }
		c := s.Found().Client()
		_, _, err := echo.Send(t.Context(), c, subject, 2)
		require.NoError(t, err)
		time.Sleep(time.Minute)
		require.Positive(t, describe(t, c, subject).UndeliveredCount)
		s.Await("the jam to show", func(status *tesselv1.SiteStatus) bool { return status.Stalled.GetStuckQueues() > 0 })

		servers := s.Servers()
		s.Kill(servers...)
		box, _ = build(0)
		s.Start(servers...)
		s.Await("the cycle to end", func(*tesselv1.SiteStatus) bool {
			d := describe(t, c, subject)
			return d.UndeliveredCount == 0 && d.InboxCount == 0 && d.ParkedCount == 0
		})
		counts, _, err := box.Load(t.Context(), c, subject)
		require.NoError(t, err)
		require.Equal(t, 1+counts.Sent, counts.Taken)
	})
}
