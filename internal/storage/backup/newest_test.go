package backup_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/sim/fault"
	"github.com/tessel-freight/tessel/internal/storage/archive"
	"github.com/tessel-freight/tessel/internal/storage/archive/archivetest"
	"github.com/tessel-freight/tessel/internal/storage/backup"
)

const points = "yard/backups/test/points"

// versioned has the faults of buckets that keep versions.
type versioned struct {
	archive.Store
	mu sync.Mutex
	// Once shown is set, listings end quietly after what it has.
	shown map[string]bool
	// writes counts versions. mostWrites caps them, and refused is part of the names that take none.
	writes     map[string]int
	mostWrites int
	refused    string
}

func newVersioned() *versioned {
	return &versioned{Store: fault.NewArchive(1), writes: map[string]int{}}
}

func (v *versioned) locked(use func()) {
	v.mu.Lock()
	defer v.mu.Unlock()
	use()
}

// cutListings hides the objects that are written from now on.
func (v *versioned) cutListings() {
	v.locked(func() {
		v.shown = map[string]bool{}
		for name := range v.writes {
			v.shown[name] = true
		}
	})
}

func (v *versioned) Put(ctx context.Context, name string, content *io.SectionReader) (err error) {
	v.locked(func() {
		if v.writes[name]++; v.mostWrites > 0 && v.writes[name] > v.mostWrites || v.refused != "" && strings.Contains(name, v.refused) {
			err = errors.New("too many versions")
		}
	})
	if err != nil {
		return err
	}
	return v.Store.Put(ctx, name, content)
}

func (v *versioned) List(ctx context.Context, folder string) iter.Seq2[archive.Object, error] {
	return func(yield func(archive.Object, error) bool) {
		for object, err := range v.Store.List(ctx, folder) {
			var hidden bool
			v.locked(func() { hidden = v.shown != nil && !v.shown[folder+"/"+object.Name] })
			if (err != nil || !hidden) && !yield(object, err) {
				return
			}
		}
	}
}

// openNewest is what a restore would be given.
func openNewest(t *testing.T, catalog backup.Catalog) (name string, age time.Duration) {
	t.Helper()
	from, err := catalog.Open(t.Context(), "")
	require.NoError(t, err)
	defer from.Close()
	return from.Summary.Name, time.Since(from.Summary.Taken.AsTime())
}

func TestAListingThatEndsEarlyHidesNoBackup(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		objects := newVersioned()
		catalog := y.withArchive(objects, true)
		y.found()
		objects.cutListings()
		y.fill(1)
		y.send(named("a"), order{Note: "late"})
		time.Sleep(40 * time.Second)
		y.awaitProblem("leaves out the newest backup")
		y.Kill(y.Servers()...)

		name, age := openNewest(t, catalog)
		require.Less(t, age, 10*time.Second)
		require.NoError(t, verify(t.Context(), catalog, name))
		list, err := catalog.List(t.Context())
		require.ErrorIs(t, err, backup.ErrUnlisted)
		require.Equal(t, name, list.Backups[len(list.Backups)-1].Name)
		require.ErrorIs(t, catalog.Delete(t.Context(), list.Backups[0].Name), backup.ErrUnlisted)

		from, err := catalog.Open(t.Context(), "")
		require.NoError(t, err)
		defer from.Close()
		clear(y.Disks)
		require.NoError(t, y.TryRestoreFrom("yard1", from))
		require.Zero(t, from.Summary.MissingSegments, "those that are only unlisted are there")
		objects.locked(func() { objects.shown = nil })
		require.Equal(t, []string{"late"}, y.found().notes(named("a")))
	})
}

// Each case spoils some of an archive's pointers, of which it has several, while its listing of points ends early.
func TestALostPointerAndAShortListingPassNoOldBackupOffAsTheNewest(t *testing.T) {
	const folder = "yard/backups/test/newest"
	inYard(t, func(t *testing.T, y *yard) {
		objects := newVersioned()
		objects.mostWrites = 5
		catalog := y.withArchive(objects, true)
		y.found()
		time.Sleep(5 * time.Second)
		objects.cutListings()
		time.Sleep(2 * time.Minute)
		y.Kill(y.Servers()...)
		newest, _ := openNewest(t, catalog)
		pointers := slices.DeleteFunc(archivetest.Names(t, objects.Store, folder), func(name string) bool { return strings.Contains(name, ".") })
		require.Greater(t, len(pointers), 4)
		last := fmt.Sprint(len(pointers) - 1)
		without := func(names ...string) (putBack func()) {
			kept := map[string][]byte{}
			for _, name := range names {
				kept[name], _ = objects.Get(t.Context(), folder+"/"+name, 0, 1<<10)
				require.NoError(t, objects.Delete(t.Context(), folder+"/"+name))
			}
			return func() {
				for name, data := range kept {
					require.NoError(t, objects.Store.Put(t.Context(), folder+"/"+name, archive.Bytes(data)))
				}
			}
		}
		for _, name := range pointers {
			putBack := without(name)
			if name == last {
				require.ErrorIs(t, verify(t.Context(), catalog, ""), backup.ErrNewestBad)
			} else {
				found, _ := openNewest(t, catalog)
				require.Equal(t, newest, found, "without pointer %s", name)
			}
			putBack()
		}

		objects.locked(func() { objects.shown[folder+"/3"] = true })
		putBack := without("0", "0.used", "1", "1.used")
		found, _ := openNewest(t, catalog)
		require.Equal(t, newest, found, "without the oldest")
		putBack()

		archivetest.Damage(t, objects.Store, folder+"/"+last)
		require.ErrorContains(t, verify(t.Context(), catalog, ""), "--backup")
		require.NoError(t, verify(t.Context(), catalog, newest))
	})
}

func TestABackupThatNoRestoreWouldFindIsNotCounted(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		objects := newVersioned()
		y.withArchive(objects, true)
		y.found()
		objects.locked(func() { objects.refused = "/newest/" })
		time.Sleep(2 * backup.MostLoss)
		require.Empty(t, y.Await("any status", func(*tesselv1.SiteStatus) bool { return true }).Problems, "the listing is enough")
		objects.cutListings()
		y.awaitProblem("neither lists the new backup")
		_, err := backup.TakeToArchive(t.Context(), y.client.Admin(), time.Minute, 0)
		require.Error(t, err)
	})
}

func TestACapOnVersionsStopsNoBackup(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		objects := newVersioned()
		objects.mostWrites = 5
		catalog := y.withArchive(objects, true)
		y.found()
		objects.cutListings()
		time.Sleep(2 * time.Minute)
		_, age := openNewest(t, catalog)
		require.Less(t, age, 10*time.Second)
	})
}

func TestBadNewestBackupsAreNamedAndNotPassedOver(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		objects := fault.NewArchive(1)
		catalog := y.withArchive(objects, true)
		y.found()
		time.Sleep(15 * time.Second)
		y.Kill(y.Servers()...)
		all := listed(t, catalog)
		slices.Reverse(all)
		require.NoError(t, catalog.Delete(t.Context(), all[0].Name))
		require.NoError(t, verify(t.Context(), catalog, ""), "one that an operator deleted is not lost")

		require.NoError(t, objects.Delete(t.Context(), points+"/"+all[1].Name))
		archivetest.Damage(t, objects, points+"/"+all[2].Name)
		err := verify(t.Context(), catalog, "")
		require.ErrorIs(t, err, backup.ErrNewestBad)
		require.ErrorContains(t, err, all[1].Name+", "+all[2].Name)
		require.ErrorContains(t, err, "--backup "+all[3].Name)
		require.NoError(t, verify(t.Context(), catalog, all[3].Name))
		require.ErrorIs(t, verify(t.Context(), catalog, "../points/"+all[3].Name), backup.ErrNoBackup)
	})
}

func TestASegmentWithBytesAppendedFailsACheck(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		objects := fault.NewArchive(1)
		catalog := y.withArchive(objects, true)
		y.found().fill(6)
		time.Sleep(backup.MostLoss)
		y.Kill(y.Servers()...)
		require.NoError(t, verify(t.Context(), catalog, ""))
		name := "yard/segments/0/" + slices.Min(archivetest.Names(t, objects, "yard/segments/0"))
		data, err := objects.Get(t.Context(), name, 0, 1<<30)
		require.NoError(t, err)
		require.NoError(t, objects.Put(t.Context(), name, archive.Bytes(append(data, '\n'))))
		require.ErrorContains(t, verify(t.Context(), catalog, ""), name)
	})
}
