package datadir

import (
	"io/fs"
	"path"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// closedRoot takes no file in its top folder.
type closedRoot struct{ vfs.FS }

func (c closedRoot) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if path.Dir(name) == "/" {
		return nil, fs.ErrPermission
	}
	return c.FS.Create(name, category)
}

func TestALossIsRecordedInAFolderThatWasMadeForIt(t *testing.T) {
	f := &Folder{fs: closedRoot{vfs.NewMem()}, dir: "/data"}
	require.ErrorIs(t, f.CheckLossRecord(0), fs.ErrPermission)
	require.NoError(t, f.fs.MkdirAll("/data.last-loss", 0o700))
	require.ErrorContains(t, f.CheckLossRecord(7), "missing")
	require.NoError(t, f.NoteLoss(7))
	require.EqualValues(t, 7, f.LastLoss())
	require.NoError(t, f.CheckLossRecord(7))
}
