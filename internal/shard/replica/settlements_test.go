package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/subject"
)

func TestAWatcherIsToldOfEverySettlementOrOfAGap(t *testing.T) {
	var s settlements
	since := func(term, after uint64) *pb.Settlements {
		return s.since(7, &pb.WatchSettlements{Term: term, After: after})
	}
	s.note([]subject.Hash{1, 2, 3})
	require.Equal(t, []uint64{2, 3}, since(7, 1).Hashes)
	require.False(t, since(7, 3).Gap)
	require.True(t, since(6, 1).Gap, "after another leader's")
	require.True(t, since(7, 4).Gap, "past the end")
	s.note(make([]subject.Hash, keptSettlements))
	require.Len(t, since(7, 3).Hashes, keptSettlements)
	require.True(t, since(7, 2).Gap, "too far behind")
}
