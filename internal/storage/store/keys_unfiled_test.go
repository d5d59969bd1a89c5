package store

import (
	"io/fs"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// noSegments is a disk on which no segment can be written.
type noSegments struct{ vfs.FS }

func (d noSegments) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.Contains(path, "segments") {
		return nil, fs.ErrPermission
	}
	return d.FS.Create(path, category)
}

func TestKeysWhoseFilesCouldNotBeWrittenAreFiledAfterARestart(t *testing.T) {
	leader, _ := keyedPair(t, false)
	disk := vfs.NewMem()
	follower := open(t, noSegments{disk})
	follower.replay(leader.log)
	require.NoError(t, follower.Flush())
	require.Empty(t, follower.store.Segments().Of(shardID))
	require.NoError(t, follower.store.Close())

	follower = open(t, disk)
	leader.supplied(claimAlone(3, "first"))
	leader.sealAll()
	follower.replay(leader.log)
	require.NoError(t, follower.Flush())
	for _, info := range leader.Segments() {
		require.True(t, info.IsDigests() || follower.store.Segments().Has(info), "%v", info)
	}
}
