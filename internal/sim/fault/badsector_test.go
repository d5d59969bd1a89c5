package fault_test

import (
	"bytes"
	"io"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/sim/fault"
)

func TestABadSectorFollowsItsFileUntilItIsWrittenOver(t *testing.T) {
	const sector = 512
	disk, content := fault.BadSectors{FS: vfs.NewMem()}, bytes.Repeat([]byte("x"), 64*sector)
	file, err := disk.Create("before", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(bytes.Clone(content))
	require.NoError(t, err)
	require.NoError(t, fault.SpoilSector(disk, "before", rand.New(rand.NewPCG(1, 2))))
	require.NoError(t, disk.Rename("before", "after"))

	file, err = disk.OpenReadWrite("after", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	good, err := io.ReadAll(file)
	require.ErrorIs(t, err, syscall.EIO)
	bad, all := int64(len(good)), make([]byte, len(content))
	_, err = file.ReadAt(all[:1], bad+sector-1)
	require.ErrorIs(t, err, syscall.EIO)
	_, err = file.ReadAt(all[bad+sector:], bad+sector)
	require.NoError(t, err)

	_, err = file.WriteAt(bytes.Clone(content[:sector]), bad)
	require.NoError(t, err)
	_, err = file.ReadAt(all, 0)
	require.NoError(t, err)
	require.Equal(t, content, all)
}
