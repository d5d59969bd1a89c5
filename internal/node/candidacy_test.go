package node_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

func TestResentRequestsTravelWhileTheirNewLeaderIsElected(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const hop = 5 * time.Millisecond
		s := nodetest.NewSite(t, fault.NewMemNetwork(1, hop, hop), "s", 3)
		s.Adjust = func(cfg *node.Config) { cfg.Shards = 1 }
		c := s.Found().Client()
		send := func() {
			_, err := c.Send(t.Context(), nodetest.Append("s/log/a", "e"))
			require.NoError(t, err)
		}
		send()
		time.Sleep(25 * time.Second)
		s.Net.CutBoth(s.AwaitHealth().Shards[0].Leader, fault.Anyone)
		began := time.Now()
		send()
		t.Log(time.Since(began))
		require.Len(t, nodetest.Events(t, c, "s/log/a"), 2)
	})
}
