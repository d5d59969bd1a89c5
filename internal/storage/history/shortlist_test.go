package history

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

func TestAShortlistIsWhatAWalkOfAllSegmentsWouldFind(t *testing.T) {
	var (
		list             shortlist
		all              []segment.Info
		evicted, spoiled uint64
		history          byte
	)
	random, bad := rand.New(rand.NewPCG(1, 2)), map[segment.Info]bool{}
	left := func(info segment.Info) bool { return info.Through+10*uint64(info.Level) <= evicted && !bad[info] }
	for range 3000 {
		switch move := random.IntN(40); {
		case move < 25 || len(all) == 0:
			all = append(all, segment.Info{Level: random.Uint32N(3), Through: uint64(len(all) + 1), Hash: segment.Hash{history}})
		case move < 35:
			evicted = random.Uint64N(uint64(len(all)))
		case move < 38:
			bad[all[random.IntN(len(all))]] = true
			spoiled++
		case move < 39:
			clear(bad)
		default:
			history++
			for i := random.IntN(len(all)); i < len(all); i++ {
				all[i].Hash[0] = history
			}
		}
		require.True(t, slices.Equal(slices.DeleteFunc(slices.Clone(all), left), list.update(all, spoiled, left)))
	}
}

func TestAShortlistLooksOnlyOnceAtWhatHasLeft(t *testing.T) {
	const local, total = 20, 100_000
	all := make([]segment.Info, total+1)
	for i := range all {
		all[i].Through = uint64(i + 1)
	}
	looks := 0
	left := func(info segment.Info) bool { looks++; return info.Through <= total-local }
	var list shortlist
	list.update(all[:total], 0, left)
	looks = 0
	require.Equal(t, all[total-local:], list.update(all, 0, left))
	require.Less(t, looks, 2*local)
}
