package node_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/shard/shardtest"
	"github.com/tessel-freight/tessel/internal/storage/store"
)

// mislead gives a stopped server's replica of shard 0 a row that its log never held, under sound checksums.
func mislead(t *testing.T, s *nodetest.Site, server string, run uint64) {
	misleadWith(t, s, server, &pb.Command{Command: &pb.Command_Fence{Fence: &pb.Fence{Run: run, Reason: "stray"}}})
}

func misleadWith(t *testing.T, s *nodetest.Site, server string, stray *pb.Command) {
	misleadIn(t, s, server, shard.BatchFormat, stray)
}

func misleadIn(t *testing.T, s *nodetest.Site, server string, format uint32, stray *pb.Command) {
	misleadShard(t, s, server, 0, format, stray)
}

func misleadShard(t *testing.T, s *nodetest.Site, server string, id, format uint32, stray *pb.Command) {
	stored, err := store.Open(store.Config{FS: s.Disks[server], Dir: "/data/store", Site: s.Name})
	require.NoError(t, err)
	replica, err := stored.Shard(id)
	require.NoError(t, err)
	mark := replica.Mark()
	require.NotZero(t, mark.Index)
	_, err = replica.Apply([]*pb.Batch{{Format: format, Commands: [][]byte{pb.Encode(stray)}}}, mark)
	require.NoError(t, err)
	require.NoError(t, stored.Close())
	// Opened without the server's guard, the manifest has moved on from its seal.
	require.NoError(t, s.Disks[server].RemoveAll("/data/store/manifest-seal"))
}

func TestAReplicaThatDiffersFromTheOtherTwoIsRebuilt(t *testing.T) {
	inTrimmedSite(t, func(t *testing.T, s *nodetest.Site, load *nodetest.Load) {
		s.Kill("s1")
		mislead(t, s, "s1", 7)
		s.Start("s1")
		require.Empty(t, nodetest.Host(s.AwaitHealth(), "s1").SetAside, "no checksum should show it")
		s.Await("the rebuild", func(status *tesselv1.SiteStatus) bool { return len(nodetest.Host(status, "s1").SetAside) > 0 })
		verifyOnS1(t, s, load)
		time.Sleep(30 * time.Second)
		for _, host := range s.AwaitHealth().Hosts {
			require.Len(t, host.SetAside, map[string]int{"s1": 1}[host.Name])
		}
	})
}

// s3 is held back, so s1 cannot be spared before it restarts.
func TestAReplicaThatWasOutvotedRemembersThatAfterARestart(t *testing.T) {
	inTrimmedSite(t, func(t *testing.T, s *nodetest.Site, load *nodetest.Load) {
		s.Kill("s1")
		mislead(t, s, "s1", 7)
		s.Start("s1")
		awaitProblem(s, "differs from the other two")
		s.Kill("s1", "s3")
		s.Start("s1")
		awaitProblem(s, "differs from the other two")
		s.Start("s3")
		s.Await("the rebuild", func(status *tesselv1.SiteStatus) bool { return len(nodetest.Host(status, "s1").GetSetAside()) > 0 })
		verifyOnS1(t, s, load)
	})
}

func TestReplicasThatAllDifferAreReportedAndKept(t *testing.T) {
	inTrimmedSite(t, func(t *testing.T, s *nodetest.Site, load *nodetest.Load) {
		s.Kill("s1", "s2")
		mislead(t, s, "s1", 7)
		mislead(t, s, "s2", 8)
		s.Start("s1")
		s.Start("s2")
		requireAllDifferAndAreKept(t, s, load)
	})
}

// s1 has joined in again, but has not been compared.
func TestReplicasThatComeToDifferOneAfterTheOtherAreReportedAndKept(t *testing.T) {
	longtest.Only(t)
	inTrimmedSite(t, func(t *testing.T, s *nodetest.Site, load *nodetest.Load) {
		for i, server := range []string{"s1", "s2"} {
			s.AwaitHealth()
			s.Kill(server)
			mislead(t, s, server, uint64(7+i))
			s.Start(server)
		}
		requireAllDifferAndAreKept(t, s, load)
	})
}

// The operator then keeps s3, which is sound.
func requireAllDifferAndAreKept(t *testing.T, s *nodetest.Site, load *nodetest.Load) {
	awaitProblem(s, "s3: "+disputed)
	requireStoppedAndKept(t, s)
	keepOnly(t, s, "s3")
	load.Verify()
}

// Were s1 rebuilt, it could be from s2, and the two would then outvote the only sound replica.
func TestAnOutvotedReplicaIsKeptIfTheOtherTwoNoLongerAgree(t *testing.T) {
	longtest.Only(t)
	inTrimmedSite(t, func(t *testing.T, s *nodetest.Site, load *nodetest.Load) {
		s.Kill("s1")
		mislead(t, s, "s1", 7)
		s.Start("s1")
		awaitProblem(s, "differs from the other two")
		s.Kill("s2")
		mislead(t, s, "s2", 8)
		s.Start("s2")
		time.Sleep(30 * time.Second)
		requireAllDifferAndAreKept(t, s, load)
	})
}

// s1 has given up its store, so the other two have nobody to decide between them.
func TestAReplicaThatGoesWrongWhileAnotherIsRebuiltDoesNotOutvoteTheSoundOne(t *testing.T) {
	longtest.Only(t)
	inTrimmedSite(t, func(t *testing.T, s *nodetest.Site, _ *nodetest.Load) {
		s.Kill("s1")
		require.NoError(t, s.Disks["s1"].RemoveAll("/data/store"))
		s.Kill("s2")
		mislead(t, s, "s2", 8)
		s.Start("s2")
		s.Start("s1")
		time.Sleep(time.Minute)
		awaitProblem(s, "s3: "+disputed)
		requireStoppedAndKept(t, s)
	})
}

func inShardZero(id string) string {
	for subject.Shard(id, nodetest.Shards) != 0 {
		id += "a"
	}
	return id
}

func TestACopyThatHasAgreedWithBothOthersHasAVote(t *testing.T) {
	inTrimmedSite(t, func(t *testing.T, s *nodetest.Site, load *nodetest.Load) {
		s.Kill("s2")
		require.NoError(t, s.Disks["s2"].RemoveAll("/data/store"))
		s.Start("s2")
		s.AwaitHealth()
		time.Sleep(20 * time.Second)
		s.Kill("s1")
		mislead(t, s, "s1", 7)
		s.Start("s1")
		s.Await("the rebuild", func(status *tesselv1.SiteStatus) bool { return len(nodetest.Host(status, "s1").GetSetAside()) > 0 })
		verifyOnS1(t, s, load)
	})
}

// Replicas write checkpoints at different times, and that must not pass for a difference.
func TestSoundReplicasAgreeUnderLoadAndRestarts(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
		s.Adjust = func(cfg *node.Config) { cfg.LogBudget = 16 << 10 }
		load := s.Found().StartLoad(30, time.Second)
		for _, server := range s.Servers() {
			s.Kill(server)
			time.Sleep(3 * time.Second)
			s.Start(server)
			time.Sleep(15 * time.Second)
		}
		status := s.Await("a status", func(*tesselv1.SiteStatus) bool { return true })
		require.Empty(t, status.Problems)
		for _, host := range status.Hosts {
			require.Empty(t, host.SetAside)
		}
		load.Verify()
	})
}

func TestAReplicaThatDiffersGivesNoWrongAnswerBeforeItIsCompared(t *testing.T) {
	inTrimmedSite(t, func(t *testing.T, s *nodetest.Site, _ *nodetest.Load) {
		// The kind has no host, so the stray request stays in its inbox.
		id := "s/unhosted/a"
		for subject.Shard(id, nodetest.Shards) != 0 {
			id += "a"
		}
		home := s.AwaitHealth().Shards[0].Leader
		s.Kill(home)
		misleadWith(t, s, home, shardtest.Queue(id, &tesselv1.RequestID{Name: "stray"}, nil))
		s.Start(home)
		s.AwaitHealth() // A new leader makes no comparison for 5 s.
		for _, other := range s.Servers() {
			if other != home {
				_, err := s.Client().Admin().DrainServer(t.Context(), &tesselv1.ServerRequest{Server: other})
				require.NoError(t, err)
			}
		}
		api := s.Client().API()
		for range 600 {
			receipt, _ := api.GetOutcome(t.Context(), &tesselv1.GetOutcomeRequest{Subject: id, RequestId: "stray"})
			require.Nil(t, receipt, "nobody sent it")
			time.Sleep(50 * time.Millisecond)
		}
	})
}
