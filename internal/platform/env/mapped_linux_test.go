package env_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/platform/env"
)

func TestAStoreReachesAMappedFileOrSaysThatItDidNot(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, make([]byte, 16), 0o600))
	file, err := env.Real().FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer file.Close()
	mapped := env.Map(file, 16)
	require.True(t, mapped.Store(8, 7))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.EqualValues(t, 7, content[8])

	require.NoError(t, os.Truncate(path, 0))
	require.False(t, mapped.Store(8, 9), "the page is gone")
	require.NoError(t, mapped.Close())
	require.False(t, env.Mapped{}.Store(0, 1))
}
