package fdlimit_test

import (
	"context"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/platform/env/fdlimit"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

func TestSharesFitAnyLimit(t *testing.T) {
	for _, weights := range []fdlimit.Shares{fdlimit.Server, fdlimit.Worker, fdlimit.Tractor} {
		for limit := fdlimit.Least; limit < 1<<21; limit += limit / 7 {
			s, err := fdlimit.Divide(limit, weights)
			require.NoError(t, err)
			require.LessOrEqual(t, s.Callers+s.Accepted+s.Dialled+s.Files+2*s.Actions, limit-64)
			require.GreaterOrEqual(t, s.Actions, 16)
		}
		_, err := fdlimit.Divide(fdlimit.Least-1, weights)
		require.ErrorContains(t, err, "ulimit")
	}
	shipped, err := fdlimit.Divide(65536, fdlimit.Server)
	require.NoError(t, err)
	require.False(t, shipped.Tight(), "the systemd unit's limit")
}

// countedFS counts descriptors.
type countedFS struct {
	vfs.FS
	open, peak atomic.Int64
}

type countedFile struct {
	vfs.File
	disk *countedFS
}

func (f countedFile) Close() error {
	f.disk.open.Add(-1)
	return f.File.Close()
}

func (d *countedFS) count(file vfs.File, err error) (vfs.File, error) {
	if err == nil {
		d.peak.Store(max(d.peak.Load(), d.open.Add(1)))
	}
	return countedFile{file, d}, err
}

func (d *countedFS) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	return d.count(d.FS.Open(name))
}

func (d *countedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	return d.count(d.FS.OpenReadWrite(name, category))
}

func write(t *testing.T, disk vfs.FS, name string) vfs.File {
	file, err := disk.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte(name), 0)
	require.NoError(t, err)
	return file
}

func save(t *testing.T, disk vfs.FS, name string) vfs.File {
	file := write(t, disk, name)
	require.NoError(t, file.SyncData())
	return file
}

func content(t *testing.T, file vfs.File) string {
	text, err := io.ReadAll(io.NewSectionReader(file, 0, 100))
	assert.NoError(t, err)
	return string(text)
}

func TestManyFilesShareFewDescriptors(t *testing.T) {
	counted := &countedFS{FS: vfs.NewMem()}
	disk := fdlimit.Files(counted, 4)
	files := make([]vfs.File, 100)
	for i := range files {
		require.NoError(t, save(t, disk, fmt.Sprint(i)).Close())
		var err error
		files[i], err = disk.Open(fmt.Sprint(i))
		require.NoError(t, err)
	}
	var readers sync.WaitGroup
	for reader := range 16 {
		readers.Go(func() {
			for n := range 500 {
				i := n * (reader + 1) % len(files)
				assert.Equal(t, fmt.Sprint(i), content(t, files[i]))
			}
		})
	}
	readers.Wait()
	require.EqualValues(t, 4, counted.peak.Load())
	for _, file := range files {
		require.NoError(t, file.Close())
	}
	require.Zero(t, counted.open.Load())
	_, err := files[0].ReadAt(nil, 0)
	require.ErrorIs(t, err, os.ErrClosed)
}

func TestAFileWithoutItsDescriptorIsStillTheSameFile(t *testing.T) {
	memory := vfs.NewMem()
	disk := fdlimit.Files(memory, 1)
	require.NoError(t, disk.MkdirAll("folder", 0o755))
	files := map[string]vfs.File{}
	for _, name := range []string{"renamed", "replaced", "removed", "folder/moved", "created again", "reused", "reused over", "vanished", "last"} {
		files[name] = save(t, disk, name)
	}
	require.NoError(t, disk.Rename("renamed", "replaced"))
	require.NoError(t, disk.Remove("removed"))
	require.NoError(t, disk.Rename("folder", "elsewhere"))
	require.NoError(t, memory.Remove("vanished"))
	_, err := disk.Create("created again", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = disk.ReuseForWrite("reused", "reused over", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)

	_, err = files["vanished"].WriteAt([]byte("x"), 0)
	require.ErrorIs(t, err, os.ErrNotExist)
	delete(files, "vanished")
	for name, file := range files {
		require.Equal(t, name, content(t, file))
	}
}

func TestAFileKeepsItsDescriptorUntilItIsFlushed(t *testing.T) {
	counted := &countedFS{FS: vfs.NewMem()}
	disk := fdlimit.Files(counted, 1)
	unflushed := write(t, disk, "a")
	save(t, disk, "b")
	require.EqualValues(t, 2, counted.open.Load())
	require.NoError(t, unflushed.SyncData())
	save(t, disk, "c")
	require.EqualValues(t, 1, counted.open.Load())
}

func TestADialWaitsForADescriptor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		machines := fault.NewMemNetwork(1, time.Microsecond, time.Microsecond)
		listener, err := machines.Boot("a").Listen("a:1")
		require.NoError(t, err)
		defer listener.Close()
		network := fdlimit.Dials(machines.Boot("b"), 1)
		_, err = network.Dial(t.Context(), "a:2")
		require.Error(t, err)
		first, err := network.Dial(t.Context(), "a:1")
		require.NoError(t, err)

		brief, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err = network.Dial(brief, "a:1")
		require.ErrorContains(t, err, "limit of open files")
		require.NoError(t, first.Close())
		_ = first.Close()
		second, err := network.Dial(t.Context(), "a:1")
		require.NoError(t, err)
		require.NoError(t, second.Close())
	})
}
