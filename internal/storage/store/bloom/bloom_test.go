package bloom_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/storage/store/bloom"
)

func TestNoChangedBitMakesAGuardedFilterDenyAHash(t *testing.T) {
	const hash = 0x9e3779b97f4a7c15
	filter, denials := bloom.New(40, 16), 0
	filter.Add(hash)
	guarded := bloom.Guard(filter)
	require.False(t, guarded.MayHave(1))
	for bit := range 8 * len(filter) {
		if filter[bit/8] ^= 1 << (bit % 8); !filter.MayHave(hash) {
			denials++
		}
		require.True(t, guarded.MayHave(hash))
		filter[bit/8] ^= 1 << (bit % 8)
	}
	require.Equal(t, 8, denials, "by the filter alone")
}
