package segment

import (
	"crypto/sha256"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestAFolderThatWasRemovedIsMadeAgain(t *testing.T) {
	disk := vfs.NewMem()
	f, err := OpenFolder(disk, "/data/segments", slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	install := func(n byte) (Info, error) {
		info := Info{After: uint64(n), Through: uint64(n) + 1, Bytes: 1, Hash: sha256.Sum256([]byte{n})}
		return info, f.Install(info, []byte{n})
	}
	first, err := install(0)
	require.NoError(t, err)
	require.NoError(t, disk.RemoveAll("/data/segments"))
	second, err := install(1)
	require.NoError(t, err)
	require.Equal(t, []bool{false, true}, []bool{f.Has(first), f.Has(second)})

	require.NoError(t, disk.RemoveAll("/data"))
	_, err = install(2)
	require.Error(t, err, "the data folder's own disk may be gone")
}
