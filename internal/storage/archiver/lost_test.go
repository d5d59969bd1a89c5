package archiver_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

func TestHistoryIsDroppedPastASegmentThatWasLostBeforeItsUpload(t *testing.T) {
	longtest.Only(t)
	onSite(t, limit, func(t *testing.T, s *site) {
		adjust := s.Adjust
		s.Adjust = func(cfg *node.Config) { adjust(cfg); cfg.Archive, cfg.LocalHistoryBytes = nil, 0 }
		s.restart()
		s.write(100)
		time.Sleep(time.Minute)
		kept, _ := s.local("s1")
		servers, lost := s.Servers(), "/data/segments/"+kept[0].Name()
		s.Kill(servers...)
		for _, server := range servers {
			require.NoError(t, s.Disks[server].Rename(lost, lost+".damaged"))
		}
		s.Adjust = adjust
		s.Start(servers...)
		s.write(10)
		time.Sleep(2 * time.Minute)
		s.requireArchived(kept[1:2])
		left, _ := s.local("s1")
		require.False(t, slices.ContainsFunc(left, func(info segment.Info) bool { return info.Name() == kept[1].Name() }), "the archived segment is still on the disk")
		s.awaitProblem(kept[0].Name())

		s.Kill(servers...)
		s.Start(servers...)
		time.Sleep(time.Minute)
		s.awaitProblem(kept[0].Name())
		_, bytes := s.local("s1")
		require.LessOrEqual(t, bytes, int64(limit), "it was fetched back")

		s.Kill("s2")
		require.NoError(t, s.Disks["s2"].Rename(lost+".damaged", lost), "a damaged copy may be the last")
		s.Start("s2")
		time.Sleep(time.Minute)
		s.awaitLevelling()
		s.requireArchived(kept[:1])
		s.requireAllEvents()
	})
}
