package node_test

import (
	"context"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/shard/shardtest"
)

const disputed = "shard 0: its replica is in dispute"

// noRunningSum is a format whose writes are in no running checksum, like a row that changed after it was written.
const noRunningSum = 3

var straySubject = inShardZero("s/unhosted/a")

func outsideShardZero(id string) string {
	for subject.Shard(id, nodetest.Shards) == 0 {
		id += "a"
	}
	return id
}

func plantStray(t *testing.T, s *nodetest.Site, server string, format uint32) {
	misleadIn(t, s, server, format, shardtest.Queue(straySubject, &tesselv1.RequestID{Name: "stray"}, nil))
}

func strayIsKnown(t *testing.T, api tesselv1.SubjectsClient) bool {
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	receipt, _ := api.GetOutcome(ctx, &tesselv1.GetOutcomeRequest{Subject: straySubject, RequestId: "stray"})
	return receipt != nil
}

func watchForStray(t *testing.T, s *nodetest.Site, span time.Duration) {
	api := s.Client().API()
	for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		require.False(t, strayIsKnown(t, api), "nobody sent it")
	}
}

// savedLoad returns a load that has ended. A shard in dispute answers no reads, so it is verified again once that is over.
func savedLoad(s *nodetest.Site) *nodetest.Load {
	load := s.StartLoad(18, 50*time.Millisecond)
	time.Sleep(time.Second)
	load.Verify()
	return load
}

// copyWrongReplica has s1 rebuilt from s2, which has a stray request and the longest log.
func copyWrongReplica(t *testing.T, s *nodetest.Site, format uint32) {
	s.Kill("s3")
	saveInShardZero(t, s)
	s.Kill("s1", "s2")
	require.NoError(t, s.Disks["s1"].RemoveAll("/data"))
	plantStray(t, s, "s2", format)
	s.Start("s1", "s2", "s3")
}

// awaitDispute waits until all three know of it, so the copy is there.
func awaitDispute(s *nodetest.Site) {
	for _, server := range []string{"s1", "s2", "s3"} {
		awaitProblem(s, server+": "+disputed)
	}
}

func requireStoppedAndKept(t *testing.T, s *nodetest.Site) {
	watchForStray(t, s, 10*time.Second)
	status := awaitProblem(s, disputed)
	require.Empty(t, status.Shards[0].Leader)
	for _, host := range status.Hosts {
		require.Empty(t, host.SetAside)
	}
}

func restartEmpty(t *testing.T, s *nodetest.Site, servers ...string) {
	s.Kill(servers...)
	for _, server := range servers {
		require.NoError(t, s.Disks[server].RemoveAll("/data"))
	}
	s.Start(servers...)
}

func awaitEndOfDispute(s *nodetest.Site) {
	s.Await("three copies, and no dispute", func(status *tesselv1.SiteStatus) bool {
		inDispute := slices.ContainsFunc(status.Problems, func(problem string) bool { return strings.Contains(problem, disputed) })
		return !inDispute && len(status.Shards) > 0 && status.Shards[0].Copies == 3
	})
}

// keepOnly takes the manual's steps to go on from one server.
func keepOnly(t *testing.T, s *nodetest.Site, kept string) {
	others := slices.DeleteFunc(s.Servers(), func(name string) bool { return name == kept })
	s.Kill(others...)
	require.True(t, abandonShardZero(t, s, others...).Forced)
	saveInShardZero(t, s)
	time.Sleep(time.Second)
	status := awaitProblem(s, "1 of 3 copies")
	require.NotContains(t, strings.Join(status.Problems, "; "), disputed, "the shard saves")
	for _, server := range others {
		require.NoError(t, s.Disks[server].RemoveAll("/data"))
	}
	s.Start(others...)
	awaitEndOfDispute(s)
}

func TestAWrongReplicaThatWasCopiedGivesNoWrongAnswer(t *testing.T) {
	inIdleTrimmedSite(t, func(t *testing.T, s *nodetest.Site) {
		copyWrongReplica(t, s, shard.BatchFormat)
		watchForStray(t, s, 10*time.Second)
		awaitDispute(s)
		requireStoppedAndKept(t, s)

		_, err := trySend(t, s.Client(), outsideShardZero("s/log/a"), "other shards go on", time.Second)
		require.NoError(t, err)

		keepOnly(t, s, "s3")
		requireNoStray(t, s, straySubject)
	})
}

// The running checksums agree, so only the slice that has the row shows anything.
func TestADisputeOutlastsRestartsAFreshCopyAndTheDeathOfItsOtherSide(t *testing.T) {
	inIdleTrimmedSite(t, func(t *testing.T, s *nodetest.Site) {
		load := savedLoad(s)
		copyWrongReplica(t, s, noRunningSum)
		began := time.Now()
		awaitDispute(s)
		require.Less(t, time.Since(began), 4*time.Second, "a copy is compared at once")
		time.Sleep(time.Second)
		s.Kill("s1", "s2", "s3")
		s.Start("s1", "s2", "s3")
		requireStoppedAndKept(t, s)
		restartEmpty(t, s, "s1")
		requireStoppedAndKept(t, s)
		s.Kill("s3")
		requireStoppedAndKept(t, s)

		require.NoError(t, s.Disks["s3"].RemoveAll("/data"))
		s.Start("s3")
		awaitEndOfDispute(s)
		load.Verify()
	})
}

func TestNoCopyReplacesADisputedReplicaUntilAnOperatorGivesItUp(t *testing.T) {
	inIdleTrimmedSite(t, func(t *testing.T, s *nodetest.Site) {
		load := savedLoad(s)
		copyWrongReplica(t, s, shard.BatchFormat)
		awaitDispute(s)
		time.Sleep(time.Second)
		s.Kill("s3")
		time.Sleep(5 * time.Second)
		pad(t, s, outsideShardZero("s/log/a"), 24)
		s.Start("s3")
		requireStoppedAndKept(t, s)

		restartEmpty(t, s, "s3")
		awaitEndOfDispute(s)
		saveInShardZero(t, s)
		require.True(t, strayIsKnown(t, s.Client().API()), "the operator chose that side")
		load.Verify()
	})
}

func TestTwoReplicasThatDifferWaitForTheThirdToDecide(t *testing.T) {
	inIdleTrimmedSite(t, func(t *testing.T, s *nodetest.Site) {
		s.Kill("s1")
		plantStray(t, s, "s1", noRunningSum)
		s.Start("s1")
		s.AwaitHealth()
		s.Kill("s3")
		awaitProblem(s, "s2: "+disputed)
		requireStoppedAndKept(t, s)
		s.Start("s3")
		awaitRebuildOfS1(s)
		requireNoStray(t, s, straySubject)
	})
}

// The leader's running checksum parts from the others' as it takes a request for a repeat. A replica then moves, before any slice is due.
func TestALeaderThatHasGoneWrongIsOutvotedBeforeItIsCopied(t *testing.T) {
	inIdleTrimmedSite(t, func(t *testing.T, s *nodetest.Site) {
		leader := s.AwaitHealth().Shards[0].Leader
		others := slices.DeleteFunc(s.Servers(), func(name string) bool { return name == leader })
		time.Sleep(time.Second)
		s.Kill(s.Servers()...)
		plantStray(t, s, leader, noRunningSum)
		s.Start(leader, others[0], others[1])
		require.Equal(t, leader, s.AwaitHealth().Shards[0].Leader)
		_, _ = s.Client().Send(within(t, time.Second), &tesselv1.SendRequest{Subject: straySubject, Command: "do", RequestId: "stray", QueueSeconds: 60})
		s.Start("s4")
		s.Await("s4", func(status *tesselv1.SiteStatus) bool {
			return nodetest.Host(status, "s4").GetState() == tesselv1.ServerState_ACTIVE
		})
		remove(t, s, others[0])
		status := s.Await("a verdict", func(status *tesselv1.SiteStatus) bool {
			return strings.Contains(strings.Join(status.Problems, "; "), "its replica")
		})
		require.Contains(t, status.Problems, leader+": its replica of shard 0 differs from the other two, and is to be rebuilt")
	})
}

func TestAnAbandonmentSaysHowToGoOnWithADisputedReplica(t *testing.T) {
	inIdleTrimmedSite(t, func(t *testing.T, s *nodetest.Site) {
		copyWrongReplica(t, s, shard.BatchFormat)
		awaitDispute(s)
		time.Sleep(time.Second)
		s.Kill("s1", "s2", "s3")
		s.Start("s2", "s3")
		require.Contains(t, abandonShardZero(t, s, "s1").Obstacle, "is disputed")
		s.Kill("s2")
		require.True(t, abandonShardZero(t, s, "s1", "s2").Forced)
		requireNoStray(t, s, straySubject)
	})
}

func TestADisputeEndsWhenItsStoreIsSetAside(t *testing.T) {
	inIdleTrimmedSite(t, func(t *testing.T, s *nodetest.Site) {
		copyWrongReplica(t, s, shard.BatchFormat)
		awaitDispute(s)
		s.Kill("s3")
		damageStore(t, s.Disks["s3"])
		s.Start("s3")
		awaitEndOfDispute(s)
		require.NotEmpty(t, nodetest.Host(s.AwaitHealth(), "s3").SetAside)
	})
}

func TestAServerThatMissedTheEndOfItsDisputeTakesACopy(t *testing.T) {
	inIdleTrimmedSite(t, func(t *testing.T, s *nodetest.Site) {
		s.Kill("s1")
		plantStray(t, s, "s1", noRunningSum)
		s.Start("s1")
		s.AwaitHealth()
		s.Net.CutBoth("s3", "s1")
		s.Net.CutBoth("s3", "s2")
		awaitProblem(s, "s1: "+disputed)
		time.Sleep(time.Second)
		s.Kill("s1")
		s.Net.HealAll()
		saveInShardZero(t, s)
		pad(t, s, inShardZero("s/log/a"), 24)
		s.Start("s1")
		awaitEndOfDispute(s)
		requireNoStray(t, s, straySubject)
	})
}

func storedVerdicts(t *testing.T, s *nodetest.Site, server string) []uint32 {
	const checksumBytes = 8
	file, err := s.Disks[server].Open("/data/outvoted")
	if err != nil {
		return nil
	}
	defer file.Close()
	stored, err := io.ReadAll(file)
	require.NoError(t, err)
	set := new(pb.ShardSet)
	require.NoError(t, set.UnmarshalVT(stored[:len(stored)-checksumBytes]))
	return set.Shards
}

func TestAServerRemembersEveryShardInWhichItWasOutvoted(t *testing.T) {
	inIdleTrimmedSite(t, func(t *testing.T, s *nodetest.Site) {
		other := outsideShardZero("s/log/a")
		pad(t, s, other, 24)
		// New leaders compare at once, so both verdicts come before the rebuild.
		s.Kill("s1", "s2", "s3")
		plantStray(t, s, "s1", shard.BatchFormat)
		misleadShard(t, s, "s1", subject.Shard(other, nodetest.Shards), shard.BatchFormat, shardtest.Queue(other, &tesselv1.RequestID{Name: "stray"}, nil))
		s.Start("s1", "s2", "s3")
		for began := time.Now(); len(storedVerdicts(t, s, "s1")) < 2; time.Sleep(10 * time.Millisecond) {
			require.Less(t, time.Since(began), 30*time.Second, "two verdicts were never stored")
		}
		time.Sleep(10 * time.Millisecond)
		s.Kill("s2")
		pad(t, s, other, 1)
		saveInShardZero(t, s)
		s.Kill("s1", "s3")
		s.Start("s1", "s2")
		time.Sleep(10 * time.Second)
		losses, err := abandon(t, s, true, "s3")
		require.NoError(t, err)
		var refused []uint32
		for _, loss := range losses {
			if strings.Contains(loss.Obstacle, "stop s1 and name it too") {
				refused = append(refused, loss.Shard)
			}
		}
		require.ElementsMatch(t, []uint32{0, subject.Shard(other, nodetest.Shards)}, refused)
	})
}

// Only a leader that has joined a dispute, and so has stopped answering, has its slice compared again.
func TestALeaderSoonJoinsADisputeWhoseSliceItMissed(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3).Found()
		for range 3 {
			time.Sleep(5 * time.Second)
			leader := s.AwaitHealth().Shards[0].Leader
			followers := slices.DeleteFunc(s.Servers(), func(name string) bool { return name == leader })
			follower := s.Running[followers[0]]
			follower.BeginDispute(0, &pb.Dispute{Slice: &pb.Slice{Keys: [][]byte{[]byte("k")}}, Rivals: followers[1:], Index: follower.Applied(0)})
			time.Sleep(500 * time.Millisecond)
			require.False(t, follower.InDispute(0))
			saveInShardZero(t, s)
		}
	})
}

// No replica's own disk is asked: one that restarts at once has not saved it.
func TestTheSiteKeepsAVerdictThatAReplicaHasMissed(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		time.Sleep(20 * time.Second)
		require.Zero(t, s.Running["s1"].SavedVerdict(0), "all three have agreed")
		s.Kill("s3")
		missedAfter := s.Running["s1"].Applied(0)
		time.Sleep(20 * time.Second)
		s.Kill("s1", "s2")
		s.Start("s1", "s2", "s3")
		s.AwaitHealth()
		require.Greater(t, s.Running["s3"].SavedVerdict(0), missedAfter)
	})
}
