package env

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// Cached writes and reads come between the direct ones, as they do in the log.
func TestDirectWritesLeaveWhatPlainOnesWould(t *testing.T) {
	name, random := filepath.Join(t.TempDir(), "log"), rand.New(rand.NewPCG(1, 2))
	require.NoError(t, os.WriteFile(name, bytes.Repeat([]byte("old"), 20_000), 0o600))
	plain, err := Disk().OpenReadWrite(name, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer plain.Close()
	direct, err := Disk().OpenReadWrite(name, DirectWrites)
	require.NoError(t, err)
	defer direct.Close()

	want := []byte("oldold")
	for _, size := range []int{1, 100, blockSize - 107, blockSize, 1, 3*blockSize + 5, 50_000, 7, 9, mostDirect + 1, 2, 11, 13} {
		data, file := make([]byte, size), direct
		for i := range data {
			data[i] = byte(random.Uint32())
		}
		if size == 7 || size == 11 {
			file = plain
		}
		written, err := file.WriteAt(data, int64(len(want)))
		require.NoError(t, err)
		require.Equal(t, size, written)
		require.NoError(t, file.SyncData())
		want = append(want, data...)
		got := make([]byte, len(want))
		_, err = plain.ReadAt(got, 0)
		require.NoError(t, err)
		require.True(t, bytes.Equal(want, got), "after %d bytes", size)
	}
}

// SyncData does nothing for a direct file, so its descriptor must flush.
func TestADirectFileFlushesWithoutARequestsFlags(t *testing.T) {
	file, err := Disk().OpenReadWrite(filepath.Join(t.TempDir(), "log"), DirectWrites)
	require.NoError(t, err)
	defer file.Close()
	direct, bypasses := file.(*directFile)
	if !bypasses {
		t.Skip("this system has no direct writes")
	}
	flags, err := unix.FcntlInt(uintptr(direct.fd), unix.F_GETFL, 0)
	require.NoError(t, err)
	require.NotZero(t, flags&unix.O_DSYNC)
}
