package datadir_test

import (
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/storage/datadir"
)

func TestAFolderThatSomeoneHasJustMadeSurvivesAPowerCut(t *testing.T) {
	disk := vfs.NewCrashableMem()
	require.NoError(t, disk.MkdirAll("/srv/data", 0o700))
	f, err := datadir.Open(disk, "/srv/data", "machine", datadir.Owner{Name: "t1"}, 1)
	require.NoError(t, err)
	require.NoError(t, f.Write("kept", []byte("x")))
	_, err = disk.CrashClone(vfs.CrashCloneCfg{}).Stat("/srv/data/kept")
	require.NoError(t, err)
	require.NoError(t, f.Close())
}

func TestAFolderVouchesOnlyForLifetimesThatCannotStillRun(t *testing.T) {
	for name, c := range map[string]struct {
		hardware string
		next     env.Env
		copied   bool
		vouches  bool
	}{
		"a restart":                    {"", env.Env{Machine: "boot"}, false, true},
		"a reboot":                     {"board", env.Env{Machine: "later", Hardware: "board"}, false, true},
		"a reboot of unknown hardware": {"", env.Env{Machine: "later"}, false, false},
		"a copy on other hardware":     {"board", env.Env{Machine: "other", Hardware: "other"}, false, false},
		"a copy beside the original":   {"board", env.Env{Machine: "boot", Hardware: "board"}, true, false},
	} {
		dir := t.TempDir()
		first, err := datadir.OpenOn(env.Env{FS: vfs.Default, Machine: "boot", Hardware: c.hardware}, dir, datadir.Owner{}, 1)
		require.NoError(t, err)
		require.NoError(t, first.Close())
		if c.copied {
			original := dir
			dir = t.TempDir()
			require.NoError(t, os.CopyFS(dir, os.DirFS(original)))
		}
		c.next.FS = vfs.Default
		next, err := datadir.OpenOn(c.next, dir, datadir.Owner{}, 2)
		require.NoError(t, err)
		require.Equal(t, c.vouches, slices.Contains(next.StoppedBoots, 1), name)
		require.NoError(t, next.Close())
	}
}
