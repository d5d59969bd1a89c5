package backup_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cli/render"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
	"github.com/tessel-freight/tessel/internal/storage/archive"
	"github.com/tessel-freight/tessel/internal/storage/archive/archivetest"
	"github.com/tessel-freight/tessel/internal/storage/backup"
	"github.com/tessel-freight/tessel/internal/storage/store"
)

const parts = "yard/backups/test/parts"

// withArchive also has the site seal small segments.
func (y *yard) withArchive(objects archive.Store, continuous bool) backup.Catalog {
	adjust := y.Adjust
	y.Adjust = func(cfg *node.Config) {
		adjust(cfg)
		cfg.Archive, cfg.ContinuousBackup = objects, continuous
		cfg.SegmentBytes = 16 << 10
	}
	return backup.Catalog{Store: objects, Cluster: "test", Site: "yard"}
}

// heads gives the length of each sender's journal, and so what a later backup must hold.
func (y *yard) heads() (notes []int) {
	for i := range pairs {
		notes = append(notes, len(y.notes(sender(i))))
	}
	return notes
}

func (y *yard) requireConsistent(least []int) {
	y.T.Helper()
	for i := range pairs {
		require.GreaterOrEqual(y.T, len(y.notes(sender(i))), least[i])
		y.await("each message arrives once", func() bool { return slices.Equal(y.notes(sender(i)), y.notes(receiver(i))) })
		y.journal(sender(i))
		y.journal(receiver(i))
	}
	y.requireNoRepeat()
}

// upset cuts each server off for a second, and then cuts its power and starts it again.
func (y *yard) upset(name string) {
	y.Net.Cut(name, fault.Anyone)
	y.Net.Cut(fault.Anyone, name)
	time.Sleep(time.Second)
	y.Net.HealAll()
	time.Sleep(500 * time.Millisecond)
	y.Kill(name)
	time.Sleep(500 * time.Millisecond)
	y.Start(name)
	time.Sleep(time.Second)
}

func TestABackupOutlastsTheLossOfEachServerInTurn(t *testing.T) {
	longtest.Only(t)
	for _, toArchive := range []bool{false, true} {
		t.Run(fmt.Sprint("to the archive: ", toArchive), func(t *testing.T) {
			inYard(t, func(t *testing.T, y *yard) {
				objects := fault.NewArchive(1)
				y.withArchive(objects, false)
				y.found().fill(12)
				stop := y.chatterEvery(200 * time.Millisecond)
				time.Sleep(time.Second)
				least, done := y.heads(), make(chan error, 1)
				var file bytes.Buffer
				if toArchive {
					objects.Set(fault.ArchiveFaults{Delay: 1500 * time.Millisecond})
				}
				go func() {
					var err error
					if toArchive {
						_, err = backup.TakeToArchive(t.Context(), y.client.Admin(), time.Minute, 1)
					} else {
						_, err = backup.Download(t.Context(), y.client.Admin(), time.Minute, 1, &file)
					}
					done <- err
				}()
				for _, name := range y.Servers() {
					require.Empty(t, done, "the backup must meet every fault")
					y.upset(name)
				}
				objects.Set(fault.ArchiveFaults{})
				require.NoError(t, <-done)
				stop()
				if toArchive {
					y.RestoreFrom(objects, "")
				} else {
					y.Restore(file.Bytes())
				}
				y.requireConsistent(least)
				for i := range 24 {
					require.NotEmpty(t, y.journal(fmt.Sprint("yard/log/", i)))
				}
			})
		})
	}
}

func TestAContinuousBackupLosesOnlySecondsThroughFaults(t *testing.T) {
	longtest.Only(t)
	inYard(t, func(t *testing.T, y *yard) {
		objects := fault.NewArchive(1)
		y.withArchive(objects, true)
		y.found()
		stop := y.chatterEvery(200 * time.Millisecond)
		objects.Set(fault.ArchiveFaults{Delay: 50 * time.Millisecond, Fail: 0.05, Spoil: 0.05})
		for _, name := range y.Servers() {
			y.upset(name)
			time.Sleep(2 * time.Second)
		}
		least := y.heads()
		time.Sleep(backup.MostLoss / 2)
		y.Kill(y.Servers()...)
		stop()
		objects.Set(fault.ArchiveFaults{})
		found := y.RestoreFrom(objects, "")
		y.requireConsistent(least)
		require.Contains(t, strings.Join(y.AwaitHealth().Warnings, "\n"), "lost all that was saved after "+found.Taken.AsTime().Format(time.RFC3339))

		y.send(named("later"), order{Note: "saved on the restored site"})
		time.Sleep(10 * time.Second)
		y.RestoreFrom(objects, "")
		require.Len(t, y.notes(named("later")), 1, "the restored site backs itself up")
	})
}

func TestAFirstContinuousBackupGoesOnWhereItsLastKeeperStopped(t *testing.T) {
	longtest.Only(t)
	inYard(t, func(t *testing.T, y *yard) {
		y.found().fill(16)
		y.Kill(y.Servers()...)
		objects := fault.NewArchive(1)
		y.withArchive(objects, true)
		// Nothing is sealed, so all of it is live state. The backup's cut comes long after its first part.
		adjust := y.Adjust
		y.Adjust = func(cfg *node.Config) { adjust(cfg); cfg.SegmentBytes = 0 }
		objects.Set(fault.ArchiveFaults{Delay: 2 * time.Second})
		y.Start("yard1", "yard2", "yard3")
		y.await("progress is noted", func() bool {
			objects.Set(fault.ArchiveFaults{})
			defer objects.Set(fault.ArchiveFaults{Delay: 2 * time.Second})
			return slices.ContainsFunc(archivetest.Names(t, objects, "yard/backups/test"), func(name string) bool { return strings.HasPrefix(name, "unfinished") })
		})
		y.Kill(y.Servers()...)
		objects.Set(fault.ArchiveFaults{})
		require.Empty(t, archivetest.Names(t, objects, "yard/backups/test/points"))
		series, _, _ := strings.Cut(archivetest.Names(t, objects, parts)[0], ".")
		y.Start("yard1", "yard2", "yard3")
		y.AwaitHealth()
		require.Contains(t, y.RestoreFrom(objects, "").Name, series)
		for i := range 32 {
			require.NotEmpty(t, y.journal(fmt.Sprint("yard/log/", i)))
		}
	})
}

func (y *yard) awaitProblem(words string) {
	y.T.Helper()
	y.Await(words, func(s *tesselv1.SiteStatus) bool { return strings.Contains(strings.Join(s.Problems, "\n"), words) })
}

func listed(t *testing.T, c backup.Catalog) []*pb.BackupSummary {
	list, err := c.List(t.Context())
	require.NoError(t, err)
	return list.Backups
}

func verify(ctx context.Context, c backup.Catalog, name string) error {
	from, err := c.Open(ctx, name)
	if err != nil {
		return err
	}
	defer from.Close()
	scratch, err := store.Open(store.Config{FS: vfs.NewMem(), Dir: "/scratch", Site: "yard"})
	if err != nil {
		return err
	}
	defer scratch.Close()
	if err := from.Verify(ctx, scratch); err != nil || from.Summary.MissingSegments == 0 {
		return err
	}
	return fmt.Errorf("it lacks %v", from.Summary.MissingObjects)
}

func TestAContinuousBackupSaysWhenItIsBehindAndMendsALostPart(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		objects := fault.NewArchive(1)
		catalog := y.withArchive(objects, true)
		y.found().send(named("a"), order{Note: "first"})
		objects.Set(fault.ArchiveFaults{Fail: 1})
		y.awaitProblem("the continuous backup is 3")
		y.send(named("a"), order{Note: "in the outage"})
		objects.Set(fault.ArchiveFaults{})
		y.AwaitHealth()
		require.NoError(t, verify(t.Context(), catalog, ""))

		backups := listed(t, catalog)
		newest := backups[len(backups)-1].Name
		archivetest.Damage(t, objects, "yard/backups/test/points/"+newest)
		require.ErrorIs(t, verify(t.Context(), catalog, newest), archive.ErrDamaged)
		require.ErrorIs(t, verify(t.Context(), catalog, ""), backup.ErrNewestBad)
		before := backups[len(backups)-2].Name
		require.NoError(t, verify(t.Context(), catalog, before))

		for _, name := range archivetest.Names(t, objects, parts) {
			require.NoError(t, objects.Delete(t.Context(), parts+"/"+name))
		}
		require.ErrorIs(t, verify(t.Context(), catalog, before), archive.ErrMissing)
		time.Sleep(40 * time.Second)
		y.RestoreFrom(objects, "")
		require.Equal(t, []string{"first", "in the outage"}, y.notes(named("a")))
	})
}

func TestASingleBackupInTheArchiveIsKeptUntilItIsDeleted(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		objects := fault.NewArchive(1)
		catalog := y.withArchive(objects, true)
		y.found().send(named("a"), order{Note: "kept"})
		single, err := backup.TakeToArchive(t.Context(), y.client.Admin(), time.Minute, 0)
		require.NoError(t, err)
		y.send(named("a"), order{Note: "a mistake"})
		time.Sleep(45 * time.Second)
		require.Less(t, len(listed(t, catalog)), 15, "points that later ones replace are deleted")

		found := y.RestoreFrom(objects, single.Name)
		require.Equal(t, []string{"kept"}, y.notes(named("a")))
		require.Positive(t, found.LostEntries)
		require.Greater(t, found.KnownUntil.AsTime().Sub(found.Taken.AsTime()), 40*time.Second)

		require.NoError(t, catalog.Delete(t.Context(), single.Name))
		require.ErrorIs(t, catalog.Delete(t.Context(), single.Name), backup.ErrNoBackup)
		require.NotContains(t, strings.Join(archivetest.Names(t, objects, parts), " "), "single")
		for _, b := range listed(t, catalog) {
			require.NoError(t, verify(t.Context(), catalog, b.Name))
		}
	})
}

func TestARestoreNamesTheSegmentsThatTheArchiveLacks(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		objects := fault.NewArchive(1)
		y.withArchive(objects, false)
		y.found().fill(4)
		time.Sleep(10 * time.Second)
		var segments []string
		for shard := range nodetest.Shards {
			folder := fmt.Sprint("yard/segments/", shard)
			for _, name := range archivetest.Names(t, objects, folder) {
				segments = append(segments, folder+"/"+name)
			}
		}
		require.Greater(t, len(segments), 2)
		_, err := backup.TakeToArchive(t.Context(), y.client.Admin(), time.Minute, 0)
		require.NoError(t, err)
		require.Zero(t, y.RestoreFrom(objects, "").MissingSegments)

		y.Kill(y.Servers()...)
		gone, cut := segments[0], segments[len(segments)-1]
		require.NoError(t, objects.Delete(t.Context(), gone))
		require.NoError(t, objects.Put(t.Context(), cut, archive.Bytes([]byte("short"))))
		from, err := backup.Catalog{Store: objects, Cluster: "test", Site: "yard"}.Open(t.Context(), "")
		require.NoError(t, err)
		defer from.Close()
		into, err := store.Open(store.Config{FS: vfs.NewMem(), Dir: "/restored", Site: "yard"})
		require.NoError(t, err)
		defer into.Close()
		site := &pb.SiteMap{Groups: slices.Repeat([]*pb.Placement{{Want: []uint64{1, 2, 3}}}, int(from.Summary.Shards))}
		require.NoError(t, from.Restore(t.Context(), into, objects, site, time.Now), "the live state is worth having")
		require.EqualValues(t, 2, from.Summary.MissingSegments)
		require.Equal(t, []string{gone, cut}, from.Summary.MissingObjects)
		require.Contains(t, render.Backup(from.Summary), gone)
	})
}

func TestVerifyNamesEverySegmentThatTheArchiveLacks(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		objects := fault.NewArchive(1)
		catalog := y.withArchive(objects, false)
		y.found()
		for range 4 {
			y.fill(4)
			time.Sleep(10 * time.Second)
		}
		var segments []string
		for shard := range nodetest.Shards {
			folder := fmt.Sprint("yard/segments/", shard)
			for _, name := range archivetest.Names(t, objects, folder) {
				segments = append(segments, folder+"/"+name)
			}
		}
		_, err := backup.TakeToArchive(t.Context(), y.client.Admin(), time.Minute, 0)
		require.NoError(t, err)
		y.Kill(y.Servers()...)
		require.Greater(t, len(segments), 11, "more must be lost than a restore names")
		lost := segments[1:]
		archivetest.Damage(t, objects, lost[0])
		for _, name := range lost[1:] {
			require.NoError(t, objects.Delete(t.Context(), name))
		}

		from, err := catalog.Open(t.Context(), "")
		require.NoError(t, err)
		defer from.Close()
		scratch, err := store.Open(store.Config{FS: vfs.NewMem(), Dir: "/scratch", Site: "yard"})
		require.NoError(t, err)
		defer scratch.Close()
		require.NoError(t, from.Verify(t.Context(), scratch))
		require.ElementsMatch(t, lost, from.Summary.MissingObjects)
		require.EqualValues(t, len(lost), from.Summary.MissingSegments)
		require.False(t, from.Summary.Verified)
	})
}

func TestAServerRefusesABackupThatItCannotTake(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		y.found()
		for _, req := range []*tesselv1.BackupRequest{{ToArchive: true}, {Resume: []byte("junk")}, {Resume: pb.Encode(&pb.BackupProgress{SiteId: 1})}} {
			stream, err := y.client.Admin().Backup(t.Context(), req)
			require.NoError(t, err)
			_, err = stream.Recv()
			require.True(t, refusal.Is(err, refusal.Invalid), "%v", err)
		}
	})
}
