package node_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

func TestASurvivorThatLacksItsRecordOfLossesGoesOnOnlyIfAsked(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		s.Kill("s1", "s2")
		time.Sleep(2 * time.Second)
		requireAllForced(t, s, "s1", "s2")
		s.Kill("s3")
		s.Start("s3")
		awaitProblem(s, survivorsRestarted)
		requireAllForced(t, s, "s1", "s2")
		save(t, s.Client(), "since", precious)

		req := &tesselv1.AbandonRequest{Servers: []string{"s1", "s2"}, Yes: true}
		s.Kill("s3")
		require.NoError(t, s.Disks["s3"].Remove("/data.last-loss"))
		for range 2 { // No start writes a record that would vouch for the disk.
			s.Start("s3")
			awaitProblem(s, survivorsRestarted)
			_, err := s.Client().Admin().AbandonServers(t.Context(), req)
			require.ErrorContains(t, err, "last-loss is missing")
			s.Kill("s3")
		}
		s.Start("s3")
		awaitProblem(s, survivorsRestarted)
		req.OldDisks = true
		_, err := s.Client().Admin().AbandonServers(t.Context(), req)
		require.NoError(t, err)
		save(t, s.Client(), "accepted", precious)
	})
}

func TestNeitherRecordOfLossesVouchesForADiskWithoutTheOther(t *testing.T) {
	t.Parallel()
	for _, trouble := range []string{"last-loss is missing", "the archive has no record", "cannot read the archive"} {
		t.Run(trouble, func(t *testing.T) {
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
				save(t, s.Client(), "since", precious)
				time.Sleep(2 * time.Second)
				s.Kill("s3")
				switch trouble {
				case "last-loss is missing":
					require.NoError(t, s.Disks["s3"].Remove("/data.last-loss"))
				case "the archive has no record":
					objects = fault.NewArchive(1)
				default:
					objects.Set(fault.ArchiveFaults{Fail: 1})
				}
				s.Start("s3")
				awaitProblem(s, survivorsRestarted)
				req := &tesselv1.AbandonRequest{Servers: []string{"s1", "s2"}, Yes: true}
				_, err := s.Client().Admin().AbandonServers(t.Context(), req)
				require.ErrorContains(t, err, trouble)
				req.OldDisks = true
				_, err = s.Client().Admin().AbandonServers(t.Context(), req)
				require.NoError(t, err)
			})
		})
	}
}

// Every byte that is left is as if the site had never grown back.
func TestNoAbandonmentGoesBackUnaskedToAnOldMachineThatNoRecordOutdates(t *testing.T) {
	for name, wait := range map[string]time.Duration{"as it starts": 0, "later": 10 * time.Second} {
		t.Run(name, func(t *testing.T) {
			inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
				abandonAndSave(t, s, []string{"s1", "s2"})
				time.Sleep(2 * time.Second)
				old := s.Disks["s3"].CrashClone(vfs.CrashCloneCfg{})
				replaceTwo(t, s)
				s.Kill(s.Servers()...)
				s.Disks["s3"] = old
				s.Start("s3")
				time.Sleep(wait)
				req := &tesselv1.AbandonRequest{Servers: []string{"s1", "s2"}, Yes: true}
				_, err := s.Client().Admin().AbandonServers(t.Context(), req)
				require.ErrorContains(t, err, "--old-disks")
				awaitProblem(s, survivorsRestarted)

				preview, err := abandon(t, s, false, "s1", "s2")
				require.NoError(t, err)
				require.NotEmpty(t, preview)
				req.OldDisks = true
				_, err = s.Client().Admin().AbandonServers(t.Context(), req)
				require.NoError(t, err)
				save(t, s.Client(), "accepted", precious)
			})
		})
	}
}

func TestOneOfTwoSurvivorsGoesOnUnaskedOnlyIfItKeptRunning(t *testing.T) {
	for name, restarted := range map[string]bool{"it kept running": false, "it restarted": true} {
		t.Run(name, func(t *testing.T) {
			inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
				s.Kill(s.Servers()...)
				s.Start("s2", "s3")
				awaitProblem(s, "no leader")
				requireAllForced(t, s, "s1")
				save(t, s.Client(), "since", precious)
				time.Sleep(5 * time.Second)
				if s.Kill("s2"); restarted {
					s.Kill("s3")
					s.Start("s3")
				}
				time.Sleep(5 * time.Second)
				req := &tesselv1.AbandonRequest{Servers: []string{"s1", "s2"}, Yes: true}
				if restarted {
					_, err := s.Client().Admin().AbandonServers(t.Context(), req)
					require.ErrorContains(t, err, "--old-disks")
				}
				req.OldDisks = restarted
				_, err := s.Client().Admin().AbandonServers(t.Context(), req)
				require.NoError(t, err)
				save(t, s.Client(), "accepted", precious)
			})
		})
	}
}

func TestNoAbandonmentGoesBackUnaskedToADiskFromBeforeAnEarlierOne(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		time.Sleep(2 * time.Second)
		old := s.Disks["s3"].CrashClone(vfs.CrashCloneCfg{})
		abandonAndSave(t, s, []string{"s1", "s2"})
		replaceTwo(t, s)
		s.Kill(s.Servers()...)
		require.NoError(t, vfs.CopyAcrossFS(s.Disks["s3"], "/data.last-loss", old, "/data.last-loss"))
		s.Disks["s3"] = old
		s.Start("s3")
		time.Sleep(10 * time.Second)
		req := &tesselv1.AbandonRequest{Servers: []string{"s1", "s2"}, Yes: true}
		_, err := s.Client().Admin().AbandonServers(t.Context(), req)
		require.ErrorContains(t, err, "the file beside the data folder of s3 shows")
		req.OldDisks = true
		_, err = s.Client().Admin().AbandonServers(t.Context(), req)
		require.NoError(t, err)
		save(t, s.Client(), "accepted", precious)
	})
}
