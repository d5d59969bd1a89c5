package upkeep

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/consensus"
	"github.com/tessel-freight/tessel/internal/pb"
)

func TestAMoveIsNotOverWhileOnlyTheLeaderKnowsOfIt(t *testing.T) {
	s := steering{
		status: consensus.Status{Leader: 4, Voters: []consensus.NodeID{2, 3, 4}},
		place:  &pb.Placement{Want: []uint64{2, 3, 4}, Leaving: []uint64{1}, Since: 7},
	}
	require.Zero(t, s.report(4, 0).Reached)
	s.status.MembersSaved = true
	require.EqualValues(t, 7, s.report(4, 0).Reached)
}
