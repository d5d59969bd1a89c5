package store

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestACopyKeepsTheLastCopyOfEntriesThatWasOnTheTape(t *testing.T) {
	r, follower, w := open(t, vfs.NewMem()), open(t, vfs.NewMem()), newWriter(job)
	r.record(w, 3, 100)
	follower.replay(r.log)
	r.sealAll()
	require.NoError(t, r.store.Segments().Remove(r.Segments()[0]))
	follower.readFrom(r)
	mark, content := r.export()
	require.NoError(t, follower.Import(mark, bytes.NewReader(content)))
	require.Equal(t, r.Segments(), follower.store.Segments().Of(shardID))
}
