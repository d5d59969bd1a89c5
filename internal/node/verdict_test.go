package node_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/shard/shardtest"
)

// inIdleTrimmedSite has a log of shard 0 that is too short for an empty replica.
func inIdleTrimmedSite(t *testing.T, test func(*testing.T, *nodetest.Site)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
		s.Adjust = func(cfg *node.Config) { cfg.LogBudget = 16 << 10 }
		pad(t, s.Found(), inShardZero("s/log/a"), 24)
		test(t, s)
	})
}

// outvoteS1 returns the subject of a request that only s1 has. The caller has a second to keep s1 from being rebuilt.
func outvoteS1(t *testing.T, s *nodetest.Site) string {
	id := inShardZero("s/unhosted/a")
	s.Kill("s1")
	misleadWith(t, s, "s1", shardtest.Queue(id, &tesselv1.RequestID{Name: "stray"}, nil))
	s.Start("s1")
	awaitProblem(s, "is to be rebuilt")
	return id
}

// leaveS1Ahead loses s3, and restarts the others, of which s1 has the longer log.
func leaveS1Ahead(t *testing.T, s *nodetest.Site) {
	s.Kill("s2")
	saveInShardZero(t, s)
	s.Kill("s1", "s3")
	s.Start("s1", "s2")
}

func saveInShardZero(t *testing.T, s *nodetest.Site) {
	_, err := trySend(t, s.Client(), inShardZero("s/log/a"), "more", time.Minute)
	require.NoError(t, err)
}

func requireNoStray(t *testing.T, s *nodetest.Site, id string) {
	saveInShardZero(t, s)
	receipt, _ := s.Client().API().GetOutcome(t.Context(), &tesselv1.GetOutcomeRequest{Subject: id, RequestId: "stray"})
	require.Nil(t, receipt, "nobody sent it")
}

func abandonShardZero(t *testing.T, s *nodetest.Site, servers ...string) *tesselv1.ShardLoss {
	time.Sleep(10 * time.Second) // until nobody hears them
	losses, err := abandon(t, s, true, servers...)
	require.NoError(t, err)
	i := slices.IndexFunc(losses, func(loss *tesselv1.ShardLoss) bool { return loss.Shard == 0 })
	require.GreaterOrEqual(t, i, 0, losses)
	return losses[i]
}

func awaitRebuildOfS1(s *nodetest.Site) {
	s.Await("the rebuild", func(status *tesselv1.SiteStatus) bool { return len(nodetest.Host(status, "s1").GetSetAside()) > 0 })
	s.AwaitHealth()
}

func TestAnAbandonmentGoesOnFromTheReplicaThatWasNotOutvoted(t *testing.T) {
	inIdleTrimmedSite(t, func(t *testing.T, s *nodetest.Site) {
		id := outvoteS1(t, s)
		s.Kill("s3")
		saveInShardZero(t, s)
		time.Sleep(time.Second)
		s.Kill("s1")
		time.Sleep(time.Millisecond) // so that s2 has flushed all that s1 has
		s.Kill("s2")
		s.Start("s1", "s2")
		loss := abandonShardZero(t, s, "s3")
		require.True(t, loss.Forced, loss)
		require.Equal(t, "s2", loss.From)
		requireNoStray(t, s, id)
	})
}

func TestAnAbandonmentSaysHowToGoOnIfAnOutvotedReplicaIsAhead(t *testing.T) {
	inIdleTrimmedSite(t, func(t *testing.T, s *nodetest.Site) {
		id := outvoteS1(t, s)
		leaveS1Ahead(t, s)
		require.Contains(t, abandonShardZero(t, s, "s3").Obstacle, "stop s1 and name it too")
		s.Kill("s1")
		require.True(t, abandonShardZero(t, s, "s1", "s3").Forced)
		requireNoStray(t, s, id)
	})
}

// Only s1 can be elected.
func TestAnOutvotedReplicaGivesNoCopy(t *testing.T) {
	inIdleTrimmedSite(t, func(t *testing.T, s *nodetest.Site) {
		id := outvoteS1(t, s)
		s.Kill("s2")
		saveInShardZero(t, s)
		pad(t, s, inShardZero("s/log/a"), 24)
		s.Kill("s1", "s3")
		require.NoError(t, s.Disks["s3"].RemoveAll("/data"))
		s.Start("s1", "s2", "s3")
		time.Sleep(10 * time.Second)
		require.Empty(t, awaitProblem(s, "is to be rebuilt").Shards[0].Leader, "another replica took a copy of it")
		require.Contains(t, abandonShardZero(t, s).Obstacle, "stop s1 and name it too")
		s.Kill("s1")
		require.True(t, abandonShardZero(t, s, "s1").Forced)
		requireNoStray(t, s, id)
	})
}

func TestAnOutvotedReplicaIsRebuiltThoughAnotherHasTakenACopySince(t *testing.T) {
	inIdleTrimmedSite(t, func(t *testing.T, s *nodetest.Site) {
		id := outvoteS1(t, s)
		s.Kill("s3")
		require.NoError(t, s.Disks["s3"].RemoveAll("/data"))
		s.Start("s3")
		awaitRebuildOfS1(s)
		requireNoStray(t, s, id)
	})
}
