package node_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
	"github.com/tessel-freight/tessel/internal/storage/datadir"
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

func TestAFourthServerNoticesThatTwoOldDisksLostAStep(t *testing.T) {
	forgetAStepOnTwoServers(t, 4, false)
}

// The disks are put back as copies of their files.
func TestASiteOfThreeNoticesThatTwoOldDisksLostAStep(t *testing.T) {
	forgetAStepOnTwoServers(t, 3, true)
}

// origins gives the files of each server's disk one, which a copy of those files changes.
type origins map[string]int

func inSiteWithOrigins(t *testing.T, servers int, test func(*testing.T, *nodetest.Site, origins)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, copies := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", servers), origins{}
		s.Adjust = func(cfg *node.Config) {
			origin := fmt.Sprint("copy ", copies[cfg.Name])
			cfg.Env.Origin = func(string) string { return origin }
		}
		s.Found()
		time.Sleep(time.Second)
		test(t, s, copies)
	})
}

// saveOnTwoAndGoBack leaves all three replicas stopped, and the two that saved a step with their disks from before it.
func saveOnTwoAndGoBack(t *testing.T, s *nodetest.Site) (replicas []string, saved *tesselv1.Receipt) {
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
	return replicas, saved
}

func forgetAStepOnTwoServers(t *testing.T, servers int, asFiles bool) {
	inSiteWithOrigins(t, servers, func(t *testing.T, s *nodetest.Site, copies origins) {
		replicas, saved := saveOnTwoAndGoBack(t, s)
		if asFiles {
			copies[replicas[0]], copies[replicas[1]] = 1, 1
		}
		s.Start(replicas...)
		requireStoppedOrWhole(t, s, saved)
		s.Kill(replicas...)
		s.Start(replicas...)
		requireStoppedOrWhole(t, s, saved)
		requireLoss(t, s, subject.Shard(precious, nodetest.Shards))
		s.AwaitHealth()
		require.Equal(t, 1, count(nodetest.Events(t, s.Client(), precious), "earlier"), "the copies' data is kept")
	})
}

// Whole images are just what a power cut at their moment leaves, so the site must go on. It loses no more than that step, and tells a reader who had it.
func TestASiteOfThreeTakesTwoOldImagesForAPowerCut(t *testing.T) {
	inSiteWithOrigins(t, 3, func(t *testing.T, s *nodetest.Site, _ origins) {
		replicas, saved := saveOnTwoAndGoBack(t, s)
		s.Start(replicas...)
		s.AwaitHealth()
		require.Equal(t, []string{"earlier"}, slices.Collect(maps.Values(nodetest.Events(t, s.Client(), precious))))
		_, err := s.Client().API().ReadJournal(t.Context(), &tesselv1.ReadJournalRequest{Subject: precious, After: saved.Position})
		require.True(t, refusal.Is(err, refusal.WrongCursor), err)
	})
}

func TestOneCopiedFolderAtATimeNeedsNoOperator(t *testing.T) {
	inSiteWithOrigins(t, 3, func(_ *testing.T, s *nodetest.Site, copies origins) {
		load, all := s.StartLoad(12, 100*time.Millisecond), s.Servers()
		for _, name := range all {
			s.Kill(name)
			copies[name]++
			s.Start(name)
			s.AwaitHealth()
			time.Sleep(time.Second)
		}
		s.Kill(all...)
		s.Start(all...)
		s.AwaitHealth()
		load.Verify()
	})
}

// The first is stopped as soon as the status is clean, and the second is copied meanwhile.
func TestAFolderIsNoCopyOnceTheStatusPasses(t *testing.T) {
	inSiteWithOrigins(t, 3, func(t *testing.T, s *nodetest.Site, copies origins) {
		s.Kill("s1")
		copies["s1"]++
		s.Start("s1")
		admin := s.Client().Admin()
		for end := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
			status, err := admin.GetSite(t.Context(), new(tesselv1.GetSiteRequest))
			if err == nil && len(status.Problems) == 0 {
				break
			}
			require.True(t, time.Now().Before(end), status)
		}
		s.Kill("s1", "s2")
		copies["s2"]++
		s.Start("s1", "s2")
		s.AwaitHealth()
	})
}

func TestASiteThatWasMovedByCopyingGoesOnAtTheOperatorsWord(t *testing.T) {
	for _, servers := range []int{3, 5} {
		for name, giveWord := range map[string]func(*testing.T, *nodetest.Site){
			"in each folder": func(t *testing.T, s *nodetest.Site) {
				all := s.Servers()
				s.Kill(all...)
				for _, name := range all {
					require.NoError(t, s.Disks[name].Remove("/data/"+datadir.OriginFile))
				}
				s.Start(all...)
			},
			"by abandon": func(t *testing.T, s *nodetest.Site) {
				_, err := s.Client().Admin().AbandonServers(t.Context(), &tesselv1.AbandonRequest{Yes: true, NothingLost: true})
				require.NoError(t, err)
			},
		} {
			t.Run(fmt.Sprint(servers, " ", name), func(t *testing.T) {
				inSiteWithOrigins(t, servers, func(t *testing.T, s *nodetest.Site, copies origins) {
					load, all := savedLoad(s), s.Servers()
					s.Kill(all...)
					for _, name := range all {
						copies[name]++
					}
					s.Start(all...)
					awaitProblem(s, "saved steps may be missing")
					_, err := trySend(t, s.Client(), precious, "unasked", 5*time.Second)
					require.Error(t, err)
					giveWord(t, s)
					s.AwaitHealth()
					load.Verify()
				})
			})
		}
	}
}

func TestTheStatusSaysThatAShardCannotSaveWithoutItsWitnesses(t *testing.T) {
	inSiteOfFive(t, 1, func(_ *testing.T, s *nodetest.Site, replicas, witnesses []string) {
		s.Kill(replicas[2], witnesses[0], witnesses[1])
		awaitProblem(s, "shard 0: nothing can be saved while")
	})
}

// The sixth has left, so this is a site of five, which saves without any two.
func TestASiteThatHasJustShrunkToFiveSavesWithoutTwo(t *testing.T) {
	inSite(t, 6, func(t *testing.T, s *nodetest.Site) {
		time.Sleep(20 * time.Second)
		remove(t, s, "s6")
		admin := s.Client().Admin()
		for end := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
			status, err := admin.GetSite(t.Context(), new(tesselv1.GetSiteRequest))
			if host := nodetest.Host(status, "s6"); err == nil && (host == nil || host.State == tesselv1.ServerState_REMOVED) {
				break
			}
			require.True(t, time.Now().Before(end), status)
		}
		shard := shardOfPrecious(s.Await("a status", func(*tesselv1.SiteStatus) bool { return true }))
		s.Kill("s6")
		s.Kill(shard.Witnesses...)
		_, err := trySend(t, s.Client(), precious, "on three", 20*time.Second)
		require.NoError(t, err)
	})
}
