package node_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
)

func inSite(t *testing.T, founders int, test func(*testing.T, *nodetest.Site)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(t, nodetest.NewSite(t, nodetest.NewNetwork(1), "s", founders).Found()) })
}

func describe(t *testing.T, c *client.Client, subject string) *tesselv1.Description {
	description, err := c.API().Describe(t.Context(), &tesselv1.DescribeRequest{Subject: subject})
	require.NoError(t, err)
	return description
}

func remove(t *testing.T, s *nodetest.Site, name string) {
	_, err := s.Client().Admin().RemoveServer(t.Context(), &tesselv1.ServerRequest{Server: name})
	require.NoError(t, err)
}

func awaitRemoved(s *nodetest.Site, name string) {
	s.Await("the removal of "+name, func(status *tesselv1.SiteStatus) bool {
		return nodetest.Host(status, name).GetState() == tesselv1.ServerState_REMOVED
	})
}

func TestASiteOutlivesAllItsFounders(t *testing.T) {
	longtest.Only(t)
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		load := s.StartLoad(12, 500*time.Millisecond)
		s.Start("s4", "s5", "s6")
		s.Await("an even spread", func(status *tesselv1.SiteStatus) bool {
			uneven := func(h *tesselv1.HostStatus) bool { return h.Replicas < 2 || h.Replicas > 4 }
			return len(status.Hosts) == 6 && !slices.ContainsFunc(status.Hosts, uneven) && !nodetest.Moving(status)
		})
		for _, founder := range s.Founders {
			remove(t, s, founder.Name)
			awaitRemoved(s, founder.Name)
			s.Kill(founder.Name)
		}
		s.AwaitHealth()

		s.Kill("s4", "s5", "s6")
		s.Start("s4", "s5", "s6")
		s.Adjust = func(cfg *node.Config) { cfg.Contacts = []node.Member{{Name: "s5", Address: "s5:1"}} }
		s.Start("s7")
		s.Await("replicas on the newcomer", func(status *tesselv1.SiteStatus) bool { return nodetest.Host(status, "s7").GetReplicas() > 0 })
		s.AwaitHealth()
		load.Verify()
	})
}

func TestALostServersReplicasAreRebuilt(t *testing.T) {
	inSite(t, 4, func(t *testing.T, s *nodetest.Site) {
		load := s.StartLoad(12, 500*time.Millisecond)
		time.Sleep(time.Second)
		s.Kill("s1")
		status := s.Await("three copies without it", func(status *tesselv1.SiteStatus) bool {
			return len(status.Problems) == 1 && nodetest.Host(status, "s1").Replicas == 0 && !nodetest.Moving(status)
		})
		require.Equal(t, []string{"s1 is silent"}, status.Problems)
		s.Kill("s2")
		time.Sleep(2 * time.Second)
		require.Less(t, load.Verify(), time.Second, "neither loss should keep a subject away for long")
	})
}

func TestAReturningServerGetsItsShareBack(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		load, c := s.StartLoad(24, 500*time.Millisecond), s.Client()
		s.Kill("s2")
		time.Sleep(2 * time.Second)
		s.Start("s2")
		status := s.Await("its leaders", func(status *tesselv1.SiteStatus) bool { return nodetest.Host(status, "s2").Leads == nodetest.Shards/3 })
		time.Sleep(6 * time.Second)
		load.Verify()
		for _, subject := range load.Subjects {
			now := describe(t, c, subject)
			require.Equal(t, status.Shards[now.Shard].Leader, now.Holder.GetName(), "%s should follow its shard's leader", subject)
		}
	})
}

func TestARemovalWaitsForShardsThatAreBetweenLeaders(t *testing.T) {
	inSite(t, 6, func(t *testing.T, s *nodetest.Site) {
		s.AwaitHealth()
		admin := s.Client().Admin()
		s.Kill("s4", "s5") // They share their shards, and the control group is on the first three.
		time.Sleep(time.Second)
		_, err := admin.RemoveServer(t.Context(), &tesselv1.ServerRequest{Server: "s6"})
		require.ErrorContains(t, err, "there is no leader")

		removed := make(chan error, 1)
		go func() {
			_, err := admin.RemoveServer(t.Context(), &tesselv1.ServerRequest{Server: "s6"})
			removed <- err
		}()
		time.Sleep(200 * time.Millisecond)
		s.Start("s4", "s5")
		require.NoError(t, <-removed)
		awaitRemoved(s, "s6")
	})
}

func TestAnUnsafeRemovalIsRefused(t *testing.T) {
	inSite(t, 4, func(t *testing.T, s *nodetest.Site) {
		s.Kill("s4")
		time.Sleep(time.Second)
		admin := s.Client().Admin()
		_, err := admin.RemoveServer(t.Context(), &tesselv1.ServerRequest{Server: "s1"})
		require.True(t, refusal.Is(err, refusal.WrongState), err)
		require.ErrorContains(t, err, "there are 2 [s2 s3]")
		_, err = admin.DrainServer(t.Context(), &tesselv1.ServerRequest{Server: "s9"})
		require.True(t, refusal.Is(err, refusal.NotFound), err)

		remove(t, s, "s4")
		awaitRemoved(s, "s4")
		s.AwaitHealth()
	})
}

func TestReplicasSpreadOverRacks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		racks := map[string]string{"s1": "a", "s2": "a", "s3": "b", "s4": "b", "s5": "c"}
		s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 4)
		s.Adjust = func(cfg *node.Config) { cfg.Rack = racks[cfg.Name] }
		s.Found().Start("s5")
		s.Await("one replica in each rack", func(status *tesselv1.SiteStatus) bool {
			for _, shard := range status.Shards {
				if r := shard.Replicas; shard.Moving || racks[r[0]] == racks[r[1]] || racks[r[1]] == racks[r[2]] || racks[r[0]] == racks[r[2]] {
					return false
				}
			}
			return true
		})
	})
}

func TestAWorkerCannotPassForADeadServerOfTheSameName(t *testing.T) {
	inSite(t, 3, func(_ *testing.T, s *nodetest.Site) {
		s.Start("s4")
		holds := func(status *tesselv1.SiteStatus) bool { return nodetest.Host(status, "s4").GetReplicas() > 0 }
		s.Await("s4 has replicas", holds)
		s.AwaitHealth()
		s.Kill("s4")
		s.Adjust = func(cfg *node.Config) { cfg.DataDir = "" }
		s.Start("s4")
		awaitProblem(s, "s4 is silent")
		s.Await("stand-ins", func(status *tesselv1.SiteStatus) bool { return !holds(status) })
	})
}
