package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/pb"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

func TestAWarmSuccessorIsAnsweredFromMemory(t *testing.T) {
	r, w := open(t, vfs.NewMem()), newWriter(job)
	r.record(w, 3, 100)
	require.Same(t, pb.Accepted, r.Do(st.Batch(0, 0, st.Fence(1, false)), false))
	require.NoError(t, r.Flush())
	load := st.Load(job)
	load.GetLoad().After, load.GetLoad().AfterHash = w.position, w.hash[:]
	fromDisk := r.Peek(load)

	r.switching.Lock() // No read of the tables can begin.
	defer r.switching.Unlock()
	answer := r.Query(load)
	require.Equal(t, w.position, answer.GetImage().After)
	require.Equal(t, fromDisk.String(), answer.String())
	authority, err := r.Authority(job)
	require.NoError(t, err)
	require.Nil(t, authority.Holder)
}

func TestDamageThatAPeekMeetsDoesNotFailTheStore(t *testing.T) {
	r := open(t, damaged(t, entryLogsDir, ".tape", func(fs vfs.FS, path string) {
		file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("damage"), 40_000)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}))
	unanswered := 0
	for i := range 2000 {
		if r.Peek(st.Load(fmt.Sprint("site/job/", i))) == nil {
			unanswered++
		}
	}
	require.InDelta(t, 1.5, unanswered, 0.5)
	require.Empty(t, r.fatals)
}
