package diskhealth

import (
	"io"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/platform/env"
)

func TestAReadIsDamageOnlyIfItKeepsFailing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reads, broken := 0, false
		disk := NewFS(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite || op.Kind == errorfs.OpFileClose {
				return nil
			}
			if reads++; broken || reads%2 == 1 {
				return syscall.EIO
			}
			return nil
		})), "")
		file, err := disk.Create("a", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write([]byte("sound"))
		require.NoError(t, err)
		require.NoError(t, file.Close())

		_, err = disk.List("")
		require.NoError(t, err)
		file, err = disk.Open("a")
		require.NoError(t, err)
		data, err := io.ReadAll(file)
		require.NoError(t, err)
		require.Equal(t, "sound", string(data))
		_, err = file.ReadAt(data, 0)
		require.NoError(t, err)

		broken = true
		_, err = file.ReadAt(data, 0)
		require.ErrorIs(t, err, env.ErrUnreadable)
	})
}
