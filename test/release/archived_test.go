package release

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/storage/archive"
	"github.com/tessel-freight/tessel/internal/storage/backup"
	"github.com/tessel-freight/tessel/test/release/depot"
)

// archivedSubjects are those of TestRecordArchive. The first has entries that only the archive holds.
var (
	archivedSubjects = []string{"box0", "box1", "box2", "box3"}
	doubter          = archivedSubjects[3]
)

// forEachArchive gives a site the disks and the archive of each release that has them recorded.
func forEachArchive(t *testing.T, test func(t *testing.T, s *memorySite, kept *recording, objects archive.Store)) {
	for _, release := range []string{"fourth", "fifth", "sixth"} {
		t.Run(release, func(t *testing.T) {
			inMemory(t, func(t *testing.T, s *memorySite) {
				kept := s.resume(release + ".archived")
				s.Disks = nodetest.UnpackUpgraded(t, "testdata/"+release+".archived.zip", servers...)
				objects, adjust := archive.Folder(s.Disks["archive"], "/data"), s.Adjust
				s.Adjust = func(cfg *node.Config) {
					adjust(cfg)
					cfg.Archive, cfg.ContinuousBackup, cfg.LocalHistoryBytes = objects, true, 1<<20
				}
				test(t, s, kept, objects)
			})
		})
	}
}

func (s *memorySite) requireArchivedWhole(kept *recording) {
	s.await("the servers are whole", s.serversAreWhole)
	s.requireJournalsBegin(kept.AtBackup)
	s.awaitDoubt(doubter, kept.InDoubt)
	s.order("box1", depot.Order{Note: "the same key", Key: "key"})
	s.awaitNotes(archivedSubjects, "dropped the same key", "told a bug in a letter")
	require.Equal(s.t, 1, s.crane.started("keyed"))
	require.NotContains(s.t, s.problems(), "archive")
}

func TestAReleasesArchiveOpensWhole(t *testing.T) {
	forEachArchive(t, func(_ *testing.T, s *memorySite, kept *recording, _ archive.Store) {
		s.startServers()
		s.requireArchivedWhole(kept)
		s.awaitNotes(archivedSubjects, "lifted wait")
	})
}

func TestAReleasesContinuousBackupRestoresWhole(t *testing.T) {
	forEachArchive(t, func(t *testing.T, s *memorySite, kept *recording, objects archive.Store) {
		clear(s.Disks)
		from, err := backup.Catalog{Store: objects, Cluster: "local", Site: s.Name}.Open(t.Context(), "")
		require.NoError(t, err)
		defer from.Close()
		require.NoError(t, s.TryRestoreFrom("s1", from))
		s.startServers()
		s.await("the servers are whole", s.serversAreWhole)
		s.AllowUndated()
		s.CloseLoss()
		s.requireArchivedWhole(kept)
		require.Zero(t, s.crane.started("wait"), "a restore starts nothing that it brings back")
	})
}
