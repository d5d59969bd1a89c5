package env_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/platform/env"
)

func TestAFileKeepsItsOriginAndACopyHasAnother(t *testing.T) {
	origin, dir := env.Real().Origin, t.TempDir()
	file, moved := filepath.Join(dir, "file"), filepath.Join(dir, "moved")
	require.Empty(t, origin(file))
	require.NoError(t, os.WriteFile(file, []byte("first"), 0o600))
	first := origin(file)
	require.NotEmpty(t, first)

	time.Sleep(20 * time.Millisecond) // A birth time is as coarse as the kernel's tick.
	require.NoError(t, os.WriteFile(file, []byte("second"), 0o600))
	require.NoError(t, os.Chmod(file, 0o640))
	require.NoError(t, os.Rename(file, moved))
	require.Equal(t, first, origin(moved))
	require.NoError(t, exec.Command("cp", "-a", moved, file).Run())
	require.False(t, env.SameOrigin(first, origin(file)))
}
