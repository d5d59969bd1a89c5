package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tessel-freight/tessel/internal/platform/proptest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

const dir = "/data/log"

type record struct {
	ref  Ref
	data []byte
}

// owner drives a Log as the engine does.
type owner struct {
	*Log
	records []record
	flushes chan struct{}
	fatal   chan error
}

func open(fs vfs.FS) (*owner, error) { return openWith(Config{FS: fs}) }

func openWith(config Config) (*owner, error) {
	o := &owner{flushes: make(chan struct{}, 1), fatal: make(chan error, 2)}
	config.Dir, config.OnFlush, config.Fatal = dir, func() { o.flushes <- struct{}{} }, func(err error) { o.fatal <- err }
	var err error
	o.Log, err = Open(config, func(ref Ref, data []byte) error {
		o.records = append(o.records, record{ref, bytes.Clone(data)})
		return nil
	})
	return o, err
}

func mustOpen(t require.TestingT, fs vfs.FS) *owner {
	o, err := open(fs)
	require.NoError(t, err)
	return o
}

func (o *owner) add(size int) {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(len(o.records)), byte(size)}).Read(data)
	o.records = append(o.records, record{o.Append(data[:size/2], data[size/2:]), data})
}

func (o *owner) commit(sizes ...int) {
	for _, size := range sizes {
		o.add(size)
	}
	o.Flush()
	<-o.flushes
}

func batches() *rapid.Generator[[][]int] {
	size := rapid.OneOf(rapid.IntRange(0, 100), rapid.IntRange(0, 20_000), rapid.SampledFrom([]int{minSegmentSize + 1, maxCopied}))
	return rapid.SliceOfN(rapid.SliceOfN(size, 1, 3), 2, 12)
}

func requireSame(t require.TestingT, want, got []record) {
	require.Equal(t, len(want), len(got))
	for i := range want {
		require.Equal(t, want[i].ref, got[i].ref)
		require.True(t, bytes.Equal(want[i].data, got[i].data), "record at %d differs", want[i].ref.At)
	}
}

// requireMendedOrNoticed opens a damaged log, and reports whether it was mended. Only one with copies can be.
func requireMendedOrNoticed(t require.TestingT, fs vfs.FS, written []record, format6 bool) (mended bool) {
	names := segmentNames(t, fs)
	o, err := open(fs)
	if err != nil {
		require.ErrorIs(t, err, ErrDamaged)
		require.Equal(t, names, segmentNames(t, fs))
		return false
	}
	require.NoError(t, o.Close())
	require.False(t, format6, "the damage was not noticed")
	requireSame(t, written, o.records)
	return true
}

func mustOpenAs(t require.TestingT, fs vfs.FS, format6 bool) *owner {
	o, err := openWith(Config{FS: fs, KeepsFormat6: func() bool { return format6 }})
	require.NoError(t, err)
	return o
}

func segmentNames(t require.TestingT, fs vfs.FS) []string {
	names, err := fs.List(dir)
	require.NoError(t, err)
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".wal") })
}

func edit(t require.TestingT, fs vfs.FS, path string, change func([]byte)) {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer file.Close()
	data, err := io.ReadAll(file)
	require.NoError(t, err)
	change(data)
	require.NoError(t, writeFlushed(file, data, 0))
}

func watch(fs vfs.FS, hook func(errorfs.Op) error) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(hook))
}

// cut is a disk as a power cut left it, and what had been promised by then.
type cut struct {
	fs               *vfs.MemFS
	flushed, trimmed Position
}

// The power is cut before disk operations, recovery's own included, with any
// share of the unflushed blocks and folder entries surviving. The story goes on
// from one of those disks.
func TestPowerCutKeepsWholeBatchesAndAllThatWereFlushed(t *testing.T) {
	proptest.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		from := cut{fs: vfs.NewCrashableMem()}
		for range 2 {
			var mu sync.Mutex
			now, cuts := from, []cut{{from.fs.CrashClone(vfs.CrashCloneCfg{}), from.flushed, from.trimmed}}
			var finished atomic.Bool
			finished.Store(random.IntN(2) == 0)
			o, err := openWith(Config{KeepsFormat6: func() bool { return !finished.Load() }, FS: watch(from.fs, func(op errorfs.Op) error {
				mu.Lock()
				defer mu.Unlock()
				if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && random.IntN(6) == 0 {
					config := vfs.CrashCloneCfg{UnsyncedDataPercent: []int{0, 50, 90, 100}[random.IntN(4)], RNG: random}
					cuts = append(cuts, cut{from.fs.CrashClone(config), now.flushed, now.trimmed})
				}
				return nil
			})})
			require.NoError(t, err)
			ends := []Position{from.flushed, o.End()}
			for _, sizes := range batches().Draw(t, "batches") {
				trim := max(now.trimmed, o.End()/4*Position(rapid.IntRange(0, 4).Draw(t, "trim")))
				o.Trim(trim)
				mu.Lock()
				now.trimmed = trim
				finished.CompareAndSwap(false, random.IntN(4) == 0)
				mu.Unlock()
				o.commit(sizes...)
				mu.Lock()
				now.flushed = o.Flushed()
				mu.Unlock()
				ends = append(ends, o.End())
			}
			require.NoError(t, o.Close())
			for _, c := range cuts {
				checkCut(t, c, o.records, ends)
			}
			from = cuts[random.IntN(len(cuts))]
		}
	})
}

func checkCut(t *rapid.T, c cut, written []record, ends []Position) {
	o := mustOpen(t, c.fs.CrashClone(vfs.CrashCloneCfg{}))
	require.NoError(t, o.Close())
	require.GreaterOrEqual(t, o.End(), c.flushed)
	require.Contains(t, ends, o.End())
	start := c.trimmed
	if len(o.records) > 0 {
		start = min(start, o.records[0].ref.At)
	}
	outside := func(r record) bool { return r.ref.At < start || r.ref.At >= o.End() }
	requireSame(t, slices.DeleteFunc(slices.Clone(written), outside), o.records)
}

func TestDamageBeforeTheLastBatchIsNeverTakenForATornTail(t *testing.T) {
	proptest.Check(t, func(t *rapid.T) {
		fs, format6 := vfs.NewMem(), rapid.Bool().Draw(t, "format 6")
		o := mustOpenAs(t, fs, format6)
		var lastBatch Position
		for _, sizes := range batches().Draw(t, "batches") {
			if rapid.IntRange(0, 4).Draw(t, "reopen") == 0 {
				require.NoError(t, o.Close())
				o = mustOpenAs(t, fs, format6)
			}
			lastBatch = o.End()
			o.commit(sizes...)
		}
		require.NoError(t, o.Close())

		at := Position(rapid.Uint64Range(0, uint64(lastBatch-1)).Draw(t, "at"))
		s, length := o.segments.used[o.segments.holding(at)], rapid.IntRange(1, 5000).Draw(t, "length")
		edit(t, fs, o.segments.pathOf(s.sequence), func(file []byte) {
			hit := file[s.offset(at):min(s.offset(min(at+Position(length), lastBatch)), int64(len(file)))]
			first := hit[0]
			clear(hit)
			hit[0] = first ^ 1<<(length%8)
		})
		requireMendedOrNoticed(t, fs, o.records, format6)
	})
}

// threeSegments returns a closed log with one record in each.
func threeSegments(t *testing.T) vfs.FS {
	fs := vfs.NewMem()
	for range 3 {
		o := mustOpen(t, fs)
		o.commit(10)
		require.NoError(t, o.Close())
	}
	return fs
}

func TestMissingSegmentIsDamage(t *testing.T) {
	fs := threeSegments(t)
	require.NoError(t, fs.Remove(fs.PathJoin(dir, segmentNames(t, fs)[1])))
	_, err := open(fs)
	require.ErrorIs(t, err, ErrDamaged)
}

func TestUnknownVersionIsNotDamageAndABadHeaderIs(t *testing.T) {
	fs := threeSegments(t)
	path := fs.PathJoin(dir, segmentNames(t, fs)[2])
	edit(t, fs, path, func(file []byte) { file[8]++ })
	_, err := open(fs)
	require.ErrorIs(t, err, ErrDamaged)
	edit(t, fs, path, func(file []byte) { order.PutUint32(file[20:], checksum(file[:20])) })
	_, err = open(fs)
	require.ErrorIs(t, err, ErrVersion)
	require.NotErrorIs(t, err, ErrDamaged)
}

func TestReadFindsRecordsAtEveryStageAndChecksThem(t *testing.T) {
	fs := vfs.NewMem()
	o := mustOpen(t, fs)
	defer o.Close()
	for range 20 {
		o.commit(10_000, 0, 5)
	}
	o.add(7)
	o.Flush()
	o.add(9)
	for _, r := range o.records {
		data, err := o.Read(r.ref)
		require.NoError(t, err)
		require.Equal(t, r.data, data)
	}
	edit(t, fs, fs.PathJoin(dir, segmentNames(t, fs)[0]), func(file []byte) { file[100] ^= 1 })
	_, err := o.Read(o.records[0].ref)
	require.ErrorIs(t, err, ErrDamaged)
}

func TestTrimmedSegmentsAreRecycled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var created atomic.Int32
		fs := watch(vfs.NewMem(), func(op errorfs.Op) error {
			if op.Kind == errorfs.OpCreate {
				created.Add(1)
			}
			return nil
		})
		o := mustOpen(t, fs)
		defer o.Close()
		for range 500 {
			o.Trim(o.End())
			o.commit(10_000)
			synctest.Wait()
		}
		require.LessOrEqual(t, created.Load(), int32(3))
		require.LessOrEqual(t, len(segmentNames(t, fs)), 3)
	})
}

func TestFailedFlushIsFatalOnceAndNeverRetried(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var failing atomic.Bool
		broken := errors.New("broken")
		o := mustOpen(t, watch(vfs.NewMem(), func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData && failing.Load() {
				return broken
			}
			return nil
		}))
		o.commit(10)
		flushed := o.Flushed()
		failing.Store(true)
		o.add(minSegmentSize) // so that preparing the next segment fails too
		o.Flush()
		require.ErrorIs(t, <-o.fatal, broken)
		synctest.Wait()
		failing.Store(false)
		o.add(10)
		o.Flush()
		require.NoError(t, o.Close())
		require.Equal(t, flushed, o.Flushed())
		require.Empty(t, o.fatal)
	})
}

func TestOpenFlushesWhatAKilledProcessLeftInTheCache(t *testing.T) {
	fs := vfs.NewCrashableMem()
	var killed atomic.Bool
	o := mustOpen(t, watch(fs, func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && killed.Load() {
			return errors.New("killed")
		}
		return nil
	}))
	killed.Store(true)
	o.add(10)
	o.Flush()
	require.NoError(t, o.Close())
	require.NoError(t, mustOpen(t, fs).Close())
	recovered := mustOpen(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	defer recovered.Close()
	requireSame(t, o.records, recovered.records)
}

func TestABatchWhoseFlushFailedIsWrittenAgainBeforeItCounts(t *testing.T) {
	disk := fault.NewPageCache()
	o := mustOpen(t, disk)
	o.commit(10)
	disk.Failing.Store(true)
	o.add(20)
	o.Flush()
	require.Error(t, <-o.fatal)
	require.NoError(t, o.Close())
	disk.Failing.Store(false)

	o = mustOpen(t, disk)
	o.commit(30)
	require.NoError(t, o.Close())
	cut, err := disk.PowerCut()
	require.NoError(t, err)
	after := mustOpen(t, cut)
	requireSame(t, o.records, after.records)
	require.NoError(t, after.Close())
}

// endHarms each spoil the end of a log, in the file that holds its last batch.
var endHarms = map[string]func(t *testing.T, fs vfs.FS, path string, lastByte int64){
	"a flipped bit": func(t *testing.T, fs vfs.FS, path string, lastByte int64) {
		edit(t, fs, path, func(file []byte) { file[lastByte] ^= 1 })
	},
	"zeros": func(t *testing.T, fs vfs.FS, path string, _ int64) {
		edit(t, fs, path, func(file []byte) { clear(file[segmentHeaderSize:]) })
	},
	"a cut": func(t *testing.T, fs vfs.FS, path string, lastByte int64) {
		var kept []byte
		edit(t, fs, path, func(file []byte) { kept = slices.Clone(file[:lastByte]) })
		file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		require.NoError(t, errors.Join(writeFlushed(file, kept, 0), file.Close()))
	},
	"a lost file": func(t *testing.T, fs vfs.FS, path string, _ int64) { require.NoError(t, fs.Remove(path)) },
	"all files lost from there on": func(t *testing.T, fs vfs.FS, path string, _ int64) {
		names, err := fs.List(dir)
		require.NoError(t, err)
		for _, name := range names {
			if name = fs.PathJoin(dir, name); name >= path {
				require.NoError(t, fs.Remove(name))
			}
		}
	},
}

func TestAFlushedEndThatIsSpoiledIsNeverTakenForATornWrite(t *testing.T) {
	for name, harm := range endHarms {
		for _, stop := range []string{"a kill", "a power cut", "a power cut a second later"} {
			for _, size := range []int{10, minSegmentSize * 3 / 4, maxCopied} { // The larger have a next file made ready.
				for _, format6 := range []bool{true, false} {
					t.Run(fmt.Sprint(name, " after ", stop, size, format6), func(t *testing.T) {
						synctest.Test(t, func(t *testing.T) {
							fs := vfs.NewCrashableMem()
							o := mustOpenAs(t, fs, format6)
							o.commit(10)
							require.NoError(t, o.Close())
							o = mustOpenAs(t, fs, format6)
							o.commit(size)
							synctest.Wait()
							left := vfs.CrashCloneCfg{}
							if stop == "a kill" {
								left = vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))}
							} else if stop != "a power cut" {
								time.Sleep(time.Second)
							}
							disk := fs.CrashClone(left)
							require.NoError(t, o.Close())

							s := o.segments.used[len(o.segments.used)-1]
							harm(t, disk, o.segments.pathOf(s.sequence), s.offset(o.End())-1)
							mendable := !format6 && size < maxCopied && (name == "a flipped bit" || name == "zeros")
							require.Equal(t, mendable, requireMendedOrNoticed(t, disk, o.records, format6))
						})
					})
				}
			}
		}
	}
}

func TestRestartsTakeLittleRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const mebibyte = 1 << 20
		fs, flushed := vfs.NewMem(), make(chan struct{})
		run := func(batches, size int) (onDisk int64) {
			config := Config{FS: fs, Dir: dir, SegmentSize: mebibyte, OnFlush: func() { flushed <- struct{}{} }, Fatal: func(err error) { t.Error(err) }}
			l, err := Open(config, func(Ref, []byte) error { return nil })
			require.NoError(t, err)
			for range batches {
				l.Append(make([]byte, size))
				l.Flush()
				<-flushed
				time.Sleep(time.Second)
			}
			require.NoError(t, l.Close())
			for _, name := range segmentNames(t, fs) {
				info, err := fs.Stat(fs.PathJoin(dir, name))
				require.NoError(t, err)
				onDisk += info.Size()
			}
			return onDisk
		}
		before := run(50, 100_000)
		for range 9 {
			run(4, 25_000)
		}
		require.Less(t, run(4, 25_000)-before, int64(2*mebibyte), "for a megabyte of records")
	})
}
