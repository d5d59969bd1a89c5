//go:build long

package node_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
)

// Each message makes two, until every queue of the cycle is full.
func TestACycleThatSendsMoreThanItTakesShowsAndHoldsUpNoOtherWork(t *testing.T) {
	t.Parallel()
	box := tessel.Define[int]("box")
	var mended atomic.Bool
	var echo *tessel.CommandType[string, tessel.None]
	echo = tessel.Command(box, "echo", func(d *tessel.Decision, _ int, text string) error {
		if !mended.Load() {
			echo.Tell(d, d.Subject(), text)
			echo.Tell(d, d.Subject(), text)
		}
		return nil
	})
	ping := tessel.Command(box, "ping", func(*tessel.Decision, int, int) error { return nil })
	synctest.Test(t, func(t *testing.T) {
		s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
		s.Adjust = func(cfg *node.Config) { cfg.Shards, cfg.Kinds = 1, []kind.Hosted{box.Hosted()} }
		c := s.Found().Client()
		_, _, err := echo.Send(t.Context(), c, "s/box/a", strings.Repeat("x", 900<<10))
		require.NoError(t, err)
		s.Await("a warning of the outbox", warns("s/box/a has too many messages"))
		s.Await("a warning of the inbox", warns("from s/box/a to s/box/a"))
		_, _, err = ping.Send(t.Context(), c, "s/box/a", 0)
		require.NoError(t, err)

		mended.Store(true)
		s.Await("the cycle to end", func(status *tesselv1.SiteStatus) bool { return len(status.Warnings) == 0 })
	})
}
