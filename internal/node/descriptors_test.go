package node_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/env/fdlimit"
)

func TestAServerWithMoreFilesThanDescriptorsLosesNothing(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := nodetest.NewSite(t, nodetest.NewNetwork(1), "yard", 3)
		s.Adjust = func(cfg *node.Config) { cfg.Env.OpenFiles, cfg.LogBudget = fdlimit.Least, 4<<20 }
		load, c := s.Found().StartLoad(6, 100*time.Millisecond), s.Client()
		data := fmt.Appendf(nil, `{"events":[{"type":"photo","data":%q}]}`, strings.Repeat("x", 30_000))
		for i := range 400 {
			_, err := c.Send(t.Context(), &tesselv1.SendRequest{Subject: fmt.Sprint("yard/log/camera-", i%40), Command: "append", Data: data})
			require.NoError(t, err)
		}
		segments, err := s.Disks["yard1"].List("/data/log/log")
		require.NoError(t, err)
		shares, err := fdlimit.Divide(fdlimit.Least, fdlimit.Server)
		require.NoError(t, err)
		require.Greater(t, len(segments)+nodetest.Shards, shares.Files)

		servers := s.Servers()
		s.Kill(servers...)
		s.Start(servers...)
		s.AwaitHealth()
		for i := range 40 {
			page, err := c.API().ReadJournal(t.Context(), &tesselv1.ReadJournalRequest{Subject: fmt.Sprint("yard/log/camera-", i)})
			require.NoError(t, err)
			require.GreaterOrEqual(t, len(page.Entries), 10)
		}
		load.Verify()
	})
}
