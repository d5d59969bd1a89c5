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
	"github.com/tessel-freight/tessel/internal/platform/knownbug"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
)

// Each message makes 500, for two rounds, and then the cycle ends by itself.
func TestACycleThatSendsMoreThanItTakesRunsToItsEnd(t *testing.T) {
	longtest.Only(t)
	knownbug.Expect(t, "the cycle is jammed")
	box := tessel.Define[int]("box")
	var echo *tessel.CommandType[int, tessel.None]
	echo = tessel.Command(box, "echo", func(d *tessel.Decision, _ int, rounds int) error {
		for i := 0; i < 500 && rounds > 0; i++ {
			echo.Tell(d, d.Subject(), rounds-1)
		}
		return nil
	})
	synctest.Test(t, func(t *testing.T) {
		s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
		s.Adjust = func(cfg *node.Config) { cfg.Shards, cfg.Kinds = 1, []kind.Hosted{box.Hosted()} }
		c := s.Found().Client()
		_, _, err := echo.Send(t.Context(), c, "s/box/a", 2)
		require.NoError(t, err)
		time.Sleep(time.Minute)
		d, err := c.API().Describe(t.Context(), &tesselv1.DescribeRequest{Subject: "s/box/a"})
		require.NoError(t, err)
		require.Zero(t, d.UndeliveredCount, "the cycle is jammed at position %d", d.Position)
	})
}
