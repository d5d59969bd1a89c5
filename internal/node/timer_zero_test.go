package node_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
)

func TestATimerForUnixTimeZeroFiresAtOnce(t *testing.T) {
	box := tessel.Define[int]("box")
	var fired atomic.Int32
	ring := tessel.Command(box, "ring", func(*tessel.Decision, int, tessel.None) error {
		fired.Add(1)
		return nil
	})
	set := tessel.Command(box, "set", func(d *tessel.Decision, _ int, _ tessel.None) error {
		ring.Schedule(d, "alarm", time.Unix(0, 0), tessel.None{})
		return nil
	})
	synctest.Test(t, func(t *testing.T) {
		s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
		s.Adjust = func(cfg *node.Config) { cfg.Shards, cfg.Kinds = 1, []kind.Hosted{box.Hosted()} }
		c := s.Found().Client()
		for round := range 3 {
			_, _, err := set.Send(t.Context(), c, "s/box/a", tessel.None{})
			require.NoError(t, err)
			time.Sleep(300 * time.Millisecond)
			require.EqualValues(t, round+1, fired.Load())
		}
	})
}
