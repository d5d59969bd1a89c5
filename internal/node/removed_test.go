package node_test

import (
	"bytes"
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
	"github.com/tessel-freight/tessel/internal/storage/backup"
)

// cutOff keeps removed servers from hearing the two that took their places.
func cutOff(s *nodetest.Site, removed ...string) {
	for _, name := range removed {
		s.Net.CutBoth(name, "s4")
		s.Net.CutBoth(name, "s5")
	}
}

func TestOneOldDiskBeginsNoHistoryWithRemovedServers(t *testing.T) {
	longtest.Only(t)
	for name, one := range map[string]struct {
		abandoned []string
		emptied   bool
	}{
		"a sole survivor, and empty ones":       {[]string{"s1", "s2"}, true},
		"a sole survivor, and their last disks": {[]string{"s1", "s2"}, false},
		"one of two survivors":                  {[]string{"s1"}, true},
	} {
		t.Run(name, func(t *testing.T) {
			inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
				s.Kill("s1", "s2")
				last := map[string]*vfs.MemFS{"s1": s.Copy("s1"), "s2": s.Copy("s2")}
				if len(one.abandoned) == 1 {
					s.Start("s2")
				}
				time.Sleep(2 * time.Second)
				requireAllForced(t, s, one.abandoned...)
				save(t, s.Client(), "since", precious)
				old := s.Copy("s3")
				replaceTwo(t, s)

				s.Kill(s.Servers()...)
				cutOff(s, "s1", "s2")
				if !one.emptied {
					maps.Copy(s.Disks, last)
				}
				s.Disks["s3"] = old
				s.Start("s1", "s2", "s3")
				time.Sleep(time.Minute)
				requireNothingIsSaved(t, s)
				awaitProblem(s, survivorsRestarted)

				s.Net.HealAll()
				s.Start("s4", "s5")
				time.Sleep(5 * time.Second)
				s.Kill("s1", "s2")
				s.AwaitHealth()
				require.Equal(t, 1, count(nodetest.Events(t, s.Client(), precious), "later"))
			})
		})
	}
}

func TestNoAbandonmentGoesBackUnaskedToADiskThatTheSiteOutgrew(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, objects := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3), fault.NewArchive(1)
		adjust := s.Adjust
		s.Adjust = func(cfg *node.Config) {
			if cfg.Archive = objects; adjust != nil {
				adjust(cfg)
			}
		}
		s.Found().Kill("s1", "s2")
		time.Sleep(2 * time.Second)
		requireAllForced(t, s, "s1", "s2")
		s.Kill("s3")
		s.Start("s3")
		awaitProblem(s, survivorsRestarted)
		requireAllForced(t, s, "s1", "s2")
		save(t, s.Client(), "since", precious)
		old := s.Copy("s3")
		replaceTwo(t, s)

		s.Kill(s.Servers()...)
		s.Disks["s3"] = old
		s.Start("s3")
		awaitProblem(s, survivorsRestarted)
		req := &tesselv1.AbandonRequest{Servers: []string{"s1", "s2"}, Yes: true}
		_, err := s.Client().Admin().AbandonServers(t.Context(), req)
		require.ErrorContains(t, err, "the archive shows that the site grew back")
		req.OldDisks = true
		_, err = s.Client().Admin().AbandonServers(t.Context(), req)
		require.NoError(t, err)
		save(t, s.Client(), "accepted", precious)
	})
}

func TestABackupNamesTheServersThatItsSiteRemoved(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		outgrowSoleSurvivor(t, s)
		from, err := backup.Open(t.Context(), bytes.NewReader(s.Backup()))
		require.NoError(t, err)
		require.Equal(t, []string{"s1", "s2"}, from.Removed)
	})
}

// forkFounders has the site go on with s4 and s5 in place of s1 and s2, and returns the founders' disks from before that.
func forkFounders(t *testing.T, s *nodetest.Site) map[string]*vfs.MemFS {
	old := map[string]*vfs.MemFS{"s1": s.Copy("s1"), "s2": s.Copy("s2"), "s3": s.Copy("s3")}
	outgrowSoleSurvivor(t, s)
	return old
}

// s3 hears the later servers only after the three have gone on. The other two never hear them.
func TestAHistoryThatHaltsDoesNotLiveOnInRemovedServers(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		old := forkFounders(t, s)
		s.Kill("s3", "s4", "s5")
		s.Disks["s2"], s.Disks["s3"] = old["s2"], old["s3"]
		cutOff(s, "s1", "s2")
		s.Start("s1", "s2", "s3")
		s.AwaitHealth()
		s.Start("s4", "s5")
		for _, name := range []string{"s3", "s1", "s2"} {
			requireFailure(t, s, name, "two histories")
		}
		s.Kill("s1", "s2", "s3")
		for _, name := range []string{"s1", "s2"} {
			_, err := s.TryStart(name)
			require.ErrorContains(t, err, "two histories")
		}

		delete(s.Disks, "s3")
		s.Start("s3")
		s.AwaitHealth()
		require.Equal(t, 1, count(nodetest.Events(t, s.Client(), precious), "later"))
	})
}

// None of the three knows of a server that is left.
func TestASiteFindsAHistoryOfServersThatWereAllRemoved(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		old := forkFounders(t, s)
		s.Start("s6")
		s.AwaitHealth()
		time.Sleep(5 * time.Second)
		remove(t, s, "s3")
		awaitRemoved(s, "s3")
		s.AwaitHealth()
		s.Kill(s.Servers()...)
		maps.Copy(s.Disks, old)
		s.Start("s1", "s2", "s3")
		s.AwaitHealth()

		s.Start("s4", "s5", "s6")
		for name := range old {
			requireFailure(t, s, name, "two histories")
		}
		s.Kill("s1", "s2", "s3")
		s.AwaitHealth()
		require.Equal(t, 1, count(nodetest.Events(t, s.Client(), precious), "later"))
	})
}

func TestServersThatAreHaltingSaveNothingMore(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		first, later := forgetLater(t, s)
		startWithSlowFile(s, "halted", first...)
		c := clientOf(t, s, "caller", first...)
		save(t, c, "forked", precious)
		s.Start(later)
		time.Sleep(200 * time.Millisecond)
		_, err := trySend(t, c, precious, "usurper", 5*time.Second)
		require.Error(t, err, "a step was saved")
	})
}

// The status is the operator's only sign that a restart no longer needs a word.
func TestSurvivorsNeedNoWordOnceTheSiteIsWellAgain(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		admin := clientOf(t, s, "operator", "s3").Admin()
		abandonAndSave(t, s, []string{"s1", "s2"})
		delete(s.Disks, "s1")
		delete(s.Disks, "s2")
		s.Start("s1", "s2")
		require.Eventually(t, func() bool {
			status, err := admin.GetSite(t.Context(), new(tesselv1.GetSiteRequest))
			return err == nil && len(status.Problems) == 0
		}, time.Minute, time.Millisecond)
		s.Kill(s.Servers()...)
		s.Found()
	})
}
