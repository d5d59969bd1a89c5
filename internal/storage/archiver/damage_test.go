package archiver_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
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
		taken, err := backup.TakeToArchive(t.Context(), s.client.Admin(), time.Minute, 0)
		require.NoError(t, err)
		require.Equal(t, []string{name}, taken.MissingObjects)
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

// loseSiteAndDamage damages a segment once the site is gone, and opens its backup.
func (s *site) loseSiteAndDamage(faults fault.ArchiveFaults) (name string, _ *backup.Reader) {
	name = s.dropOldest()
	_, err := backup.TakeToArchive(s.T.Context(), s.client.Admin(), time.Minute, 0)
	require.NoError(s.T, err)
	s.Kill(s.Servers()...)
	clear(s.Disks)
	archivetest.Damage(s.T, s.archive, name)
	s.archive.Set(faults)
	from, err := backup.Catalog{Store: s.archive, Cluster: "test", Site: s.Name}.Open(s.T.Context(), "")
	require.NoError(s.T, err)
	return name, from
}

func (s *site) restoreAfterDamage(faults fault.ArchiveFaults) (string, *pb.BackupSummary) {
	name, from := s.loseSiteAndDamage(faults)
	defer from.Close()
	require.NoError(s.T, s.TryRestoreFrom("s1", from))
	return name, from.Summary
}

func TestARestoreNamesADamagedSegmentThatNoServerHadRead(t *testing.T) {
	onSite(t, limit, func(t *testing.T, s *site) {
		name, said := s.restoreAfterDamage(fault.ArchiveFaults{})
		require.Equal(t, []string{name}, said.MissingObjects, "the restore said nothing of the damage")
		require.Zero(t, said.UnreadSegments)
	})
}

func TestARestoreNamesADamagedSegmentInASlowArchive(t *testing.T) {
	onSite(t, limit, func(t *testing.T, s *site) {
		name, said := s.restoreAfterDamage(fault.ArchiveFaults{Delay: 12 * time.Second})
		require.Equal(t, []string{name}, said.MissingObjects, "the restore said nothing of the damage")
		require.Zero(t, said.UnreadSegments)
	})
}

func TestARestoresCheckOutlastsAnOutageAndEndsIfTheArchiveStaysAway(t *testing.T) {
	for outage, missing := range map[time.Duration]uint64{20 * time.Second: 1, time.Hour: 0} {
		t.Run(outage.String(), func(t *testing.T) {
			onSite(t, limit, func(t *testing.T, s *site) {
				_, from := s.loseSiteAndDamage(fault.ArchiveFaults{})
				defer from.Close()
				require.NoError(t, s.RestoreUnchecked("s1", from))
				s.archive.Set(fault.ArchiveFaults{Fail: 1})
				defer time.AfterFunc(outage, func() { s.archive.Set(fault.ArchiveFaults{}) }).Stop()
				began := time.Now()
				from.CheckUnread(t.Context())
				require.Less(t, time.Since(began), 90*time.Second)
				require.Equal(t, missing, from.Summary.MissingSegments)
				require.Equal(t, missing == 0, from.Summary.UnreadSegments > 0)
			})
		})
	}
}

// restoreWithout replaces the site from a backup that lacks one segment, and requires that the rest is there.
func (s *site) restoreWithout(name string, from *backup.Reader) {
	s.T.Helper()
	s.Kill(s.Servers()...)
	clear(s.Disks)
	require.NoError(s.T, s.TryRestoreFrom("s1", from))
	require.Equal(s.T, []string{name}, from.Summary.MissingObjects)
	s.Start("s1", "s2", "s3")
	time.Sleep(30 * time.Second)
	s.client = s.Client()
	s.write(subjects)
	for i := range subjects {
		page, err := s.client.API().ReadJournal(s.T.Context(), &tesselv1.ReadJournalRequest{Subject: subject(i), After: 10, AnyHistory: true})
		require.NoError(s.T, err)
		require.NotEmpty(s.T, page.Entries)
		require.Greater(s.T, page.Head, uint64(s.events/subjects-1))
	}
}

func TestASiteThatHasLostASegmentCanStillBeBackedUp(t *testing.T) {
	onSite(t, limit, func(t *testing.T, s *site) {
		name := s.dropOldest()
		require.NoError(t, s.archive.Delete(t.Context(), name))
		taken, err := backup.TakeToArchive(t.Context(), s.client.Admin(), time.Minute, 0)
		require.NoError(t, err, "one lost segment stopped the backup")
		require.Equal(t, []string{name}, taken.MissingObjects)

		from, err := backup.Open(t.Context(), bytes.NewReader(s.Backup()))
		require.NoError(t, err)
		adjust := s.Adjust
		s.Adjust = func(cfg *node.Config) { adjust(cfg); cfg.Archive, cfg.LocalHistoryBytes = nil, 0 }
		s.restoreWithout(name, from)
	})
}

func TestABackupInAnArchiveThatHasLostASegmentIsRestoredToAnotherOrToNone(t *testing.T) {
	longtest.Only(t)
	for _, test := range []struct {
		name    string
		damaged bool
		to      archive.Store
	}{{"missing", false, fault.NewArchive(2)}, {"damaged", true, fault.NewArchive(2)}, {"no archive", false, nil}} {
		t.Run(test.name, func(t *testing.T) {
			onSite(t, limit, func(t *testing.T, s *site) {
				name := s.dropOldest()
				_, err := backup.TakeToArchive(t.Context(), s.client.Admin(), time.Minute, 0)
				require.NoError(t, err)
				s.Kill(s.Servers()...)
				if test.damaged {
					archivetest.Damage(t, s.archive, name)
				} else {
					require.NoError(t, s.archive.Delete(t.Context(), name))
				}
				from, err := backup.Catalog{Store: s.archive, Cluster: "test", Site: s.Name}.Open(t.Context(), "")
				require.NoError(t, err)
				defer from.Close()
				adjust := s.Adjust
				s.Adjust = func(cfg *node.Config) { adjust(cfg); cfg.Archive, cfg.LocalHistoryBytes = test.to, 0 }
				s.restoreWithout(name, from)
			})
		})
	}
}

func TestABackupLeavesOutNoSegmentThatAnAbsentServerMayHave(t *testing.T) {
	onSite(t, limit, func(t *testing.T, s *site) {
		require.NoError(t, s.archive.Delete(t.Context(), s.dropOldest()))
		s.Kill("s3")
		_, err := backup.TakeToArchive(t.Context(), s.client.Admin(), time.Minute, 0)
		require.ErrorContains(t, err, "no server could supply it")
	})
}

func TestTheContinuousBackupGoesOnPastASegmentThatWasLostBeforeItsUpload(t *testing.T) {
	onSite(t, 0, func(t *testing.T, s *site) {
		adjust := s.Adjust
		s.Adjust = func(cfg *node.Config) { adjust(cfg); cfg.Archive = nil }
		s.restart()
		s.write(100)
		time.Sleep(time.Minute)
		kept, _ := s.local("s1")
		servers := s.Servers()
		s.Kill(servers...)
		for _, server := range servers {
			require.NoError(t, s.Disks[server].Remove("/data/segments/"+kept[0].Name()))
		}
		s.Adjust = func(cfg *node.Config) { adjust(cfg); cfg.ContinuousBackup = true }
		s.Start(servers...)
		s.write(10)
		written := time.Now()
		s.Await("a backup", func(status *tesselv1.SiteStatus) bool { return status.Archive.GetBackedUp().AsTime().After(written) })
		s.awaitProblem("no copy is left")

		from, err := backup.Catalog{Store: s.archive, Cluster: "test", Site: s.Name}.Open(t.Context(), "")
		require.NoError(t, err)
		defer from.Close()
		s.restoreWithout(folder+"/"+kept[0].Name(), from)
	})
}
