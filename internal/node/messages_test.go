package node_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
)

func TestMessagesCrossSitesOnceAndInOrder(t *testing.T) {
	t.Parallel()
	const sender, receiver = "east/box/same-name", "west/box/same-name"
	box := tessel.Define[[]int]("box")
	kept := tessel.Event(box, "kept", func(s *[]int, n int) { *s = append(*s, n) })
	keep := tessel.Command(box, "keep", func(d *tessel.Decision, _ []int, n int) error {
		kept.Record(d, n)
		return nil
	})
	pass := tessel.Command(box, "pass", func(d *tessel.Decision, _ []int, n int) error {
		keep.Tell(d, "nowhere/box/a", n) // It must not hold up the other.
		keep.Tell(d, receiver, n)
		return nil
	})
	bound, err := box.Bind()
	require.NoError(t, err)

	synctest.Test(t, func(t *testing.T) {
		net := nodetest.NewNetwork(1)
		east, west := nodetest.NewSite(t, net, "east", 3), nodetest.NewSite(t, net, "west", 3)
		west.Adjust = func(cfg *node.Config) { cfg.Kinds = []kind.Hosted{bound.Hosted()} }
		east.Adjust = func(cfg *node.Config) {
			west.Adjust(cfg)
			cfg.Others = map[string]node.OtherSite{"west": {Servers: west.Founders, Shards: nodetest.Shards}}
		}
		viaWest, viaEast := west.Found().Client(), east.Found().Client()
		var sent []int
		send := func() {
			for range 5 {
				sent = append(sent, len(sent))
				_, _, err := pass.Send(t.Context(), viaEast, sender, len(sent)-1)
				require.NoError(t, err)
			}
		}
		requireArrival := func() {
			time.Sleep(10 * time.Second)
			got, _, err := box.Load(t.Context(), viaWest, receiver)
			require.NoError(t, err)
			require.Equal(t, sent, got)
		}
		send()
		requireArrival()

		send()
		westward, eastward := west.Servers(), east.Servers()
		west.Kill(westward...)
		send()
		east.Kill(eastward...)
		east.Start(eastward...)
		west.Start(westward...)
		requireArrival()
	})
}
