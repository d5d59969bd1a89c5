package fault_test

import (
	"bufio"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/sim/fault"
)

const anyCategory = vfs.WriteCategoryUnspecified

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestStallDelaysEachFlush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, start := fault.NewSlowDisk(vfs.NewCrashableMem()), time.Now()
		f := must(disk.Create("log", anyCategory))
		require.NoError(t, f.Sync())
		disk.SetStall(time.Second)
		require.NoError(t, f.Sync())
		require.NoError(t, f.SyncData())
		require.Equal(t, 2*time.Second, time.Since(start))
	})
}

func contents(disk vfs.FS, dir string) map[string]string {
	files := map[string]string{}
	for _, name := range must(disk.List(dir)) {
		f := must(disk.Open(disk.PathJoin(dir, name)))
		files[name] = string(must(io.ReadAll(f)))
		f.Close()
	}
	return files
}

// model is a folder that copies its names, and each file its data, on a flush.
type model struct{ names, flushed map[string]*modelFile }

type modelFile struct {
	data, flushed []byte
	handle        vfs.File
	position      int
}

func (f *modelFile) write(data []byte, at int) {
	f.data = append(f.data, make([]byte, max(0, at+len(data)-len(f.data)))...)
	copy(f.data[at:], data)
}

// step makes one random change to both the disk and the model.
func (m *model) step(t *testing.T, random *rand.Rand, disk vfs.FS, dir string) {
	name, other := strconv.Itoa(random.IntN(4)), strconv.Itoa(random.IntN(4))
	path, otherPath := filepath.Join(dir, name), filepath.Join(dir, other)
	f, data := m.names[name], []byte(strconv.Itoa(random.Int()))
	opened := func(f *modelFile, handle vfs.File) *modelFile {
		t.Cleanup(func() { handle.Close() })
		f.handle, f.position = handle, 0
		return f
	}
	switch action := random.IntN(13); {
	case f == nil || action == 0:
		m.names[name] = opened(new(modelFile), must(disk.Create(path, anyCategory)))
	case action <= 3:
		f.write(data, f.position)
		f.position += must(f.handle.Write(data))
	case action <= 5:
		at := random.IntN(60)
		f.write(data, at)
		must(f.handle.WriteAt(data, int64(at)))
	case action == 6:
		require.NoError(t, f.handle.SyncData())
		f.flushed = slices.Clone(f.data)
	case action == 7:
		require.NoError(t, f.handle.Preallocate(0, 4096))
		require.False(t, must(f.handle.SyncTo(10)))
	case action == 8:
		folder := must(disk.OpenDir(dir))
		defer folder.Close()
		require.NoError(t, folder.Sync())
		m.flushed = maps.Clone(m.names)
	case action == 9:
		require.NoError(t, disk.Remove(path))
		delete(m.names, name)
	case m.names[other] == nil && action == 10:
		require.NoError(t, disk.Link(path, otherPath))
		m.names[other] = f
	case m.names[other] != f && action == 11:
		require.NoError(t, disk.Rename(path, otherPath))
		delete(m.names, name)
		m.names[other] = f
	case m.names[other] != f:
		delete(m.names, name)
		m.names[other] = opened(f, must(disk.ReuseForWrite(path, otherPath, anyCategory)))
	}
}

func TestLossyDiskLosesExactlyWhatWasNotFlushed(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			dir, undoDir := t.TempDir(), t.TempDir()
			disk := must(fault.NewLossyDisk(undoDir))
			m, random := model{names: map[string]*modelFile{}}, rand.New(rand.NewPCG(seed, 0))
			for range 80 {
				m.step(t, random, disk, dir)
			}
			live, flushed := map[string]string{}, map[string]string{}
			for name, f := range m.names {
				live[name] = string(f.data)
			}
			for name, f := range m.flushed {
				flushed[name] = string(f.flushed)
			}
			require.Equal(t, live, contents(disk, dir))
			require.NoError(t, fault.LoseUnflushed(undoDir))
			require.Equal(t, flushed, contents(vfs.Default, dir))
		})
	}
}

func TestUnflushedFolderIsLost(t *testing.T) {
	dir, undoDir := t.TempDir(), t.TempDir()
	disk := must(fault.NewLossyDisk(undoDir))
	require.NoError(t, disk.MkdirAll(filepath.Join(dir, "kept"), 0o700))
	folder := must(disk.OpenDir(dir))
	defer folder.Close()
	require.NoError(t, folder.Sync())
	require.NoError(t, disk.MkdirAll(filepath.Join(dir, "lost", "inner"), 0o700))
	require.NoError(t, fault.LoseUnflushed(undoDir))
	require.Equal(t, []string{"kept"}, must(disk.List(dir)))
}

const writerRoot = "FAULT_TEST_WRITER_ROOT"

func openPebble(root string, disk vfs.FS) *pebble.DB {
	return must(pebble.Open(filepath.Join(root, "db"), &pebble.Options{FS: disk, MemTableSize: 256 << 10}))
}

func key(i int) []byte { return fmt.Appendf(nil, "%09d", i) }

// TestMain doubles as a process that writes until it is killed, and prints each key that it flushed.
func TestMain(m *testing.M) {
	root := os.Getenv(writerRoot)
	if root == "" {
		os.Exit(m.Run())
	}
	db := openPebble(root, must(fault.NewLossyDisk(filepath.Join(root, "undo"))))
	for i := 0; ; i++ {
		flush := i%50 == 0
		if err := db.Set(key(i), make([]byte, 2000), &pebble.WriteOptions{Sync: flush}); err != nil {
			panic(err)
		}
		if flush {
			fmt.Println(i)
		}
	}
}

func TestPebbleKeepsFlushedKeysThroughAKill(t *testing.T) {
	for _, killAt := range []int{0, 400, 2500} {
		root := t.TempDir()
		writer := exec.CommandContext(t.Context(), os.Args[0])
		writer.Env = append(os.Environ(), writerRoot+"="+root)
		lines, flushed := bufio.NewScanner(must(writer.StdoutPipe())), -1
		require.NoError(t, writer.Start())
		for lines.Scan() {
			if flushed = must(strconv.Atoi(lines.Text())); flushed == killAt {
				require.NoError(t, writer.Process.Kill())
			}
		}
		require.Error(t, writer.Wait())
		require.GreaterOrEqual(t, flushed, killAt)

		require.NoError(t, fault.LoseUnflushed(filepath.Join(root, "undo")))
		db := openPebble(root, vfs.Default)
		for i := range flushed + 1 {
			_, value, err := db.Get(key(i))
			require.NoError(t, err, "key %d of %d", i, flushed)
			require.NoError(t, value.Close())
		}
		require.NoError(t, db.Close())
	}
}
