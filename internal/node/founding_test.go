package node_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

var founders = []string{"s1", "s2", "s3"}

func inNewSite(t *testing.T, adjust func(*node.Config), test func(*testing.T, *nodetest.Site)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
		s.Adjust = adjust
		test(t, s)
	})
}

func requireFailure(t *testing.T, s *nodetest.Site, name, reason string) {
	t.Helper()
	select {
	case err := <-s.Running[name].Failed():
		require.ErrorContains(t, err, reason)
	case <-time.After(20 * time.Second):
		require.FailNow(t, name+" goes on")
	}
}

func requireNoSite(t *testing.T, s *nodetest.Site, problem string) {
	t.Helper()
	receipt, err := trySend(t, s.Client(), precious, "usurper", 20*time.Second)
	require.Error(t, err, receipt)
	status, err := clientOf(t, s, "c1", "s1").Admin().GetSite(t.Context(), new(tesselv1.GetSiteRequest))
	require.NoError(t, err)
	require.Contains(t, fmt.Sprint(status.Problems), problem)
}

func TestASiteThatCanSpanMachinesIsFoundedOnlyOnAWordThatIsUsedUp(t *testing.T) {
	inNewSite(t, func(cfg *node.Config) { cfg.FoundsOnWord = true }, func(t *testing.T, s *nodetest.Site) {
		allow := func(name string) error {
			return node.AllowFounding(node.Config{Name: name, Servers: s.Founders, DataDir: "/data", Env: env.Env{FS: s.Disks[name]}})
		}
		s.Start(founders...)
		requireNoSite(t, s, "tessel server found")
		require.ErrorContains(t, allow("s2"), "the first by name")
		require.NoError(t, allow("s1"))
		s.AwaitHealth()
		require.NotContains(t, filesUnder(t, s.Copy("s1"), "/data"), "/data/found")
		require.ErrorContains(t, allow("s1"), "belongs to a site already")

		s.Kill(founders...)
		s.Start(founders...)
		save(t, s.Client(), "saved", precious)
		wipe(s, founders...)
		requireNoSite(t, s, "tessel server found")
	})
}

func TestNoSiteIsFoundedThatItsArchiveAlreadyHas(t *testing.T) {
	objects := fault.NewArchive(1)
	inNewSite(t, func(cfg *node.Config) { cfg.Archive, cfg.ContinuousBackup = objects, true }, func(t *testing.T, s *nodetest.Site) {
		save(t, s.Found().Client(), "saved", precious)
		wipe(s, founders...)
		requireNoSite(t, s, "its archive has")
	})
}

// In each case the founders have forgotten s4, which starts long after them.
func TestFoundersThatWentOnWithoutALaterServerStopWhenTheyHearIt(t *testing.T) {
	for name, empty := range map[string]bool{"empty disks": true, "old disks": false} {
		t.Run(name, func(t *testing.T) {
			inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
				s.Kill(founders...)
				old, current := map[string]*vfs.MemFS{}, map[string]*vfs.MemFS{}
				for _, name := range founders {
					if !empty {
						old[name] = s.Copy(name)
					}
				}
				s.Start("s1", "s2", "s3", "s4")
				time.Sleep(30 * time.Second)
				s.AwaitHealth()
				save(t, s.Client(), "saved", precious)
				s.Kill(s.Servers()...)
				for _, name := range founders {
					current[name], s.Disks[name] = s.Disks[name], old[name]
				}
				save(t, s.Found().Client(), "forked", precious)
				s.Kill(founders...)
				s.Found()

				s.Start("s4")
				for _, name := range founders {
					requireFailure(t, s, name, "two histories")
				}
				s.Kill(founders...)
				for _, name := range founders {
					_, err := s.TryStart(name)
					require.ErrorContains(t, err, "two histories")
					s.Disks[name] = current[name]
				}
				require.Empty(t, s.Running["s4"].Failed())
				s.Found()
				events := nodetest.Events(t, s.Client(), precious)
				require.Equal(t, []int{1, 0}, []int{count(events, "saved"), count(events, "forked")})
			})
		})
	}
}

func TestAServerThatWasOffWhileOthersJoinedIsNoOtherHistory(t *testing.T) {
	longtest.Only(t)
	inSite(t, 5, func(t *testing.T, s *nodetest.Site) {
		s.Kill("s1")
		s.Start("s6", "s7")
		time.Sleep(time.Minute)
		s.Start("s1")
		require.Len(t, s.AwaitHealth().Hosts, 7)
	})
}

func TestAnEarlierSitesDiskThatHasLostItsMapIsRefused(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		backup := s.Backup()
		save(t, s.Client(), "earlier site", precious)
		earlier := s.Copy("s1")
		s.Restore(backup)
		s.Kill("s1")
		s.Disks["s1"] = earlier
		for _, name := range []string{"/data/site-map", "/data/control-state"} {
			rewrite(t, earlier, name, flipBits)
		}
		s.Start("s1")
		requireFailure(t, s, "s1", "another cluster")

		s.Kill("s1")
		rewrite(t, s.Disks["s1"], "/data/identity.json", flipBits)
		_, err := s.TryStart("s1")
		require.ErrorContains(t, err, "may be of another site")
	})
}

func TestAnEmptyServerThatJoinedASurvivorGoesOverToTheRestoredSite(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		save(t, s.Client(), "backed up", precious)
		backup := s.Backup()
		s.Kill("s1", "s2")
		delete(s.Disks, "s1")
		delete(s.Disks, "s2")
		require.NoError(t, s.TryRestore("s1", backup))
		s.Start("s2")
		time.Sleep(5 * time.Second)
		s.Start("s1")
		requireFailure(t, s, "s3", "another cluster")
		s.Kill("s3")
		save(t, s.Client(), "restored", precious)
		require.Equal(t, 1, count(nodetest.Events(t, s.Client(), precious), "backed up"))
	})
}

// Until it has stored a map, the empty founder hears both sites. Each knows another lifetime under the restored server's name.
func TestARestoredServerIsNotTakenForACopyOfTheEarlierSites(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		backup := s.Backup()
		s.Kill("s1", "s2")
		delete(s.Disks, "s1")
		delete(s.Disks, "s2")
		require.NoError(t, s.TryRestore("s1", backup))
		s.Start("s1")
		time.Sleep(time.Second)
		startWithSlowMap(s, "s2")
		requireRestoredServerStays(t, s)
	})
}

// Here it has met the earlier site's server of that name, and has joined that site.
func TestAServerThatGoesOverToTheRestoredSiteLeavesTheOldSitesLifetimesBehind(t *testing.T) {
	inSite(t, 5, func(t *testing.T, s *nodetest.Site) {
		backup := s.Backup()
		s.Kill(s.Servers()...)
		for _, name := range []string{"s2", "s3", "s4", "s5"} {
			delete(s.Disks, name)
		}
		s.Start("s1", "s2")
		time.Sleep(5 * time.Second)
		s.Kill("s1")
		delete(s.Disks, "s1")
		require.NoError(t, s.TryRestore("s1", backup))
		s.Start("s1", "s3", "s4")
		requireRestoredServerStays(t, s)
	})
}

// requireRestoredServerStays fails if s1 restarts. While a founder is missing, it would then wait for that.
func requireRestoredServerStays(t *testing.T, s *nodetest.Site) {
	began := time.Now()
	time.Sleep(20 * time.Second)
	status, err := clientOf(t, s, "operator", "s1").Admin().GetSite(t.Context(), new(tesselv1.GetSiteRequest))
	require.NoError(t, err)
	require.False(t, nodetest.Host(status, "s1").StartedAt.AsTime().After(began), "the restored server has restarted")
	save(t, clientOf(t, s, "caller", "s1"), "restored", precious)
}

// The survivor's site has had an abandonment since the restored site had one of its own.
func TestAServerThatGoesOverToTheRestoredSiteLeavesTheOldSitesAbandonmentsBehind(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		save(t, s.Client(), "backed up", precious)
		backup := s.Backup()
		s.Kill("s1", "s2")
		awaitProblem(s, "no leader")
		old := s.Copy("s3")
		s.Restore(backup)
		s.AwaitHealth()
		abandonAndSave(t, s, []string{"s2", "s3"})
		s.Kill("s1")

		s.Disks["s3"] = old.CrashClone(vfs.CrashCloneCfg{})
		s.Start("s3")
		time.Sleep(2 * time.Second)
		_, err := abandon(t, s, true, "s1", "s2")
		require.NoError(t, err)
		s.Kill("s3")
		// Its shards are still stuck, as if it had been another shard that went on. So s2 joins, and gets no entry.
		tellOfAbandonments(t, s.Disks["s3"], old)
		s.Disks["s3"] = old
		delete(s.Disks, "s2")
		s.Start("s2", "s3")
		time.Sleep(5 * time.Second)
		s.Kill("s3")
		s.Start("s1")
		time.Sleep(time.Minute)
		require.Empty(t, s.Running["s1"].Failed())
		require.Empty(t, s.Running["s2"].Failed())

		requireWaitFor(t, s, "s3") // s1's disk could be from before its shards grew to s3.
		requireAllForced(t, s, "s3")
		s.Await("s2 to be refilled", func(status *tesselv1.SiteStatus) bool {
			return !slices.ContainsFunc(status.Shards, func(shard *tesselv1.ShardStatus) bool { return shard.Copies < 2 })
		})
		require.Empty(t, s.Running["s1"].Failed())
		require.Empty(t, s.Running["s2"].Failed())
		require.Equal(t, 1, count(nodetest.Events(t, s.Client(), precious), "since"))
	})
}

// forgetLater saves a step with one more server, and then turns all off and gives the founders disks from before that one joined.
func forgetLater(t *testing.T, s *nodetest.Site) (first []string, later string) {
	t.Helper()
	first, later = s.Servers(), s.Server(len(s.Running)+1)
	s.Kill(first...)
	old := map[string]*vfs.MemFS{}
	for _, name := range first {
		old[name] = s.Copy(name)
	}
	s.Start(first...)
	s.Start(later)
	time.Sleep(30 * time.Second)
	s.AwaitHealth()
	save(t, s.Client(), "saved", precious)
	s.Kill(s.Servers()...)
	maps.Copy(s.Disks, old)
	return first, later
}

func TestFoundersWhoseClocksAreBehindStopWhenTheyHearAServerThatTheyForgot(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		clocks := wallClocks{}
		s.Adjust = func(cfg *node.Config) { cfg.Env.Clock = clocks.of(cfg.Name) }
		forgetLater(t, s)
		for _, name := range founders {
			clocks[name].Jump(-time.Hour)
		}
		save(t, s.Found().Client(), "forked", precious)
		s.Start("s4")
		requireFailure(t, s, "s1", "two histories")
	})
}

func TestEmptyFoundersWhoseClocksAreBehindStopWhenTheyHearALaterServer(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		forgetLater(t, s)
		behind := fault.NewClock(fault.NewFakeClock())
		behind.Jump(-24 * time.Hour)
		s.Adjust = func(cfg *node.Config) { cfg.Env.Clock = behind }
		for _, name := range founders {
			delete(s.Disks, name)
		}
		s.Found()
		s.Adjust = nil
		s.Start("s4")
		requireFailure(t, s, "s1", "two histories")
		require.Empty(t, s.Running["s4"].Failed())
	})
}

func TestFoundersSaveNoStepBeforeTheirMapCanShowAFork(t *testing.T) {
	forkBesideSlowControl(t, 3, time.Second)
}

func TestFoundersWhoseControlGroupIsStuckStopWhenTheyHearAServerThatTheyForgot(t *testing.T) {
	forkBesideSlowControl(t, 3, 5*time.Second)
}

func TestFoundersWithWitnessesSaveNoStepBeforeTheirMapCanShowAFork(t *testing.T) {
	forkBesideSlowControl(t, 5, 5*time.Second)
}

// forkBesideSlowControl starts the forgotten server as soon as the founders have saved a step.
func forkBesideSlowControl(t *testing.T, servers int, stall time.Duration) {
	inSite(t, servers, func(t *testing.T, s *nodetest.Site) {
		time.Sleep(time.Second) // for the witnesses to be chosen
		old, later := forgetLater(t, s)
		slowControl := errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpCreate && strings.Contains(op.Path, "control-state") {
				time.Sleep(stall)
			}
			return nil
		})
		s.Adjust = func(cfg *node.Config) { cfg.Env.FS = errorfs.Wrap(cfg.Env.FS, slowControl) }
		s.Start(old...)
		save(t, s.Client(), "forked", precious)
		s.Start(later)
		requireFailure(t, s, "s1", "two histories")
	})
}

// The founder that planned the last map runs throughout, but is cut off while the fourth server joins.
func TestOldDisksBesideAServerThatWasCutOffStopWhenTheyHearAServerThatTheyForgot(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		s.Kill(founders...)
		s.Found()
		time.Sleep(time.Minute)
		planner := s.AwaitHealth().Control.Leader
		others, old := slices.DeleteFunc(s.Servers(), func(name string) bool { return name == planner }), map[string]*vfs.MemFS{}
		for _, name := range others {
			old[name] = s.Copy(name)
		}
		s.Net.CutBoth(planner, fault.Anyone)
		time.Sleep(5 * time.Second)
		s.Start("s4")
		time.Sleep(time.Minute)
		save(t, clientOf(t, s, "c1", others...), "saved", precious)
		s.Kill(others[0], others[1], "s4")
		maps.Copy(s.Disks, old)
		s.Net.HealAll()
		s.Start(others...)
		save(t, s.Client(), "forked", precious)
		s.Start("s4")
		requireFailure(t, s, others[0], "two histories")
	})
}

// The old disks do without one founder, so the witnesses seal the control group. No operator has chosen their history.
func TestASealDoesNotMakeOldDisksTheChosenHistory(t *testing.T) {
	longtest.Only(t)
	for _, away := range []string{"s1", "s2", "s3", "s4", "s5", "s6"} {
		t.Run(away, func(t *testing.T) {
			inSite(t, 6, func(t *testing.T, s *nodetest.Site) {
				time.Sleep(time.Second)
				old, later := forgetLater(t, s)
				old = slices.DeleteFunc(old, func(name string) bool { return name == away })
				s.Start(old...)
				save(t, s.Client(), "forked", precious)
				time.Sleep(5 * time.Second)
				s.Start(later)
				requireFailure(t, s, old[0], "an old copy")
				require.Empty(t, s.Running[later].Failed())
			})
		})
	}
}
