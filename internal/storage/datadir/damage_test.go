package datadir_test

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/storage/datadir"
)

func TestNoFlippedBitInItsIdentityKeepsAFolderShut(t *testing.T) {
	disk, owner := vfs.NewMem(), datadir.Owner{Cluster: "c", Site: "s", Name: "s1", Layout: "12 shards"}
	data, err := datadir.Open(disk, "/data", "machine", owner, 1)
	require.NoError(t, err)
	sound, err := data.Read("identity.json")
	require.NoError(t, err)
	for bit := range 8 * len(sound) {
		flipped := slices.Clone(sound)
		flipped[bit/8] ^= 1 << (bit % 8)
		require.NoError(t, data.Write("identity.json", flipped))
		require.NoError(t, data.Close())
		data, err = datadir.Open(disk, "/data", "machine", owner, uint64(bit+2))
		require.NoError(t, err, "%s", flipped)
	}
	require.NoError(t, data.Close())
}
