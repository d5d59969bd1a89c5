package store

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/platform/knownbug"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

func TestWhatAReplicaKeptOfALostSegmentCanBeRead(t *testing.T) {
	knownbug.Expect(t, "the remnant is not read")
	r, follower, w := open(t, vfs.NewMem()), open(t, vfs.NewMem()), newWriter(job)
	r.record(w, 3, 100)
	follower.replay(r.log)
	r.record(w, 2, 100)
	r.sealAll()
	mark, content := r.export()
	require.NoError(t, follower.Import(mark, bytes.NewReader(content)))
	answer := follower.Query(st.Journal(&tesselv1.ReadJournalRequest{Subject: job, Limit: 3}))
	require.Len(t, answer.GetJournal().GetEntries(), 3, "the remnant is not read: %v", answer.GetRefusal())
}
