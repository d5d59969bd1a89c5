package backup_test

import (
	"context"
	"iter"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
	"github.com/tessel-freight/tessel/internal/storage/archive"
	"github.com/tessel-freight/tessel/internal/storage/archive/archivetest"
	"github.com/tessel-freight/tessel/internal/storage/backup"
)

// oddLister lists in reverse order of name, and can be made to list no points.
type oddLister struct {
	archive.Store
	blind atomic.Bool
}

func (o *oddLister) List(ctx context.Context, folder string) iter.Seq2[archive.Object, error] {
	return func(yield func(archive.Object, error) bool) {
		var all []archive.Object
		for object, err := range o.Store.List(ctx, folder) {
			if err != nil {
				yield(object, err)
				return
			}
			all = append(all, object)
		}
		for _, object := range slices.Backward(all) {
			if o.blind.Load() && strings.HasSuffix(folder, "/points") || !yield(object, nil) {
				return
			}
		}
	}
}

func TestARestoreReadsTheNewestBackupOfAStoreThatDoesNotSort(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		objects := &oddLister{Store: fault.NewArchive(1)}
		y.withArchive(objects, true)
		y.found()
		time.Sleep(10 * time.Second)
		y.send(named("a"), order{Note: "late"})
		time.Sleep(40 * time.Second)
		y.RestoreFrom(objects, "")
		require.Equal(t, []string{"late"}, y.notes(named("a")))
	})
}

func TestAListingThatIsFalselyEmptyPrunesNothing(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		objects := &oddLister{Store: fault.NewArchive(1)}
		catalog := y.withArchive(objects, true)
		y.found()
		first := listed(t, catalog)[0].Name
		objects.blind.Store(true)
		y.Kill(y.Servers()...)
		for _, name := range archivetest.Names(t, objects, "yard/backups/test/newest") {
			require.NoError(t, objects.Delete(t.Context(), "yard/backups/test/newest/"+name))
		}
		y.Start("yard1", "yard2", "yard3") // The keeper finds no series to go on with.
		time.Sleep(40 * time.Second)
		objects.blind.Store(false)
		require.NoError(t, verify(t.Context(), catalog, first))
	})
}

func TestASiteThatWasFoundedAnewDoesNotHideTheLostOnesBackup(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		objects := fault.NewArchive(1)
		catalog := y.withArchive(objects, true)
		y.found().send(named("a"), order{Note: "kept"})
		time.Sleep(10 * time.Second)
		y.Kill(y.Servers()...)
		backups := listed(t, catalog)
		lost := backups[len(backups)-1].Name
		clear(y.Disks)
		// Servers that see their site in the archive do not found it again.
		y.withArchive(nil, false)
		y.Found()
		y.withArchive(objects, true)
		y.restart()

		err := verify(t.Context(), catalog, "")
		require.ErrorIs(t, err, backup.ErrWhichSite)
		require.ErrorContains(t, err, lost)
		y.RestoreFrom(objects, lost)
		y.RestoreFrom(objects, "")
		require.Equal(t, []string{"kept"}, y.notes(named("a")), "a restored site's backup needs no name")
	})
}

func TestADrillsSingleBackupIsNotTakenForTheSites(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		objects := fault.NewArchive(1)
		catalog := y.withArchive(objects, false)
		y.found().send(named("a"), order{Note: "real"})
		take := func() string {
			taken, err := backup.TakeToArchive(t.Context(), y.client.Admin(), time.Minute, 0)
			require.NoError(t, err)
			return taken.Name
		}
		live := take()
		time.Sleep(time.Second)
		y.RestoreFrom(objects, "")
		y.client = y.Client()
		y.send(named("a"), order{Note: "practice"})
		drill := take()

		err := verify(t.Context(), catalog, "")
		require.ErrorIs(t, err, backup.ErrWhichSite)
		require.ErrorContains(t, err, live)
		require.NoError(t, verify(t.Context(), catalog, drill))
		require.NoError(t, catalog.Delete(t.Context(), drill))
		require.NoError(t, verify(t.Context(), catalog, ""))
	})
}

func TestADrillsContinuousBackupIsNotTakenForThatOfASiteThatRunsNone(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		objects := fault.NewArchive(1)
		y.withArchive(objects, false)
		y.found().send(named("a"), order{Note: "real"})
		live, err := backup.TakeToArchive(t.Context(), y.client.Admin(), time.Minute, 0)
		require.NoError(t, err)
		time.Sleep(time.Second)
		catalog := y.withArchive(objects, true)
		y.RestoreFrom(objects, "")
		y.client = y.Client()
		y.send(named("a"), order{Note: "practice"})
		time.Sleep(10 * time.Second)

		err = verify(t.Context(), catalog, "")
		require.ErrorIs(t, err, backup.ErrWhichSite)
		require.ErrorContains(t, err, live.Name)
		require.NoError(t, catalog.Delete(t.Context(), live.Name))
		require.NoError(t, verify(t.Context(), catalog, ""))
	})
}

func TestDeletingEveryBackupLeavesTheRunningOneWhole(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		catalog := y.withArchive(fault.NewArchive(1), true)
		y.found()
		time.Sleep(10 * time.Second)
		deleteAll := func() (err error) {
			for _, b := range listed(t, catalog) {
				err = catalog.Delete(t.Context(), b.Name)
			}
			return err
		}
		refused := deleteAll()
		time.Sleep(5 * time.Second)
		require.NoError(t, verify(t.Context(), catalog, ""))
		require.ErrorIs(t, refused, backup.ErrInUse)

		y.Kill(y.Servers()...)
		time.Sleep(11 * time.Minute)
		require.NoError(t, deleteAll())
		require.Empty(t, archivetest.Names(t, catalog.Store, parts))
	})
}

func TestAKeeperPublishesNothingOnPartsThatWentBeforeItBegan(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		catalog := y.withArchive(fault.NewArchive(1), true)
		y.found()
		y.Kill(y.Servers()...)
		before := len(listed(t, catalog))
		for _, name := range archivetest.Names(t, catalog.Store, parts) {
			require.NoError(t, catalog.Store.Delete(t.Context(), parts+"/"+name))
		}
		y.Start("yard1", "yard2", "yard3")
		time.Sleep(10 * time.Second)
		require.Greater(t, len(listed(t, catalog)), before)
		for _, b := range listed(t, catalog)[before:] {
			require.NoError(t, verify(t.Context(), catalog, b.Name))
		}
	})
}

func TestASeriesBeginsAfterTheLastThoughTheClockGoesBack(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		catalog := y.withArchive(fault.NewArchive(1), true)
		adjust, ahead := y.Adjust, time.Hour
		y.Adjust = func(cfg *node.Config) {
			adjust(cfg)
			clock := fault.NewClock(cfg.Env.Clock)
			clock.Jump(ahead)
			cfg.Env.Clock = clock
		}
		y.found()
		ahead = 0
		y.Kill(y.Servers()...)
		old := archivetest.Names(t, catalog.Store, parts)
		require.NoError(t, catalog.Store.Delete(t.Context(), parts+"/"+old[0]))
		y.Start("yard1", "yard2", "yard3")
		time.Sleep(45 * time.Second)
		backups := listed(t, catalog)
		_, newest, _ := strings.Cut(backups[len(backups)-1].Name, "-")
		first, _, _ := strings.Cut(old[0], ".")
		require.Greater(t, newest, first, "or the older one would prune its parts")
	})
}

func TestTheLastCutBeforeAnAbandonmentIsKept(t *testing.T) {
	longtest.Only(t)
	inYard(t, func(t *testing.T, y *yard) {
		objects := fault.NewArchive(1)
		catalog := y.withArchive(objects, true)
		y.found().Kill("yard3")
		y.fill(12)
		y.send(named("voice"), order{Note: "abandoned"})
		time.Sleep(backup.MostLoss)
		y.Kill("yard1", "yard2")
		before := listed(t, catalog)
		last := before[len(before)-1].Name
		y.Start("yard3")
		y.abandonDisks("yard1", "yard2")
		y.fill(12)
		time.Sleep(2 * time.Minute)
		y.restart()
		time.Sleep(time.Minute)
		require.Empty(t, y.notes(named("voice")))
		after := listed(t, catalog)
		require.Equal(t, last, after[0].Name)
		require.Less(t, len(after), 15, "later cuts are pruned as before")
		require.NoError(t, verify(t.Context(), catalog, last))
		require.NoError(t, verify(t.Context(), catalog, ""))
		y.RestoreFrom(objects, last)
		require.Equal(t, []string{"abandoned"}, y.notes(named("voice")))
	})
}
