package datadir_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/storage/datadir"
)

func TestAFolderIsACopyOnlyByWhatBothOriginsHave(t *testing.T) {
	for name, c := range map[string]struct {
		noted, found string
		copied       bool
	}{
		"a kernel that gives birth times":  {"inode 1", "inode 1, born 5.0", false},
		"a kernel that gives none":         {"inode 1, born 5.0", "inode 1", false},
		"inodes that are numbered anew":    {"inode 1, born 5.0", "inode 2, born 5.0", false},
		"a copy whose inode is used again": {"inode 1, born 5.0", "inode 1, born 6.0", true},
		"a copy to another file system":    {"inode 1, born 5.0", "inode 2", true},
		"a copy with no birth times":       {"inode 1", "inode 2", true},
	} {
		f, err := datadir.Open(vfs.NewMem(), "/data", "machine", datadir.Owner{Name: "s1"}, 1)
		require.NoError(t, err)
		require.NoError(t, f.NoteOrigin(c.noted))
		copied, err := f.TakeOrigin(c.found)
		require.NoError(t, err)
		require.Equal(t, c.copied, copied, name)
		require.NoError(t, f.Close())
	}
}
