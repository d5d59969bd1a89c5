package archiver_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/api/paging"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
	"github.com/tessel-freight/tessel/internal/storage/archive"
	"github.com/tessel-freight/tessel/internal/storage/archive/archivetest"
	"github.com/tessel-freight/tessel/internal/storage/archiver"
	"github.com/tessel-freight/tessel/internal/storage/backup"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

const (
	limit    = 256 << 10
	subjects = 2
	folder   = "s/segments/0"
)

// site has one shard, with small segments.
type site struct {
	*nodetest.Site
	archive *fault.Archive
	limit   int64
	client  *client.Client
	random  *rand.ChaCha8
	events  int
}

func newSite(t *testing.T, limit int64) *site {
	s := &site{Site: nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3), archive: fault.NewArchive(1), limit: limit, random: rand.NewChaCha8([32]byte{})}
	s.Adjust = func(cfg *node.Config) {
		cfg.Shards, cfg.SegmentBytes, cfg.Archive, cfg.LocalHistoryBytes = 1, 64<<10, s.archive, s.limit
	}
	return s
}

func onSite(t *testing.T, limit int64, test func(*testing.T, *site)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, limit)
		s.client = s.Found().Client()
		test(t, s)
	})
}

func subject(i int) string { return fmt.Sprint("s/log/", i%subjects) }

// write saves events of 16 KiB that do not compress. A subject takes a snapshot after 16.
func (s *site) write(events int) {
	s.T.Helper()
	for range events {
		s.writeTo(subject(s.events))
		s.events++
	}
}

func (s *site) writeTo(id string) {
	s.T.Helper()
	data := make([]byte, 16<<10)
	_, _ = s.random.Read(data)
	request := nodetest.Append(id, "")
	request.Data = pb.Encode(&tesselv1.Append{Events: []*tesselv1.Event{{Type: "e", Data: data}}})
	_, err := s.client.Send(s.T.Context(), request)
	require.NoError(s.T, err)
	time.Sleep(100 * time.Millisecond)
}

// local lists a server's segments of entries, oldest first.
func (s *site) local(server string) (infos []segment.Info, bytes int64) {
	names, err := s.Disks[server].List("/data/segments")
	require.NoError(s.T, err)
	for _, name := range names {
		if info, ok := segment.ParseName(name); ok && info.Level == 0 {
			infos, bytes = append(infos, info), bytes+info.Bytes
		}
	}
	slices.SortFunc(infos, func(a, b segment.Info) int { return int(a.After) - int(b.After) })
	return infos, bytes
}

func (s *site) awaitLevelling() {
	s.T.Helper()
	time.Sleep(2 * time.Second) // The status may lack a segment that was due, or has just been sealed.
	s.Await("each disk to be within its limit", func(status *tesselv1.SiteStatus) bool {
		return len(status.Problems) == 0 && status.Archive.GetArchivedSegments() > 0 && status.Archive.WaitingSegments == 0 &&
			!slices.ContainsFunc(s.Servers(), func(server string) bool {
				_, bytes := s.local(server)
				return s.limit > 0 && bytes > s.limit
			})
	})
}

func (s *site) awaitProblem(words string) {
	s.T.Helper()
	s.Await(words, func(status *tesselv1.SiteStatus) bool {
		return strings.Contains(strings.Join(status.Problems, "\n"), words)
	})
}

func (s *site) read() (events int, _ error) {
	for i := range subjects {
		journal, err := paging.Reader{API: s.client.API(), Timeout: 5 * time.Second}.VerifiedJournal(s.T.Context(), subject(i))
		if err != nil {
			return 0, err
		}
		for _, e := range journal {
			events += len(e.Entry.Events)
		}
	}
	return events, nil
}

func (s *site) requireAllEvents() {
	s.T.Helper()
	events, err := s.read()
	require.NoError(s.T, err)
	require.Equal(s.T, s.events, events)
	feed, err := s.client.API().FollowFeed(s.T.Context(), new(tesselv1.FollowFeedRequest))
	require.NoError(s.T, err)
	for fed := 0; fed < s.events; {
		page, err := feed.Recv()
		require.NoError(s.T, err)
		for _, e := range page.Entries {
			fed += len(e.Entry.Events)
		}
	}
}

func TestADiskLevelsOffAndOldEntriesAreStillReadAndFed(t *testing.T) {
	longtest.Only(t)
	onSite(t, limit, func(t *testing.T, s *site) {
		s.archive.Set(fault.ArchiveFaults{Delay: 20 * time.Millisecond, Fail: 0.05, Spoil: 0.2})
		for range 2 {
			s.write(150)
			s.awaitLevelling()
		}
		kept, _ := s.local("s1")
		require.NotEmpty(t, kept)
		for i := range kept[1:] {
			require.Equal(t, kept[i].Through, kept[i+1].After, "the oldest go first")
		}
		s.archive.Set(fault.ArchiveFaults{})
		s.requireAllEvents()

		s.Kill("s3")
		delete(s.Disks, "s3")
		s.Start("s3")
		s.awaitLevelling()
		time.Sleep(10 * time.Second)
		repaired, _ := s.local("s3")
		kept, _ = s.local("s1")
		require.Equal(t, kept, repaired, "a repair fetches only what the limit keeps")
	})
}

func TestWithNoLimitNothingIsDropped(t *testing.T) {
	longtest.Only(t)
	onSite(t, 0, func(t *testing.T, s *site) {
		s.write(12)
		s.awaitLevelling()
		// A follower makes its files a moment after their seals.
		s.Await("s2 to have two segments", func(*tesselv1.SiteStatus) bool {
			kept, _ := s.local("s2")
			return len(kept) >= 2
		})
		s.awaitLevelling()
		kept, _ := s.local("s2")
		require.Zero(t, kept[0].After)

		// Nothing reads these, so only the scrub can find them.
		require.NoError(t, s.archive.Delete(t.Context(), folder+"/"+kept[0].Name()))
		archivetest.Damage(t, s.archive, folder+"/"+kept[1].Name())
		time.Sleep(4 * time.Minute)
		for _, info := range kept[:2] {
			data, err := s.archive.Get(t.Context(), folder+"/"+info.Name(), 0, info.Bytes)
			require.NoError(t, err)
			require.NoError(t, info.Check(data))
		}
	})
}

func TestAnArchiveThatIsDownHoldsUpOnlyReadsOfDroppedEntries(t *testing.T) {
	longtest.Only(t)
	for name, faults := range map[string]fault.ArchiveFaults{"refusing": {Fail: 1}, "silent": {Delay: time.Hour}} {
		t.Run(name, func(t *testing.T) {
			onSite(t, limit, func(t *testing.T, s *site) {
				_, err := s.client.Send(t.Context(), nodetest.Append("s/log/asleep", "in a dropped segment"))
				require.NoError(t, err)
				s.write(60)
				s.awaitLevelling()
				s.archive.Set(faults)
				s.awaitProblem("the archive memory fails")
				before, _ := s.local("s1")
				for _, server := range s.Servers() {
					s.Kill(server)
					s.write(20)
					_, err = s.client.Send(t.Context(), nodetest.Append("s/log/asleep", "after a failover"))
					require.NoError(t, err)
					s.Start(server)
					time.Sleep(5 * time.Second)
				}
				_, err = s.read()
				require.True(t, refusal.Is(err, refusal.Unavailable), "%v", err)
				s.awaitProblem("the archive memory fails")
				now, _ := s.local("s1")
				require.Subset(t, now, before)
				s.archive.Set(fault.ArchiveFaults{})
				s.awaitLevelling()
				s.requireAllEvents()
			})
		})
	}
}

func TestABadObjectIsMendedWhileACopyRemainsAndReportedIfNoneDoes(t *testing.T) {
	onSite(t, limit, func(t *testing.T, s *site) {
		s.write(40)
		s.awaitLevelling()
		kept, _ := s.local("s1")
		lost, damaged := folder+"/"+kept[0].Name(), folder+"/"+kept[1].Name()
		require.NoError(t, s.archive.Delete(t.Context(), lost))
		archivetest.Damage(t, s.archive, damaged)
		s.write(40)
		s.awaitLevelling()
		now, _ := s.local("s1")
		require.Greater(t, now[0].After, kept[1].After)
		s.requireAllEvents()

		data, err := s.archive.Get(t.Context(), damaged, 0, 1<<20)
		require.NoError(t, err)
		archivetest.Damage(t, s.archive, damaged)
		_, err = s.read()
		require.Error(t, err)
		s.awaitProblem(kept[1].Name())
		s.write(4)
		require.NoError(t, s.archive.Put(t.Context(), damaged, archive.Bytes(data)))
		s.awaitLevelling()
		s.requireAllEvents()
	})
}

func TestAServerWithAnotherArchiveDropsNothingThatItCannotReadThere(t *testing.T) {
	for problem, marked := range map[string]bool{"lacks the site's mark": false, "missing or damaged": true} {
		t.Run(problem, func(t *testing.T) {
			onSite(t, limit, func(t *testing.T, s *site) {
				s.write(1)
				odd := slices.DeleteFunc(s.Servers(), func(name string) bool { return name == s.AwaitHealth().Shards[0].Leader })[0]
				shared := s.archive
				s.archive = fault.NewArchive(2)
				if marked {
					time.Sleep(10 * time.Second)
					marks := archivetest.Names(t, shared, s.Name)
					require.Len(t, marks, 1)
					require.NoError(t, s.archive.Put(t.Context(), s.Name+"/"+marks[0], archive.Bytes(nil)))
				}
				s.archive.Set(fault.ArchiveFaults{Spoil: 1})
				s.Kill(odd)
				s.Start(odd)
				s.write(60)
				s.awaitProblem(problem)
				kept, _ := s.local(odd)
				require.Zero(t, kept[0].After)
				require.NotEmpty(t, archivetest.Names(t, shared, folder))
			})
		})
	}
}

func TestBackupsOfASiteThatHasDroppedHistory(t *testing.T) {
	longtest.Only(t)
	onSite(t, limit, func(t *testing.T, s *site) {
		s.write(200)
		s.awaitLevelling()
		history := s.archive.Written()
		_, err := backup.TakeToArchive(t.Context(), s.client.Admin(), time.Minute, 0)
		require.NoError(t, err)
		require.Less(t, s.archive.Written()-history, history/2, "it sends no segment again")
		file := s.Backup()

		s.RestoreFrom(s.archive, "")
		s.awaitLevelling()
		s.requireAllEvents()

		s.archive = fault.NewArchive(2)
		s.Restore(file)
		s.awaitLevelling()
		s.requireAllEvents()

		// With no archive, the servers hold it all again.
		old := s.archive
		_, err = backup.TakeToArchive(t.Context(), s.client.Admin(), time.Minute, 0)
		require.NoError(t, err)
		s.Adjust = func(cfg *node.Config) { cfg.Shards = 1 }
		s.RestoreFrom(old, "")
		old.Set(fault.ArchiveFaults{Fail: 1})
		s.requireAllEvents()
	})
}

func (s *site) requireArchived(infos []segment.Info) {
	s.T.Helper()
	require.NotEmpty(s.T, infos)
	for _, info := range infos {
		require.NoError(s.T, archiver.Segments{Store: s.archive, Site: s.Name}.Check(s.T.Context(), info))
	}
}

func (s *site) wipeArchive(infos []segment.Info) {
	for _, info := range infos {
		require.NoError(s.T, s.archive.Delete(s.T.Context(), folder+"/"+info.Name()))
	}
}

// A drill may share the archive that has a live site's only copies.
func TestARestoreWritesOverNoSoundObject(t *testing.T) {
	onSite(t, 0, func(t *testing.T, s *site) {
		s.write(20)
		s.awaitLevelling()
		kept, _ := s.local("s1")
		s.requireArchived(kept)
		file := s.Backup()
		s.Kill(s.Servers()...)
		clear(s.Disks)
		s.archive.Set(fault.ArchiveFaults{Spoil: 1})
		err := s.TryRestore("s1", file)
		s.requireArchived(kept)
		require.NoError(t, err)
	})
}

func TestABackupToTheArchiveAddsTheSegmentsThatItLost(t *testing.T) {
	onSite(t, limit, func(t *testing.T, s *site) {
		s.write(60)
		s.awaitLevelling()
		kept, _ := s.local("s1")
		s.wipeArchive(kept[:1])
		_, err := backup.TakeToArchive(t.Context(), s.client.Admin(), time.Minute, 0)
		require.NoError(t, err)
		s.requireArchived(kept)

		require.NoError(t, s.archive.Delete(t.Context(), folder+"/"+archivetest.Names(t, s.archive, folder)[0]))
		taken, err := backup.TakeToArchive(t.Context(), s.client.Admin(), time.Minute, 0)
		require.NoError(t, err)
		require.EqualValues(t, 1, taken.MissingSegments, "no copy of the oldest segment is left")

		pieces, err := s.client.Admin().Backup(t.Context(), &tesselv1.BackupRequest{ToArchive: true})
		for err == nil {
			_, err = pieces.Recv()
		}
		require.ErrorContains(t, err, "missing", "a caller that cannot be told is refused")
	})
}

func TestAnArchiveThatWasEmptiedIsFilledAgainWithinSeconds(t *testing.T) {
	onSite(t, 0, func(_ *testing.T, s *site) {
		s.write(100)
		s.awaitLevelling()
		time.Sleep(10 * time.Second)
		kept, _ := s.local("s1")
		s.wipeArchive(kept)
		time.Sleep(10 * time.Second)
		s.requireArchived(kept)
	})
}

func TestARemovalLeavesThreeCopiesOfWhatIsWithinTheLimit(t *testing.T) {
	onSite(t, 0, func(t *testing.T, s *site) {
		s.write(100)
		s.awaitLevelling()
		kept, _ := s.local("s1")
		adjust := s.Adjust
		s.Adjust = func(cfg *node.Config) { adjust(cfg); cfg.CopyRate = 64 << 10 }
		s.Start("s4")
		s.Await("s4 to join", func(status *tesselv1.SiteStatus) bool {
			return nodetest.Host(status, "s4").GetState() == tesselv1.ServerState_ACTIVE
		})
		_, err := s.client.Admin().RemoveServer(t.Context(), &tesselv1.ServerRequest{Server: "s1"})
		require.NoError(t, err)
		s.Await("s1 to be removed", func(status *tesselv1.SiteStatus) bool {
			host := nodetest.Host(status, "s1")
			return host == nil || host.State == tesselv1.ServerState_REMOVED
		})
		copied, _ := s.local("s4")
		require.Subset(t, copied, kept)
	})
}

func TestASegmentInAFolderCountsOnlyOnceItsNameIsFlushed(t *testing.T) {
	disk, data := vfs.NewCrashableMem(), []byte("entries")
	info := segment.Info{Through: 1, Bytes: int64(len(data)), Hash: sha256.Sum256(data)}
	in := func(disk vfs.FS) archiver.Segments {
		return archiver.Segments{Store: archive.Folder(disk, "/archive"), Site: "s"}
	}
	// This is what a leader leaves that is killed just after its rename.
	require.NoError(t, env.MakeDir(disk, "/archive/"+folder, 0o750))
	file, err := disk.Create("/archive/"+in(disk).Name(info), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(slices.Clone(data))
	require.NoError(t, errors.Join(err, file.Sync(), file.Close()))

	require.NoError(t, in(disk).Check(t.Context(), info))
	require.NoError(t, in(disk.CrashClone(vfs.CrashCloneCfg{})).Check(t.Context(), info))
}
