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

func TestAWorkerParksAndItsSuccessorGoesOnInOrder(t *testing.T) {
	t.Parallel()
	release := func(buggy bool) (kind.Hosted, *tessel.CommandType[int, tessel.None], *tessel.CommandType[int, []int]) {
		k := tessel.Define[[]int]("k")
		kept := tessel.Event(k, "kept", func(all *[]int, n int) { *all = append(*all, n) })
		keep := tessel.Command(k, "keep", func(d *tessel.Decision, _ []int, n int) error {
			if buggy && n == 1 {
				panic("a bug")
			}
			kept.Record(d, n)
			return nil
		})
		tell := tessel.Command(k, "tell", func(d *tessel.Decision, _ []int, count int) error {
			for n := range count {
				keep.Tell(d, "s/k/b", n)
			}
			return nil
		})
		list := tessel.CommandWithReply(k, "list", func(_ *tessel.Decision, all []int, _ int) ([]int, error) { return all, nil })
		return k.Hosted(), tell, list
	}
	synctest.Test(t, func(t *testing.T) {
		s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
		c := s.Found().Client()
		code, tell, list := release(true)
		s.Adjust = func(cfg *node.Config) { cfg.DataDir, cfg.Kinds = "", []kind.Hosted{code} }
		s.Start("w1")
		time.Sleep(time.Second)
		_, _, err := tell.Send(t.Context(), c, "s/k/a", 4)
		require.NoError(t, err)
		s.Await("a warning", warns("3 messages, timers or requests are parked"))
		time.Sleep(40 * time.Second) // The next try is over 20 s away.

		s.Kill("w1")
		code, _, _ = release(false)
		s.Start("w2")
		time.Sleep(5 * time.Second)
		all, _, err := list.Send(t.Context(), c, "s/k/b", 0)
		require.NoError(t, err)
		require.Equal(t, []int{0, 1, 2, 3}, all)
	})
}
