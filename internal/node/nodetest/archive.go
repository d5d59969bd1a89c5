package nodetest

import (
	"archive/zip"
	"io/fs"
	"path"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/storage/datadir"
)

// Unpack makes a disk of each folder at the top of a zip file, with everything flushed.
func Unpack(t *testing.T, archive string) map[string]*vfs.MemFS {
	files, err := zip.OpenReader(archive)
	require.NoError(t, err)
	defer files.Close()
	disks := map[string]*vfs.MemFS{}
	for _, file := range files.File {
		machine, name, _ := strings.Cut(file.Name, "/")
		if disks[machine] == nil {
			disks[machine] = vfs.NewCrashableMem()
		}
		disk, dir := disks[machine], "/"+path.Dir(name)
		data, err := fs.ReadFile(files, file.Name)
		require.NoError(t, err)
		require.NoError(t, env.MakeDir(disk, dir, 0o700))
		to, err := disk.Create("/"+name, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = to.Write(data)
		require.NoError(t, err)
		require.NoError(t, to.Sync())
		require.NoError(t, env.SyncDir(disk, dir))
	}
	return disks
}

// UnpackUpgraded is Unpack, and then an operator's step for the data folders of some servers.
func UnpackUpgraded(t *testing.T, archive string, servers ...string) map[string]*vfs.MemFS {
	disks := Unpack(t, archive)
	for _, server := range servers {
		_, err := datadir.Upgrade(disks[server], "/data")
		require.NoError(t, err)
	}
	return disks
}
