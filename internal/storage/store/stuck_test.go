package store

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// Pebble may then try for ever, and only the end of the process stops it. So the test has a process of its own.
func TestOpenReturnsIfTheManifestCannotBeFlushed(t *testing.T) {
	const inChild = "TESSEL_TEST_STUCK_OPEN"
	if os.Getenv(inChild) == "" {
		t.Parallel()
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=2m", "-test.v")
		child.Env = append(os.Environ(), inChild+"=1")
		output, err := child.CombinedOutput()
		require.NoError(t, err, "%s", output)
		t.Logf("%s", output)
		return
	}
	disk := vfs.NewMem()
	sound, err := Open(Config{FS: disk, Dir: "/store", Site: "s"})
	require.NoError(t, err)
	require.NoError(t, sound.Close())

	_, err = Open(Config{Dir: "/store", Site: "s", FS: errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && strings.Contains(op.Path, "MANIFEST") {
			return syscall.ENOSPC
		}
		return nil
	}))})
	t.Log(err)
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.False(t, Damaged(err), "a sound store would be set aside")
}
