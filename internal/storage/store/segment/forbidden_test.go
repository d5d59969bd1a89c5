package segment

import (
	"io/fs"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

type forbidding struct {
	vfs.FS
	path string
}

func (f *forbidding) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if path == f.path {
		return nil, fs.ErrPermission
	}
	return f.FS.Open(path, options...)
}

func TestACopyThatMayNotBeOpenedDoesNotCountUntilItMay(t *testing.T) {
	own, _ := photo(1)
	disk := &forbidding{FS: vfs.NewMem()}
	folder := readerOn(t, disk).Folder
	require.NoError(t, folder.Keep(own))
	disk.path = folder.path(own.Info)
	_, err := folder.Verified(t.Context(), own.Info)
	require.ErrorIs(t, err, fs.ErrPermission)
	require.False(t, folder.Rediscover(t.Context(), own.Info) || folder.Has(own.Info))
	disk.path = ""
	require.True(t, folder.Rediscover(t.Context(), own.Info) && folder.Has(own.Info))
}
