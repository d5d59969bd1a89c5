package store

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

func TestShardsLoseTheirFiltersOneByOne(t *testing.T) {
	const shards, most = 8, 4 * leastBlockBytes
	c := newBlockCache(most)
	defer c.Unref()
	filteredAt := func(stored int64) (count int) {
		for id := range uint32(shards) {
			c.resize(id, stored/shards)
		}
		for id := range uint32(shards) {
			if c.holdsFiltersOf(id) {
				count++
			}
		}
		return count
	}
	const fits = most * storedPerBlockByte
	require.Equal(t, shards, filteredAt(fits))
	require.Equal(t, shards-1, filteredAt(fits+fits/10))
	require.Equal(t, shards/2, filteredAt(2*fits))
	require.Equal(t, shards, filteredAt(0))
}

// withChosenIDs returns a shard that is mostly one sorted run.
func withChosenIDs(t *testing.T) *rig {
	r, w := open(t, vfs.NewMem()), newWriter(job)
	for i := range 3000 {
		request := &tesselv1.Handled{Id: &tesselv1.RequestID{Name: fmt.Sprint(i, "-from-the-planning-system-of-the-yard")}, Command: "move"}
		require.Equal(t, pb.Verdict_ACCEPTED, r.Do(st.Batch(0, 0, w.step(nil, request)), false).Verdict)
	}
	require.NoError(t, r.Flush())
	return r
}

func (r *rig) tableBytes() int64 { return r.store.db.Metrics().Total().TablesSize }

func TestSortedRunsTakeNoRoomFromFilters(t *testing.T) {
	r := withChosenIDs(t)
	require.Positive(t, r.store.blocks.stored[shardID])
	require.Less(t, r.store.blocks.stored[shardID], r.tableBytes()/10)
	require.NoError(t, r.store.Drop(shardID))
	require.Zero(t, r.store.blocks.stored[shardID])
}

func TestACopyIsCompressed(t *testing.T) {
	source, target := withChosenIDs(t), open(t, vfs.NewMem())
	mark, content := source.export()
	require.NoError(t, target.Import(mark, bytes.NewReader(content)))
	require.Less(t, target.tableBytes(), source.tableBytes()/2)
	target.requireSame(source)
}
