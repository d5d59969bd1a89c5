package archiver_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

func TestARemovalWaitsUntilTheArchivesCopiesAreReadBack(t *testing.T) {
	onKeyedSite(t, true, func(t *testing.T, s *keyedSite) {
		adjust := s.Adjust
		s.Adjust = func(cfg *node.Config) {
			adjust(cfg)
			cfg.LogBudget, cfg.CopyRate = 16<<10, 64<<10
		}
		s.limit = 0
		s.Found()
		m := s.useMount()
		s.useKeys()
		s.write(50)
		s.awaitLevelling()
		m.Store(fault.NewArchive(2))
		s.limit = 1
		s.replace("s1", "s4")
		time.Sleep(time.Minute)
		s.Await("the archive to be missed", func(status *tesselv1.SiteStatus) bool {
			require.False(t, isRemoved(status, "s1"))
			return status.Archive.GetFailure() != ""
		})
		m.Store(s.archive)
		s.Await("the removal", func(status *tesselv1.SiteStatus) bool { return isRemoved(status, "s1") })
	})
}

func TestASegmentThatIsLostEverywhereHoldsUpNoRemoval(t *testing.T) {
	onSite(t, 1, func(_ *testing.T, s *site) {
		s.write(5)
		first, _ := s.local("s1")
		for ; len(first) == 0; first, _ = s.local("s1") {
			s.write(1)
		}
		s.write(50)
		s.awaitLevelling()
		s.wipeArchive(first[:1])
		s.restart()
		s.awaitProblem("cannot be fetched")
		s.replace("s3", "s4")
		s.Await("the removal", func(status *tesselv1.SiteStatus) bool { return isRemoved(status, "s3") })
	})
}

func (s *site) replace(old, fresh string) {
	s.Start(fresh)
	s.Await("the new server to join", func(status *tesselv1.SiteStatus) bool {
		return nodetest.Host(status, fresh).GetState() == tesselv1.ServerState_ACTIVE
	})
	_, err := s.Client().Admin().RemoveServer(s.T.Context(), &tesselv1.ServerRequest{Server: old})
	require.NoError(s.T, err)
}

func isRemoved(status *tesselv1.SiteStatus, server string) bool {
	return nodetest.Host(status, server).GetState() == tesselv1.ServerState_REMOVED
}
