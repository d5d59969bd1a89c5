package datadir

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// A kill can come between making the folder and moving the damage into it.
func TestAnEmptyFolderIsNoDamage(t *testing.T) {
	f := &Folder{fs: vfs.NewMem(), dir: "/data"}
	require.NoError(t, f.fs.MkdirAll("/data/damaged-1", 0o700))
	require.NoError(t, f.fs.MkdirAll("/data/damaged-2/store", 0o700))
	paths, err := f.Aside("")
	require.NoError(t, err)
	require.Equal(t, []string{"/data/damaged-2"}, paths)
}
