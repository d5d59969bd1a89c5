package store

import (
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
	"github.com/tessel-freight/tessel/internal/pb"
	"github.com/tessel-freight/tessel/internal/refusal"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

func crash(fs *vfs.MemFS, unsyncedPercent int) *vfs.MemFS {
	return fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: rand.New(rand.NewPCG(1, 2))})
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

func TestDurableNeverRunsAheadOfTheDisk(t *testing.T) {
	fs := vfs.NewCrashableMem()
	r, w := open(t, fs), newWriter(job)
	for range 15 {
		r.record(w, 10, 10_000)
		_, err := r.store.db.AsyncFlush()
		require.NoError(t, err)
		durable := r.Durable()
		survivor := open(t, crash(fs, 0))
		require.GreaterOrEqual(t, survivor.Mark().Index, durable)
		require.Equal(t, survivor.Mark().Index, survivor.position(), "the mark and the state are apart")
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
	r, w := open(t, vfs.NewMem()), newWriter(job)
	var readers sync.WaitGroup
	var stop atomic.Bool
	for range 3 {
		readers.Go(func() {
			for !stop.Load() {
				least := r.Mark().Index * stepsPerBatch
				head := r.Query(st.Journal(&tesselv1.ReadJournalRequest{Subject: job, FromHead: true})).GetJournal().Head
				authority, err := r.Authority(job)
				if head%stepsPerBatch != 0 || head < least || err != nil || head > 0 && authority.Holder.GetId() != 1 {
					t.Errorf("read position %d, at least %d expected; authority %v, %v", head, least, authority, err)
					return
				}
			}
		})
	}
	for range 500 {
		var steps []*pb.Command
		for range stepsPerBatch {
			steps = append(steps, w.step(nil, nil))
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
	alone := r.keys()
	for _, id := range []uint32{shardID - 1, shardID + 1} {
		neighbour, err := r.store.Shard(id)
		require.NoError(t, err)
		(&rig{TB: t, Shard: neighbour}).replay(r.log)
		require.NoError(t, r.store.Drop(id))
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
}

func TestAStoreThatIsNotOursIsRefused(t *testing.T) {
	for want, spoil := range map[string]func(*pebble.DB) error{
		"has format 2":       func(db *pebble.DB) error { return db.Set([]byte{0}, []byte("\x00\x00\x00\x02site"), pebble.NoSync) },
		`belongs to site "x`: func(db *pebble.DB) error { return db.Set([]byte{0}, []byte("\x00\x00\x00\x01x"), pebble.NoSync) },
		"not a Tessel store": func(db *pebble.DB) error { return db.Delete([]byte{0}, pebble.NoSync) },
	} {
		fs := vfs.NewMem()
		r := open(t, fs)
		r.record(newWriter(job), 1, 1)
		require.NoError(t, spoil(r.store.db))
		require.NoError(t, r.store.Close())
		_, err := Open(Config{FS: fs, Dir: dir, Site: "site"})
		require.ErrorContains(t, err, want)
	}
}

func TestAFailedFlushIsFatal(t *testing.T) {
	for _, file := range []string{".sst", "MANIFEST"} {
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

func TestDamageIsNeverServed(t *testing.T) {
	fs := vfs.NewMem()
	r, w, noise := open(t, fs), newWriter(job), make([]byte, 5000)
	random := rand.NewChaCha8([32]byte{})
	for range 40 {
		_, _ = random.Read(noise)
		r.Do(st.Batch(0, 0, w.step(noise, nil)), false)
	}
	require.NoError(t, r.store.Close())
	names, err := fs.List(dir)
	require.NoError(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, ".sst") {
			file, err := fs.OpenReadWrite(fs.PathJoin(dir, name), vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte("damage"), 100_000)
			require.NoError(t, err)
			require.NoError(t, file.Close())
		}
	}
	r = open(t, fs)
	require.NotNil(t, r.Query(st.Load(job)).GetRefusal())
	require.ErrorContains(t, <-r.fatals, "checksum")
	_, _, err = r.Export()
	require.Error(t, err)
}
