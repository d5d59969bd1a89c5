package folder_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/folder"
)

func TestAFolderThatSomeoneHasJustMadeSurvivesAPowerCut(t *testing.T) {
	disk := vfs.NewCrashableMem()
	require.NoError(t, disk.MkdirAll("/srv/data", 0o700))
	f, err := folder.Open(disk, "/srv/data", "machine", folder.Owner{Name: "t1"}, 1)
	require.NoError(t, err)
	require.NoError(t, f.Write("kept", []byte("x")))
	_, err = disk.CrashClone(vfs.CrashCloneCfg{}).Stat("/srv/data/kept")
	require.NoError(t, err)
	require.NoError(t, f.Close())
}
