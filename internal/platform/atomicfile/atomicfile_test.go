package atomicfile

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// requireOnly checks a file, and that no draft is left beside it.
func requireOnly(t *testing.T, path, text string) {
	t.Helper()
	got, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, text, string(got))
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode().Perm())
	beside, err := os.ReadDir(filepath.Dir(path))
	require.NoError(t, err)
	require.Len(t, beside, 1)
}

func TestCreateNeverOverwrites(t *testing.T) {
	path := filepath.Join(t.TempDir(), "a", "b", "file")
	require.NoError(t, MakeDir(filepath.Dir(path)))
	err := Create(path, 0o644, func(io.Writer) error { return Create(path, 0o600, Bytes([]byte("quicker"))) })
	require.ErrorContains(t, err, "exists")
	require.ErrorContains(t, Create(path, 0o644, nil), "exists")
	requireOnly(t, path, "quicker")
}

func TestReplaceIsWholeOrNothing(t *testing.T) {
	path, link := filepath.Join(t.TempDir(), "file"), filepath.Join(t.TempDir(), "link")
	require.NoError(t, Replace(path, 0o600, Bytes([]byte("old"))))
	require.NoError(t, os.Symlink(path, link))

	broken := errors.New("broken")
	require.ErrorIs(t, Replace(link, 0o644, func(w io.Writer) error { return errors.Join(Bytes([]byte("half"))(w), broken) }), broken)
	requireOnly(t, path, "old")

	require.NoError(t, Replace(link, 0o644, Bytes([]byte("new"))))
	requireOnly(t, path, "new")
	require.ErrorContains(t, Replace(filepath.Dir(path), 0o644, nil), "not a regular file")
}
