package archiver_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

func TestAHungArchiveHoldsUpNoRepairOfWhatItLacks(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, 1)
		adjust := s.Adjust
		s.Adjust = func(cfg *node.Config) {
			adjust(cfg)
			cfg.Shards, cfg.LogBudget, cfg.CopyRate = 4, 16<<10, 1<<20
		}
		s.client = s.Found().Client()
		for i := range 200 {
			s.writeTo(fmt.Sprint("s/log/old", i%5))
		}
		time.Sleep(30 * time.Second)
		s.archive.Set(fault.ArchiveFaults{Delay: time.Hour})
		archived, _ := s.local("s2")
		for range 120 {
			s.writeTo(subject(0))
		}
		atRisk, _ := s.local("s2")
		atRisk = slices.DeleteFunc(atRisk, func(info segment.Info) bool { return slices.Contains(archived, info) })
		require.Greater(t, len(atRisk), 8)

		s.Kill("s1")
		delete(s.Disks, "s1")
		s.limit = 1 << 30
		s.Start("s1")
		time.Sleep(12 * time.Second)
		repaired, _ := s.local("s1")
		require.Subset(t, repaired, atRisk)
	})
}
