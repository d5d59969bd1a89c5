package placement

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestShardListJoinsNeighboursIntoRanges(t *testing.T) {
	for want, shards := range map[string][]uint32{
		"shard 4":             {4},
		"shards 0-3":          {0, 1, 2, 3},
		"shards 1, 3":         {1, 3},
		"shards 0-1, 5, 7-10": {0, 1, 5, 7, 8, 9, 10},
	} {
		require.Equal(t, want, ShardList(shards))
	}
}
