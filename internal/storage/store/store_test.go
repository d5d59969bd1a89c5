package store

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/shard"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

func crash(fs *vfs.MemFS, unsyncedPercent int) *vfs.MemFS {
	return fault.CrashClone(fs, vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: rand.New(rand.NewPCG(1, 2))})
}

func TestReplayAfterACrashGivesTheSameState(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			fs := vfs.NewCrashableMem()
			r := open(t, fs)
			world := st.NewWorld(t, r, seed)
			for round := range 5 {
				world.Run(40)
				if round%2 == 1 {
					require.NoError(t, r.Flush())
					require.Equal(t, r.Mark().Index, r.Durable())
				}
				world.Run(20)
				durable := r.Durable()
				require.Less(t, durable, r.Mark().Index)
				survivor := open(t, crash(fs, 20*round))
				require.GreaterOrEqual(t, survivor.Mark().Index, durable)
				survivor.replay(r.log)
				survivor.requireSame(r)
			}
			world.Drain()
		})
	}
}

// lockedLinks keeps links and crashes apart. MemFS.Link takes a read lock twice, and would deadlock with CrashClone.
type lockedLinks struct {
	vfs.FS
	mu *sync.Mutex
}

func (l lockedLinks) Link(oldname, newname string) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.FS.Link(oldname, newname)
}

func TestACrashBeforeAnyWriteLeavesAWholeCheckpoint(t *testing.T) {
	type remains struct {
		disk    *vfs.MemFS
		durable uint64
	}
	var crashes []remains
	var running atomic.Pointer[rig]
	var mu sync.Mutex
	fs := vfs.NewCrashableMem()
	r := openRig(t, errorfs.Wrap(lockedLinks{fs, &mu}, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if r := running.Load(); r != nil && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			durable := r.Durable()
			crashes = append(crashes, remains{crash(fs, len(crashes)%3*50), durable})
		}
		return nil
	})), tight)
	running.Store(r)
	w := newWriter(job)
	var slips []int
	for range 7 {
		r.record(w, 3, 2500)
		require.NoError(t, r.Flush())
		slips = append(slips, r.slips())
	}
	require.Subset(t, slips, []int{0, 1, 2}, "the crashes must meet both slips and their filing")
	mu.Lock()
	running.Store(nil)
	mu.Unlock()
	require.Greater(t, len(crashes), 50)
	for _, c := range crashes {
		survivor := openRig(t, c.disk, tight)
		require.GreaterOrEqual(t, survivor.Mark().Index, c.durable)
		require.Equal(t, survivor.Mark().Index, survivor.position(), "the mark and the state are apart")
		survivor.replay(r.log)
		survivor.requireSame(r)
	}
}

func TestCloseFlushesAndLeavesNothingRunning(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewCrashableMem()
		r := open(t, fs)
		require.NoError(t, r.Flush())
		r.record(newWriter(job), 3, 500_000)
		_, unread, err := r.Export()
		require.NoError(t, err)
		require.NoError(t, r.store.Close())

		_, err = io.ReadAll(unread)
		require.ErrorIs(t, err, ErrClosed)
		_, err = r.Apply(nil, markAt(4))
		require.ErrorIs(t, err, ErrClosed)
		_, err = r.Authority(job)
		require.ErrorIs(t, err, ErrClosed)
		require.EqualValues(t, refusal.Unavailable, r.Query(st.Load(job)).GetRefusal().Code)

		reopened := open(t, crash(fs, 0))
		require.Equal(t, markAt(3), reopened.Mark())
		require.EqualValues(t, 3, reopened.Durable())
		require.EqualValues(t, shardID, reopened.Query(st.Describe(job)).GetDescription().Shard)
	})
}

func TestReadersSeeWholeBatches(t *testing.T) {
	const stepsPerBatch = 5
	r, w := openRig(t, vfs.NewMem(), tight), newWriter(job)
	var readers sync.WaitGroup
	var stop atomic.Bool
	for range 3 {
		readers.Go(func() {
			for !stop.Load() {
				least := r.Mark().Index * stepsPerBatch
				after := least - min(least, 100)
				page := r.Query(st.Journal(&tesselv1.ReadJournalRequest{Subject: job, After: after, Limit: 200})).GetJournal()
				head := page.GetHead()
				authority, err := r.Authority(job)
				if head%stepsPerBatch != 0 || len(page.GetEntries()) != int(min(200, head-after)) || head < least || err != nil || head > 0 && authority.Holder.GetId() != 1 {
					t.Errorf("read position %d, at least %d expected; authority %v, %v", head, least, authority, err)
					return
				}
			}
		})
	}
	for range 500 {
		var steps []*pb.Command
		for range stepsPerBatch {
			steps = append(steps, w.step(make([]byte, 1000), nil))
		}
		r.Do(st.Batch(0, 0, steps...), false)
	}
	stop.Store(true)
	readers.Wait()
}

func TestDropDeletesOneShard(t *testing.T) {
	fs := vfs.NewCrashableMem()
	r := open(t, fs)
	r.record(newWriter(job), 2, 1)
	require.NoError(t, r.Flush())
	alone, files := r.keys(), r.files()
	for _, id := range []uint32{shardID - 1, shardID + 1} {
		neighbour, err := r.store.Shard(id)
		require.NoError(t, err)
		(&rig{TB: t, Shard: neighbour}).replay(r.log)
		require.NoError(t, neighbour.Flush())
		require.NoError(t, r.store.Drop(id))
		require.Equal(t, files, r.files())
		_, err = neighbour.Apply(nil, markAt(3))
		require.ErrorIs(t, err, ErrClosed)
		require.NotNil(t, neighbour.Query(st.Load(job)).GetRefusal())
		again, err := r.store.Shard(id)
		require.NoError(t, err)
		require.Zero(t, again.Mark().Index)
	}
	survivor := open(t, crash(fs, 0))
	survivor.requireSame(r)
	require.Equal(t, alone, survivor.keys())
	require.Equal(t, files, survivor.files())
}

func TestAStoreThatIsNotOursIsRefused(t *testing.T) {
	for want, spoil := range map[string]func(*pebble.DB) error{
		"has format 9":       func(db *pebble.DB) error { return db.Set([]byte{0}, []byte("\x00\x00\x00\x09site"), pebble.NoSync) },
		`belongs to site "x`: func(db *pebble.DB) error { return db.Set([]byte{0}, []byte{0, 0, 0, format, 'x'}, pebble.NoSync) },
		"not a Tessel store": func(db *pebble.DB) error { return db.Delete([]byte{0}, pebble.NoSync) },
	} {
		fs := vfs.NewMem()
		r := open(t, fs)
		r.record(newWriter(job), 1, 1)
		require.NoError(t, spoil(r.store.db))
		require.NoError(t, r.store.db.Flush())
		require.NoError(t, r.store.Close())
		_, err := Open(Config{FS: fs, Dir: dir, Site: "site"})
		require.ErrorContains(t, err, want)
	}
}

func TestAFailedFlushIsFatal(t *testing.T) {
	for _, file := range []string{".tape", ".sst", "MANIFEST"} {
		t.Run(file, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var broken atomic.Bool
				r := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
					syncs := op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData
					if broken.Load() && syncs && strings.Contains(op.Path, file) {
						return errorfs.ErrInjected
					}
					return nil
				})))
				w := newWriter(job)
				r.record(w, 1, 1)
				require.NoError(t, r.Flush())
				require.EqualValues(t, 1, r.Durable())
				r.record(w, 1, 1)
				broken.Store(true)
				require.ErrorContains(t, r.Flush(), "injected")
				require.ErrorContains(t, <-r.fatals, "injected")
				require.EqualValues(t, 1, r.Durable())
				_, err := r.Apply(nil, markAt(3))
				require.Error(t, err)
			})
		})
	}
}

// damaged returns a closed store with many rows and entries, after spoiling its files of one kind.
func damaged(t *testing.T, folder, suffix string, spoil func(fs vfs.FS, path string)) vfs.FS {
	fs := vfs.NewMem()
	r := open(t, fs)
	for i := range 3000 {
		// The first 2,000 heads are in the database, and the rest on a slip.
		if i == 2000 {
			filler := newWriter("site/job/filler")
			r.fileSlips(func() { r.record(filler, 1, 1) })
		}
		r.record(newWriter(fmt.Sprint("site/job/", i)), 1, 100)
	}
	require.NoError(t, r.store.Close())
	names, err := fs.List(fs.PathJoin(dir, folder))
	require.NoError(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, suffix) {
			spoil(fs, fs.PathJoin(dir, folder, name))
		}
	}
	return fs
}

func TestDamageIsNeverServed(t *testing.T) {
	scribble := func(fs vfs.FS, path string) {
		file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		if info, _ := file.Stat(); info.Size() > 100_000 { // Those have the heads. Damage to other rows may show as the store opens.
			_, err = file.WriteAt([]byte("damage"), 40_000)
		}
		require.NoError(t, errors.Join(err, file.Close()))
	}
	for folder, suffix := range map[string]string{".": ".sst", entryLogsDir: ".tape"} {
		r := open(t, damaged(t, folder, suffix, scribble))
		for i := 0; i < 2000 && len(r.fatals) == 0; i++ {
			if answer := r.Query(st.Load(fmt.Sprint("site/job/", i))); answer.GetRefusal() == nil {
				require.Equal(t, strings.Repeat("x", 100), string(answer.GetImage().Tail[0].Entry.Events[0].Data))
			}
		}
		require.Len(t, r.fatals, 1)
		require.ErrorContains(t, <-r.fatals, "checksum")
		require.NotNil(t, r.Query(st.Load(job)).GetRefusal())

		r = open(t, damaged(t, folder, suffix, scribble))
		_, stream, err := r.Export()
		require.NoError(t, err)
		_, err = io.ReadAll(stream)
		require.ErrorContains(t, err, "checksum")
		require.ErrorContains(t, <-r.fatals, "checksum")
	}
}

func TestDamageToASmallerTableIsNeverServedEither(t *testing.T) {
	spoiled := 0
	fs := damaged(t, ".", ".sst", func(fs vfs.FS, path string) {
		file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		if info, _ := file.Stat(); info.Size() > 40_000 && info.Size() <= 100_000 {
			_, err = file.WriteAt([]byte("damage"), 40_000)
			spoiled++
		}
		require.NoError(t, errors.Join(err, file.Close()))
	})
	require.NotZero(t, spoiled)
	export := func() error {
		store, err := Open(Config{FS: fs, Dir: dir, Site: "site", Fatal: func(error) {}})
		if err != nil {
			return err
		}
		defer store.Close()
		replica, err := store.Shard(shardID)
		if err != nil {
			return err
		}
		for i := range 3000 {
			if answer := replica.Query(st.Load(fmt.Sprint("site/job/", i))); answer.GetRefusal() == nil {
				require.Equal(t, strings.Repeat("x", 100), string(answer.GetImage().Tail[0].Entry.Events[0].Data))
			}
		}
		_, stream, err := replica.Export()
		if err == nil {
			_, err = io.ReadAll(stream)
		}
		return err
	}
	require.ErrorContains(t, export(), "checksum")
}

func TestAStoreWithoutItsWholeTapeIsRefused(t *testing.T) {
	for _, spoil := range []func(vfs.FS, string){
		func(fs vfs.FS, path string) { require.NoError(t, fs.Remove(path)) },
		func(fs vfs.FS, path string) {
			empty, err := fs.Create(path, vfs.WriteCategoryUnspecified)
			require.NoError(t, errors.Join(err, empty.Close()))
		},
	} {
		for _, folder := range []string{entryLogsDir, slipsDir} {
			_, err := Open(Config{FS: damaged(t, folder, ".tape", spoil), Dir: dir, Site: "site"})
			require.ErrorIs(t, err, shard.ErrDamaged)
		}
	}
}
