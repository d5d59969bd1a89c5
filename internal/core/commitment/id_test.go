package commitment_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/subject"
)

func TestATagIsTheLowHalfOfAHashInHexadecimal(t *testing.T) {
	for n := range uint64(1000) {
		owner := fmt.Sprint("s/k/", n)
		tag, hash := commitment.TagOf(owner), subject.HashOf(owner)
		require.Equal(t, fmt.Sprintf("%08x", uint32(hash)), string(tag[:]))
		require.Equal(t, n<<(n%55), commitment.PositionIn(hash, commitment.WithOrigin("c", owner, n<<(n%55))))
	}
}

func TestAnIDKeepsItsOrigin(t *testing.T) {
	// Stored ids have this form, so it must never change. The hash of "a" is d24ec4f1a98c6e5b.
	id := commitment.WithOrigin("9e3779b97f4a7c15-7", "a", 42)
	require.Equal(t, "9e3779b97f4a7c15-7-a98c6e5b-42", id)
	origin := commitment.OriginOf(id)
	require.EqualValues(t, 42, origin.Position)
	require.True(t, origin.IsIn("a"))
	require.False(t, origin.IsIn("b"))
	for _, other := range []string{"", "-", "9e3779b9a98c6e5b-42", "a98c6e5b-42", "x-a98c6e5b-", "x-a98c6e5b-0", id + ".1", id + "0000000000000000000"} {
		require.False(t, commitment.OriginOf(other).IsIn("a"), other)
	}
}
