package store

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/shard"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

// withRemnant returns a replica that had three entries of a lost segment, and has taken a copy from some terms and indexes later.
func withRemnant(t *testing.T, terms, indexes uint64, prepare ...func(follower *rig)) *rig {
	r, follower, w := open(t, vfs.NewMem()), open(t, vfs.NewMem()), newWriter(job)
	r.record(w, 3, 100)
	follower.replay(r.log)
	for _, step := range prepare {
		step(follower)
	}
	r.record(w, 2, 100)
	r.sealAll()
	later := r.Mark()
	later.Index, later.Term = later.Index+indexes, later.Term+terms
	_, err := r.Apply(nil, later)
	require.NoError(t, err)
	mark, content := r.export()
	require.NoError(t, follower.Import(mark, bytes.NewReader(content)))
	return follower
}

func TestWhatAReplicaKeptOfALostSegmentCanBeRead(t *testing.T) {
	r := withRemnant(t, 1, 1)
	answer := r.Query(st.Journal(&tesselv1.ReadJournalRequest{Subject: job}))
	require.Len(t, answer.GetJournal().GetEntries(), 3, answer.GetRefusal())
	require.NotNil(t, r.Query(st.Journal(&tesselv1.ReadJournalRequest{Subject: job, After: 3})).GetRefusal())

	fed := 0
	_, err := r.Feed(0, func([]byte, shard.Link) bool {
		fed++
		return fed < 3
	})
	require.NoError(t, err)
	require.Equal(t, 3, fed)
}

func TestARemnantFromBeforeAForcedRecoveryIsNotRead(t *testing.T) {
	require.NotNil(t, withRemnant(t, 1e9, 1e12).Query(st.Journal(&tesselv1.ReadJournalRequest{Subject: job, Limit: 3})).GetRefusal())
}

func TestARemnantFromBeforeASealIsRead(t *testing.T) {
	answer := withRemnant(t, 1e9, 1).Query(st.Journal(&tesselv1.ReadJournalRequest{Subject: job}))
	require.Len(t, answer.GetJournal().GetEntries(), 3, answer.GetRefusal())
}

func TestARemnantFromBetweenAForcedRecoveryAndASealIsRead(t *testing.T) {
	force := func(r *rig) {
		forced := r.Mark()
		forced.Index, forced.Term = forced.Index+1e12, forced.Term+1e9
		_, err := r.Apply(nil, forced)
		require.NoError(t, err)
	}
	read := st.Journal(&tesselv1.ReadJournalRequest{Subject: job})
	require.Len(t, withRemnant(t, 1e9, 1e12, force).Query(read).GetJournal().GetEntries(), 3, "with no seal")
	require.Len(t, withRemnant(t, 2e9, 1e12, force).Query(read).GetJournal().GetEntries(), 3, "after a seal")
	require.Empty(t, withRemnant(t, 2e9, 2e12, force).Query(read).GetJournal().GetEntries(), "after another forced recovery")
}
