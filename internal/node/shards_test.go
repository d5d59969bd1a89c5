package node_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

func nameNoShards(cfg *node.Config) { cfg.Shards = 0 }

// As after an upgrade that changed the default.
func TestProcessesThatNameNoNumberOfShardsTakeTheSites(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		save(t, s.Client(), "before", precious)
		s.Kill(s.Servers()...)
		s.Adjust = nameNoShards
		require.NoError(t, s.Disks["s2"].Remove("/data/identity.json"))
		delete(s.Disks, "s3")
		s.Start("s1", "s2", "s3", "s4")
		s.Adjust = func(cfg *node.Config) { cfg.Shards, cfg.DataDir, cfg.PeerListen, cfg.APIListen = 0, "", "", "" }
		worker, err := s.TryStart("w1")
		require.NoError(t, err)
		defer worker.Close()
		s.Await("the newcomers", func(status *tesselv1.SiteStatus) bool {
			return nodetest.Host(status, "w1") != nil && nodetest.Host(status, "s4").GetReplicas() > 0
		})
		require.Len(t, s.AwaitHealth().Shards, nodetest.Shards)

		// Their folders now say so too.
		s.Kill(s.Servers()...)
		s.Adjust = nil
		s.Start("s1", "s2", "s3", "s4")
		s.AwaitHealth()
		require.Equal(t, 1, count(nodetest.Events(t, s.Client(), precious), "before"))
	})
}

func TestAServerThatNamesAnotherNumberOfShardsDoesNotJoin(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		s.Adjust = func(cfg *node.Config) { cfg.Shards++ }
		stranger, err := s.TryStart("s4")
		require.NoError(t, err)
		defer stranger.Close()
		time.Sleep(5 * time.Second)
		require.Nil(t, nodetest.Host(s.AwaitHealth(), "s4"))
	})
}

func TestAGuestAndARestoreThatNameNoNumberOfShardsTakeTheSites(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		net := nodetest.NewNetwork(1)
		east, west := nodetest.NewSite(t, net, "east", 3), nodetest.NewSite(t, net, "west", 3).Found()
		east.Adjust = func(cfg *node.Config) { cfg.Others = map[string]node.OtherSite{"west": {Servers: west.Founders}} }
		save(t, east.Found().Client(), "from afar", "west/log/a")

		file := west.Backup()
		west.Adjust = nameNoShards
		west.Restore(file)
		require.Len(t, west.AwaitHealth().Shards, nodetest.Shards)
		require.Equal(t, 1, count(nodetest.Events(t, west.Client(), "west/log/a"), "from afar"))
	})
}

func TestTheFirstStatusOfAnotherSiteIsRightThoughItsShardsWereNotNamed(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		net := nodetest.NewNetwork(1)
		east, west := nodetest.NewSite(t, net, "east", 3), nodetest.NewSite(t, net, "west", 3).Found()
		east.Adjust = func(cfg *node.Config) { cfg.Others = map[string]node.OtherSite{"west": {Servers: west.Founders}} }
		status, err := east.Found().Client().Admin().GetSite(t.Context(), &tesselv1.GetSiteRequest{Site: "west"})
		require.NoError(t, err)
		require.Empty(t, status.Problems)
		require.Len(t, status.Shards, nodetest.Shards)
	})
}

func TestAServerThatWasStoppedBeforeItMetItsSiteStillTakesItsNumberOfShards(t *testing.T) {
	inSite(t, 3, func(_ *testing.T, s *nodetest.Site) {
		s.Kill("s3")
		delete(s.Disks, "s3")
		s.Adjust = nameNoShards
		for _, name := range []string{"s3", "s4"} {
			s.Net.CutBoth(name, fault.Anyone)
			s.Start(name)
		}
		time.Sleep(5 * time.Second)
		s.Kill("s3", "s4")
		s.Net.HealAll()
		s.Start("s3", "s4")
		s.Await("the newcomer", func(status *tesselv1.SiteStatus) bool { return nodetest.Host(status, "s4").GetReplicas() > 0 })
		s.AwaitHealth()
	})
}
