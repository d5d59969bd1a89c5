package node_test

import (
	"path"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
)

func TestACopyKeepsAnEntryThatOnlyItsLogHas(t *testing.T) {
	longtest.Only(t)
	synctest.Test(t, func(t *testing.T) {
		s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
		s.Adjust = func(cfg *node.Config) { cfg.Shards, cfg.LogBudget, cfg.SegmentBytes = 1, 16<<10, 64<<10 }
		require.Equal(t, "s1", s.Found().AwaitHealth().Shards[0].Leader)
		s.Net.CutBoth("s1", "s2")
		_, err := s.Direct("s1").Send(t.Context(), nodetest.Append(precious, "kept"))
		require.NoError(t, err)
		s.Kill("s3") // It has the step, and has not heard that it is saved.
		s.Net.HealAll()
		pad(t, s, noisy(0), 80)
		s.Kill("s1", "s2")
		for _, server := range []string{"s1", "s2"} {
			for _, info := range segmentsOn(t, s, server) {
				if info.Level == 0 && info.After == 0 {
					require.NoError(t, s.Disks[server].Remove(path.Join("/data/segments", info.Name())))
				}
			}
		}
		s.Start("s1", "s2", "s3")
		time.Sleep(20 * time.Second)
		page, _ := s.Direct("s1").ReadJournal(within(t, 10*time.Second), &tesselv1.ReadJournalRequest{Subject: precious})
		require.Contains(t, page.String(), "kept", "the copy took its place")
	})
}
