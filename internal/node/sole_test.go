package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/cluster/topology"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
)

func requireNothingIsSaved(t *testing.T, s *nodetest.Site) {
	_, err := trySend(t, s.Client(), precious, "usurper", 10*time.Second)
	require.Error(t, err, "a step was saved")
}

func requireWaitFor(t *testing.T, s *nodetest.Site, away string) {
	requireNothingIsSaved(t, s)
	awaitProblem(s, "a restarted replica waits for "+away)
}

const survivorsRestarted = "the survivors of an abandonment have restarted"

// vouchForSurvivors is what an operator does once every server runs, if survivors restarted before their shards had grown again.
func vouchForSurvivors(t *testing.T, s *nodetest.Site) {
	time.Sleep(5 * time.Second)
	status := awaitProblem(s, survivorsRestarted)
	losses, err := abandon(t, s, true)
	require.NoError(t, err)
	for _, group := range append(status.Shards, status.Control) {
		forced := slices.ContainsFunc(losses, func(loss *tesselv1.ShardLoss) bool { return loss.Shard == group.Shard && loss.Forced })
		require.True(t, forced || !group.AwaitsAbandon, "group %d: %v", group.Shard, losses)
	}
}

// waysOn are what an operator can do for shards that wait for a server.
var waysOn = map[string]func(t *testing.T, s *nodetest.Site, away string){
	"it returns": func(_ *testing.T, s *nodetest.Site, away string) { s.Start(away) },
	"it is abandoned": func(t *testing.T, s *nodetest.Site, away string) {
		_, err := abandon(t, s, true, away)
		require.NoError(t, err)
	},
}

func requireAllForced(t *testing.T, s *nodetest.Site, lost ...string) {
	losses, err := abandon(t, s, true, lost...)
	require.NoError(t, err)
	require.Len(t, losses, nodetest.Shards+1)
	for _, loss := range losses {
		require.True(t, loss.Forced, loss)
	}
}

func TestSurvivorsWithDisksFromBeforeTheSiteGrewBackWaitForTheOthers(t *testing.T) {
	for name, one := range map[string]struct{ survivors, lost []string }{
		"one": {[]string{"s3"}, []string{"s1", "s2"}},
		"two": {[]string{"s2", "s3"}, []string{"s1"}},
	} {
		t.Run(name, func(t *testing.T) {
			inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
				s.Kill(s.Servers()...)
				s.Start(one.survivors...)
				awaitProblem(s, "no leader")
				requireAllForced(t, s, one.lost...)
				save(t, s.Client(), "few", precious)
				old := map[string]*vfs.MemFS{}
				for _, name := range one.survivors {
					old[name] = s.Disks[name].CrashClone(vfs.CrashCloneCfg{})
				}
				for _, name := range one.lost {
					delete(s.Disks, name)
				}
				s.Start(one.lost...)
				s.AwaitHealth()
				save(t, s.Client(), "later", precious)
				time.Sleep(time.Second)

				s.Kill(s.Servers()...)
				for name, disk := range old {
					s.Disks[name] = disk
				}
				s.Start(one.survivors...)
				requireNothingIsSaved(t, s)
				awaitProblem(s, "a restarted replica waits for s1")
				s.Start(one.lost...)
				s.AwaitHealth()
				require.Equal(t, 1, count(nodetest.Events(t, s.Client(), precious), "later"))
			})
		})
	}
}

func TestASoleSurvivorThatRestartsGoesOnOnlyOnAnOperatorsWord(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		abandonAndSave(t, s, []string{"s1", "s2"})
		save(t, s.Client(), "alone", precious)
		s.Kill("s3")
		s.Start("s3")
		awaitProblem(s, "a restarted replica waits for s1, s2")
		requireAllForced(t, s, "s1", "s2")
		save(t, s.Client(), "alone", precious)

		s.Kill("s3")
		delete(s.Disks, "s1")
		delete(s.Disks, "s2")
		s.Start("s3", "s1", "s2")
		requireNothingIsSaved(t, s)
		vouchForSurvivors(t, s)
		s.AwaitHealth()
		require.Equal(t, 2, count(nodetest.Events(t, s.Client(), precious), "alone"))
	})
}

func TestASoleSurvivorThatHasLostItsLogWaitsUntilTheLossIsAccepted(t *testing.T) {
	for name, named := range map[string][]string{"the others are back": nil, "the others are away": {"s1", "s2"}} {
		t.Run(name, func(t *testing.T) {
			inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
				abandonAndSave(t, s, []string{"s1", "s2"})
				s.Kill("s3")
				require.NoError(t, s.Disks["s3"].RemoveAll("/data/log"))
				s.Start("s3")
				if delete(s.Disks, "s1"); named == nil {
					delete(s.Disks, "s2")
					s.Start("s1", "s2")
				}
				requireNothingIsSaved(t, s)
				awaitProblem(s, "s3 has lost its copy")
				requireAllForced(t, s, named...)
				save(t, s.Client(), "afterwards", precious)
			})
		})
	}
}

// The two servers that s3's old disk knows of have no replicas left, so only their maps tell of the others.
func TestASoleSurvivorsOldDiskWaitsForServersThatJoinedSince(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		abandonAndSave(t, s, []string{"s1", "s2"})
		old := s.Disks["s3"].CrashClone(vfs.CrashCloneCfg{})
		s.Start("s1", "s2", "s4", "s5")
		s.AwaitHealth()
		for _, name := range []string{"s1", "s2"} {
			remove(t, s, name)
			awaitRemoved(s, name)
		}
		save(t, s.Client(), "later", precious)
		time.Sleep(5 * time.Second)
		s.Kill("s3", "s4", "s5")
		s.Disks["s3"] = old
		s.Start("s3")
		requireNothingIsSaved(t, s)
		s.Start("s4", "s5")
		s.AwaitHealth()
		require.Equal(t, 1, count(nodetest.Events(t, s.Client(), precious), "later"))
	})
}

// outgrowSoleSurvivor replaces s1 and s2 with s4 and s5, saves a step, and returns s3's disk from when it was alone.
func outgrowSoleSurvivor(t *testing.T, s *nodetest.Site) (old *vfs.MemFS) {
	abandonAndSave(t, s, []string{"s1", "s2"})
	old = s.Copy("s3")
	replaceTwo(t, s)
	return old
}

// replaceTwo replaces s1 and s2 with s4 and s5. It drops their disks, and saves a step.
func replaceTwo(t *testing.T, s *nodetest.Site) {
	s.Start("s4", "s5")
	s.Await("s4 and s5 to join", func(status *tesselv1.SiteStatus) bool {
		return nodetest.Host(status, "s4").GetState() == tesselv1.ServerState_ACTIVE && nodetest.Host(status, "s5").GetState() == tesselv1.ServerState_ACTIVE
	})
	for _, name := range []string{"s1", "s2"} {
		remove(t, s, name)
		awaitRemoved(s, name)
		if s.Running[name] != nil {
			s.Kill(name)
		}
		delete(s.Disks, name)
	}
	s.AwaitHealth()
	save(t, s.Client(), "later", precious)
}

func startWithSlowMap(s *nodetest.Site, name string) { startWithSlowFile(s, topology.File, name) }

func startWithSlowFile(s *nodetest.Site, file string, names ...string) {
	slow := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.Contains(op.Path, file) {
			time.Sleep(time.Second)
		}
		return nil
	})
	s.Adjust = func(cfg *node.Config) { cfg.Env.FS = errorfs.Wrap(cfg.Env.FS, slow) }
	s.Start(names...)
	s.Adjust = nil
}

// The two servers that s3's old disk knows of have witnessed nothing, and they answer before their map is on that disk.
func TestASoleSurvivorsOldDiskWaitsForALaterMapThatIsSlowToBeStored(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		old := outgrowSoleSurvivor(t, s)
		s.Start("s1", "s2")
		time.Sleep(5 * time.Second)

		s.Kill("s3", "s4", "s5")
		s.Disks["s3"] = old
		startWithSlowMap(s, "s3")
		requireWaitFor(t, s, "s4, s5")
		s.Start("s4", "s5")
		s.AwaitHealth()
		require.Equal(t, 1, count(nodetest.Events(t, s.Client(), precious), "later"))
	})
}

// Here those two take the old disk's own map, so the later one comes from servers that are not asked.
func TestASoleSurvivorsOldDiskWaitsForALaterMapFromServersThatItDoesNotKnow(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		old := outgrowSoleSurvivor(t, s)
		s.Kill("s3")
		s.Disks["s3"] = old
		for _, removed := range []string{"s1", "s2"} {
			s.Net.CutBoth(removed, "s4")
			s.Net.CutBoth(removed, "s5")
		}
		s.Start("s1", "s2")
		time.Sleep(3 * time.Second)
		startWithSlowMap(s, "s3")
		c, err := client.New([]string{"s3:2"}, client.WithDialer(s.Net.Boot("near s3").Dial))
		require.NoError(t, err)
		defer c.Close()
		var saved []string
		for i := range 40 {
			event := fmt.Sprint("new ", i)
			if _, err := trySend(t, c, precious, event, 200*time.Millisecond); err == nil {
				saved = append(saved, event)
			}
			time.Sleep(100 * time.Millisecond)
		}
		require.NotEmpty(t, saved)
		s.Kill("s1", "s2", "s3")
		events := nodetest.Events(t, s.Client(), precious)
		for _, event := range append(saved, "later") {
			require.Equal(t, 1, count(events, event), event)
		}
	})
}

func TestASoleSurvivorsOldDiskAndAnEmptyOneWaitForTheThirdHoweverLongItIsAway(t *testing.T) {
	for name, goOn := range waysOn {
		t.Run(name, func(t *testing.T) {
			inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
				abandonAndSave(t, s, []string{"s1", "s2"})
				old := s.Copy("s3")
				s.Start("s1", "s2")
				s.AwaitHealth()
				save(t, s.Client(), "later", precious)
				time.Sleep(time.Second) // for s1 to have it, whichever two saved it
				s.Kill(s.Servers()...)
				s.Disks["s3"] = old
				delete(s.Disks, "s2")
				s.Start("s2", "s3")
				time.Sleep(time.Minute)
				requireWaitFor(t, s, "s1")

				goOn(t, s, "s1")
				save(t, s.Client(), "afterwards", precious)
				events := nodetest.Events(t, s.Client(), precious)
				require.Equal(t, 1, count(events, "since"))
				if s.Running["s1"] != nil {
					require.Equal(t, 1, count(events, "later"))
				}
			})
		})
	}
}
