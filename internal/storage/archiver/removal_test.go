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
		s.add("s4")
		s.remove("s1")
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
		s.add("s4")
		s.remove("s3")
		s.Await("the removal", func(status *tesselv1.SiteStatus) bool { return isRemoved(status, "s3") })
	})
}

func TestAbandonedServersAreRemovedThoughASegmentWentWithThem(t *testing.T) {
	onKeyedSite(t, false, func(t *testing.T, s *keyedSite) {
		adjust := s.Adjust
		s.Adjust = func(cfg *node.Config) {
			adjust(cfg)
			cfg.LogBudget = 16 << 10
		}
		s.client = s.Found().Client()
		s.write(50)
		s.Kill("s1", "s2", "s3")
		held, _ := s.local("s1")
		require.NoError(t, s.Disks["s1"].Remove("/data/segments/"+held[0].Name()))
		s.Start("s1")
		time.Sleep(10 * time.Second)
		_, err := s.Client().Admin().AbandonServers(t.Context(), &tesselv1.AbandonRequest{Servers: []string{"s2", "s3"}, Yes: true})
		require.NoError(t, err)
		s.add("s4", "s5")
		s.remove("s2")
		s.remove("s3")
		time.Sleep(30 * time.Second)
		s.Await("the removals", func(status *tesselv1.SiteStatus) bool { return isRemoved(status, "s2") && isRemoved(status, "s3") })
	})
}

func (s *site) add(servers ...string) {
	for _, fresh := range servers {
		s.Start(fresh)
		s.Await("the new server to join", func(status *tesselv1.SiteStatus) bool {
			return nodetest.Host(status, fresh).GetState() == tesselv1.ServerState_ACTIVE
		})
	}
}

func (s *site) remove(old string) {
	_, err := s.Client().Admin().RemoveServer(s.T.Context(), &tesselv1.ServerRequest{Server: old})
	require.NoError(s.T, err)
}

func isRemoved(status *tesselv1.SiteStatus, server string) bool {
	return nodetest.Host(status, server).GetState() == tesselv1.ServerState_REMOVED
}
