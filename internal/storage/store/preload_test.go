package store

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/pb"
)

// scattered has subjects whose heads are only filed, only on slips, and both.
func scattered(t *testing.T) (*vfs.MemFS, []*writer) {
	fs := vfs.NewCrashableMem()
	r, writers := open(t, fs), make([]*writer, 61)
	for i := range writers {
		if writers[i] = newWriter(fmt.Sprintf("site/job/%02d", i)); i%3 != 1 {
			r.record(writers[i], 1, 1)
		}
	}
	r.fileSlips(func() { r.record(writers[0], 1, 1) })
	for range 2 {
		for i, w := range writers {
			if i%3 != 0 {
				r.record(w, 1, 1)
			}
		}
		require.NoError(t, r.Flush())
	}
	require.Equal(t, 2, r.slips())
	return crash(fs, 0), writers
}

// preloaded counts the subjects that can then be loaded from memory, and requires that all go on from their last steps.
func (r *rig) preloaded(writers []*writer) (cached int) {
	require.NoError(r, r.store.OpenShards(slices.Values([]uint32{shardID, shardID + 1})))
	for _, w := range writers {
		load := &pb.Load{Subject: w.subject, After: w.position, AfterHash: w.hash[:]}
		if image := r.machine.CachedQuery(&pb.Query{Query: &pb.Query_Load{Load: load}}).GetImage(); image != nil {
			require.Equal(r, w.position, image.Position)
			cached++
		}
	}
	for _, w := range writers {
		r.record(w, 1, 1)
	}
	return cached
}

func TestAShardOpensWithTheHeadsThatFitInMemory(t *testing.T) {
	fs, writers := scattered(t)
	require.Equal(t, len(writers), open(t, fs).preloaded(writers))

	small := roomy
	small.cache = 20_000
	fs, writers = scattered(t)
	cached := openRig(t, fs, small).preloaded(writers)
	require.Positive(t, cached)
	require.Less(t, cached, len(writers))
}

func TestAShardThatIsAheadOfItsDiskTakesNoHeadsFromIt(t *testing.T) {
	fs, writers := scattered(t)
	forgetful := roomy
	forgetful.cache = 0
	r := openRig(t, fs, forgetful)
	r.record(writers[3], 1, 1)
	r.store.bounds.cache = roomy.cache
	require.Zero(t, r.preloaded(writers))
}
