package launch

import (
	"math"
	"testing"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/stretchr/testify/require"
)

func TestCachesFollowTheLeastLimitUnlessTheyAreSet(t *testing.T) {
	const gib = 1 << 30
	unknown := func() (uint64, error) { return 0, memlimit.ErrNoLimit }
	require.EqualValues(t, 2*gib, cacheBytes(0, memlimit.Limit(8*gib), unknown, memlimit.Limit(math.MaxInt64)))
	require.EqualValues(t, gib/4, cacheBytes(0, memlimit.Limit(128*gib), memlimit.Limit(gib)))
	require.EqualValues(t, 4*gib, cacheBytes(0, memlimit.Limit(128*gib)))
	require.EqualValues(t, 16*gib, cacheBytes(16<<10, memlimit.Limit(8*gib)))
}
