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
	"github.com/tessel-freight/tessel/internal/platform/longtest"
)

func TestATimerWhoseHandlerHungOnceIsTriedAgain(t *testing.T) {
	longtest.Only(t)
	synctest.Test(t, func(t *testing.T) {
		var tries atomic.Int32
		k := tessel.Define[int]("alarm")
		ring := tessel.Command(k, "ring", func(*tessel.Decision, int, int) error {
			if tries.Add(1) == 1 {
				time.Sleep(time.Minute)
			}
			return nil
		})
		set := tessel.Command(k, "set", func(d *tessel.Decision, _ int, _ int) error {
			ring.Schedule(d, "bell", d.Now(), 0)
			return nil
		})
		s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
		s.Adjust = func(cfg *node.Config) { cfg.Shards, cfg.Kinds = 1, []kind.Hosted{k.Hosted()} }
		_, _, err := set.Send(t.Context(), s.Found().Client(), "s/alarm/a", 0)
		require.NoError(t, err)
		time.Sleep(5 * time.Minute)
		require.EqualValues(t, 2, tries.Load(), "it waits for an operator")
	})
}
