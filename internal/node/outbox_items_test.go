package node_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
)

func TestMessagesOnTheirWayToALostSiteHoldUpNoOthers(t *testing.T) {
	t.Parallel()
	box := tessel.Define[int]("box")
	kept := tessel.Event(box, "kept", func(s *int, _ int) { *s++ })
	keep := tessel.Command(box, "keep", func(d *tessel.Decision, _ int, _ string) error {
		kept.Record(d, 0)
		return nil
	})
	pass := tessel.Command(box, "pass", func(d *tessel.Decision, _ int, to string) error {
		keep.Tell(d, to, strings.Repeat("x", 1_000_000))
		return nil
	})
	bound, err := box.Bind()
	require.NoError(t, err)

	synctest.Test(t, func(t *testing.T) {
		net := nodetest.NewNetwork(1)
		east, west := nodetest.NewSite(t, net, "east", 3), nodetest.NewSite(t, net, "west", 3).Found()
		east.Adjust = func(cfg *node.Config) {
			cfg.Kinds = []kind.Hosted{bound.Hosted()}
			cfg.Others = map[string]node.OtherSite{"west": {Servers: west.Founders, Shards: nodetest.Shards}}
		}
		c := east.Found().Client()
		send := func(to string) {
			_, _, err := pass.Send(t.Context(), c, "east/box/a", to)
			require.NoError(t, err)
		}
		send("west/box/first")
		time.Sleep(2 * time.Second)
		west.Kill(west.Servers()...)
		for i := range 18 { // West is not yet silent.
			send(fmt.Sprint("west/box/", i))
		}
		send("east/box/b")
		time.Sleep(2 * time.Second)
		got, _, err := box.Load(t.Context(), c, "east/box/b")
		require.NoError(t, err)
		require.Equal(t, 1, got)
	})
}
