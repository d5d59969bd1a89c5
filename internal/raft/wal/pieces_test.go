package wal

import (
	"crypto/rand"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// sharedDisk fails a test that would put much in its queue at once.
type sharedDisk struct {
	vfs.FS
	t *testing.T
}

func (d sharedDisk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	assert.Contains(d.t, options, vfs.RandomReadsOption, "the kernel would read ahead")
	file, err := d.FS.Open(name, options...)
	return sharedFile{file, d.t}, err
}

type sharedFile struct {
	vfs.File
	t *testing.T
}

func (f sharedFile) Read(into []byte) (int, error) {
	assert.LessOrEqual(f.t, len(into), 256<<10)
	return f.File.Read(into)
}

func TestASegmentIsReadWholeWithoutFillingTheDisksQueue(t *testing.T) {
	for _, size := range []int{0, 1, 1<<20 - 1, 1 << 20, 1<<20 + 1} {
		disk, content := sharedDisk{vfs.NewMem(), t}, make([]byte, size)
		rand.Read(content)
		file, err := disk.Create("segment", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(slices.Clone(content))
		require.NoError(t, err)
		require.NoError(t, file.Close())

		read, err := readFile(disk, "segment", nil)
		require.NoError(t, err)
		require.True(t, slices.Equal(content, read), "%d bytes", size)
	}
}
