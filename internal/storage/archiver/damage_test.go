package archiver_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/platform/knownbug"
	"github.com/tessel-freight/tessel/internal/storage/archive"
	"github.com/tessel-freight/tessel/internal/storage/archive/archivetest"
	"github.com/tessel-freight/tessel/internal/storage/backup"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

// dropOldest writes until no server has the oldest segment, and returns its object's name.
func (s *site) dropOldest() string {
	s.write(100)
	s.awaitLevelling()
	names := archivetest.Names(s.T, s.archive, folder)
	return folder + "/" + names[slices.IndexFunc(names, func(name string) bool {
		info, _ := segment.ParseName(name)
		return info.Level == 0 && info.After == 0
	})]
}

func TestADamagedObjectIsStillReportedAfterARestartAndByARestore(t *testing.T) {
	onSite(t, limit, func(t *testing.T, s *site) {
		name := s.dropOldest()
		_, err := backup.TakeToArchive(t.Context(), s.client.Admin(), time.Minute, 0)
		require.NoError(t, err)
		sound, err := s.archive.Get(t.Context(), name, 0, 1<<20)
		require.NoError(t, err)
		archivetest.Damage(t, s.archive, name)
		_, err = s.read()
		require.Error(t, err)
		time.Sleep(10 * time.Second)
		s.restart()
		time.Sleep(8 * time.Second)
		require.NotZero(t, s.Await("a status", func(*tesselv1.SiteStatus) bool { return true }).Archive.BadObjects)

		s.Kill(s.Servers()...)
		clear(s.Disks)
		from, err := backup.Catalog{Store: s.archive, Cluster: "test", Site: s.Name}.Open(t.Context(), "")
		require.NoError(t, err)
		defer from.Close()
		require.NoError(t, s.TryRestoreFrom("s1", from))
		require.Equal(t, []string{name}, from.Summary.MissingObjects)

		require.NoError(t, s.archive.Put(t.Context(), name, archive.Bytes(sound)))
		s.Found()
		time.Sleep(10 * time.Second)
		s.awaitLevelling()
		s.requireAllEvents()
		require.NotContains(t, archivetest.Names(t, s.archive, folder), name[len(folder)+1:]+".damaged")
	})
}

func TestARestoreNamesADamagedSegmentThatNoServerHadRead(t *testing.T) {
	knownbug.Expect(t, "the restore said nothing of the damage")
	onSite(t, limit, func(t *testing.T, s *site) {
		name := s.dropOldest()
		_, err := backup.TakeToArchive(t.Context(), s.client.Admin(), time.Minute, 0)
		require.NoError(t, err)
		s.Kill(s.Servers()...)
		clear(s.Disks)
		archivetest.Damage(t, s.archive, name)
		from, err := backup.Catalog{Store: s.archive, Cluster: "test", Site: s.Name}.Open(t.Context(), "")
		require.NoError(t, err)
		defer from.Close()
		require.NoError(t, s.TryRestoreFrom("s1", from))
		require.NotZero(t, from.Summary.MissingSegments, "the restore said nothing of the damage")
	})
}

func TestASiteThatHasLostASegmentCanStillBeBackedUp(t *testing.T) {
	knownbug.Expect(t, "one lost segment stopped the backup")
	onSite(t, limit, func(t *testing.T, s *site) {
		require.NoError(t, s.archive.Delete(t.Context(), s.dropOldest()))
		_, err := backup.TakeToArchive(t.Context(), s.client.Admin(), time.Minute, 0)
		require.NoError(t, err, "one lost segment stopped the backup")
	})
}
