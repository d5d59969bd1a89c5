package node_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// The copy takes many times as long as the log is kept, and no connection lasts long enough for it.
func TestALongCopyKeepsItsBudgetResumesAndConverges(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const rate, size = 256 << 10, 3 << 20
		s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
		s.Adjust = func(cfg *node.Config) { cfg.LogBudget, cfg.CopyRate = 16<<10, rate }
		s.Found().Kill("s1")
		pad(t, s, "s/log/large", size/(32<<10))
		load, began := s.StartLoad(18, 200*time.Millisecond), time.Now()
		s.Disks["s1"] = vfs.NewCrashableMem()
		s.Start("s1")
		for {
			time.Sleep(3 * time.Second)
			status := s.Await("a status", func(*tesselv1.SiteStatus) bool { return true })
			// The budget makes time a measure of bytes, and this is too little for two copies.
			require.Less(t, time.Since(began), (2*size/rate-2)*time.Second, "the copy should neither start over nor be followed by another")
			if !slices.ContainsFunc(status.Shards, func(shard *tesselv1.ShardStatus) bool { return shard.Copies < 3 }) {
				break
			}
			s.Net.CutBoth("s1", fault.Anyone)
			time.Sleep(time.Second)
			s.Net.HealAll()
		}
		t.Log("three copies after", time.Since(began))
		require.Greater(t, time.Since(began), (size/rate-1)*time.Second)
		require.Less(t, load.Verify(), time.Second)
	})
}
