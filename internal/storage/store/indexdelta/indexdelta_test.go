package indexdelta

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/shard"
)

func TestAStackReadsLikeAMapOfLists(t *testing.T) {
	const keys = 500
	random, want := rand.New(rand.NewPCG(1, 2)), map[string][][]byte{}
	var stack Stack
	for _, size := range []int{0, 1, 300, 20, 0, 2000, 2} {
		added := map[string][]byte{}
		for range size {
			added[fmt.Sprint(random.IntN(keys))] = []byte(fmt.Sprint(random.Uint64()))[:random.IntN(5)]
		}
		var records Records
		for _, key := range slices.Sorted(maps.Keys(added)) {
			records, want[key] = records.Add([]byte(key), added[key]), append(want[key], added[key])
		}
		newest, err := New(records)
		require.NoError(t, err)
		stack = stack.With(newest)

		for i := range keys {
			require.Equal(t, want[fmt.Sprint(i)], stack.Find(nil, fmt.Sprint(i)))
		}
		var order []string
		for key, values := range stack.All() {
			require.Equal(t, want[string(key)], values)
			order = append(order, string(key))
		}
		require.Equal(t, slices.Sorted(maps.Keys(want)), order)
	}
}

func TestRecordsThatAreCutShortOrOutOfOrderAreRefused(t *testing.T) {
	one := Records(nil).Add([]byte("b"), []byte("value"))
	for _, bad := range []Records{one[:1], one[:2], one[:len(one)-1], slices.Clip(one).Add([]byte("b"), nil), slices.Clip(one).Add([]byte("a"), nil)} {
		_, err := New(bad)
		require.ErrorIs(t, err, shard.ErrDamaged)
	}
}
