package scratch

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSlicesInUseHaveRoomAndNeverOverlap(t *testing.T) {
	var pool Pool[int]
	var inUse [8][]int
	dice := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		i, n := dice.IntN(len(inUse)), dice.IntN(70)
		require.True(t, slices.Equal(slices.Repeat([]int{i + 1}, len(inUse[i])), inUse[i]))
		pool.Put(inUse[i])
		// Any capacity may come back, as after an append.
		pool.Put(slices.Repeat([]int{-1}, dice.IntN(70)))
		if dice.IntN(2) == 0 {
			inUse[i] = pool.Zeros(n)
			require.Equal(t, make([]int, n), inUse[i])
		} else {
			empty := pool.Get(n)
			require.Empty(t, empty)
			inUse[i] = empty[:n]
		}
		copy(inUse[i], slices.Repeat([]int{i + 1}, n))
	}
}
