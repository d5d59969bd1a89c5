package node_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/knownbug"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

func TestAStepThatWasSavedDuringABriefStallOutlastsTwoOldDisks(t *testing.T) {
	forgetAStepOnThreeServers(t, false)
}

func TestAStepThatThreeServersSavedOutlastsAPowerCutAndTwoOldDisks(t *testing.T) {
	forgetAStepOnThreeServers(t, true)
}

func forgetAStepOnThreeServers(t *testing.T, powerCut bool) {
	inSiteOfFive(t, 1, func(t *testing.T, s *nodetest.Site, replicas, witnesses []string) {
		c, old := clientOf(t, s, "caller", replicas[0]), map[string]*vfs.MemFS{}
		save(t, c, "earlier", precious)
		time.Sleep(time.Second)
		for _, name := range replicas[:2] {
			old[name] = s.Copy(name)
		}
		s.Net.CutBoth(replicas[2], fault.Anyone)
		s.Net.CutBoth(witnesses[1], fault.Anyone)
		began := time.Now()
		saved, err := c.Send(within(t, time.Second), nodetest.Append(precious, "saved"))
		if err != nil {
			return // It is as right to wait for the fourth copy.
		}
		t.Log("saved on three servers after", time.Since(began))
		s.Kill(replicas[0], replicas[1], witnesses[0])
		if powerCut {
			s.Kill(replicas[2], witnesses[1])
			s.Start(replicas[2], witnesses[1])
		}
		s.Net.HealAll()
		maps.Copy(s.Disks, old)
		s.Start(replicas[:2]...)
		requireStoppedOrWhole(t, s, saved)
	})
}

func TestASiteOfFiveWaitsForAllAfterAPowerCutOrIsToldThatNothingIsLost(t *testing.T) {
	inSite(t, 5, func(t *testing.T, s *nodetest.Site) {
		load, all := savedLoad(s), s.Servers()
		s.Kill(all...)
		s.Start(all[1:]...)
		awaitProblem(s, "a restarted replica waits for "+all[0])
		_, err := s.Client().Admin().AbandonServers(t.Context(), &tesselv1.AbandonRequest{Servers: all[:1], Yes: true, NothingLost: true})
		require.NoError(t, err)
		save(t, s.Client(), "after", precious)
		load.Verify()
	})
}

// Three of six are away, and two of them are the shard's.
func TestTheStatusSaysThatAShardCannotSaveWithoutASpare(t *testing.T) {
	inSite(t, 6, func(t *testing.T, s *nodetest.Site) {
		shard := shardOfPrecious(s.AwaitHealth())
		others := slices.DeleteFunc(s.Servers(), func(name string) bool { return slices.Contains(shard.Replicas, name) })
		s.Kill(others...)
		awaitProblem(s, "nothing can be saved while")
		_, err := trySend(t, s.Client(), precious, "on three", time.Second)
		require.Error(t, err)
		s.Start(others[0])
		save(t, s.Client(), "on four", precious)
	})
}

func TestAFourthServerNoticesThatTwoOldDisksLostAStep(t *testing.T) { forgetAStepOnTwoServers(t, 4) }

func TestASiteOfThreeNoticesThatTwoOldDisksLostAStep(t *testing.T) {
	knownbug.Expect(t, `expected: "saved"`)
	forgetAStepOnTwoServers(t, 3)
}

func forgetAStepOnTwoServers(t *testing.T, servers int) {
	inSite(t, servers, func(t *testing.T, s *nodetest.Site) {
		replicas, old := shardOfPrecious(s.AwaitHealth()).Replicas, map[string]*vfs.MemFS{}
		s.Kill(replicas[2])
		save(t, s.Client(), "earlier", precious)
		for _, name := range replicas[:2] {
			old[name] = s.Copy(name)
		}
		saved, err := trySend(t, s.Client(), precious, "saved", time.Minute)
		require.NoError(t, err)
		time.Sleep(20 * time.Millisecond)
		s.Kill(replicas[:2]...)
		maps.Copy(s.Disks, old)
		s.Start(replicas...)
		requireStoppedOrWhole(t, s, saved)
		requireLoss(t, s, subject.Shard(precious, nodetest.Shards))
		s.AwaitHealth()
	})
}

func TestTheStatusSaysThatAShardCannotSaveWithoutItsWitnesses(t *testing.T) {
	inSiteOfFive(t, 1, func(_ *testing.T, s *nodetest.Site, replicas, witnesses []string) {
		s.Kill(replicas[2], witnesses[0], witnesses[1])
		awaitProblem(s, "shard 0: nothing can be saved while")
	})
}
