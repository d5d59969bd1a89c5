package upkeep

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/consensus"
	"github.com/tessel-freight/tessel/internal/pb"
	"github.com/tessel-freight/tessel/internal/roster"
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

func TestBusyShardsGoBackToTheirLeaderInTurn(t *testing.T) {
	turns := func(load uint32) (turns []time.Duration) {
		m, leader := new(pb.SiteMap), roster.Member{Presence: &pb.Presence{Groups: map[uint32]*pb.GroupReport{}}}
		view := &roster.View{Heard: map[string]roster.Member{"a": leader}}
		for group := range uint32(7) {
			m.Groups = append(m.Groups, &pb.Placement{Leader: uint64(1 + group%2)})
			view.Leaders = append(view.Leaders, roster.Leader{Link: roster.Link{Name: "a"}})
			leader.Groups[group] = &pb.GroupReport{Load: load}
		}
		for _, shard := range []uint32{0, 2, 4} {
			turns = append(turns, turnOf(shard, m, view))
		}
		return turns
	}
	require.Equal(t, []time.Duration{0, 0, 0}, turns(0))
	require.Equal(t, []time.Duration{0, 4 * time.Second, 8 * time.Second}, turns(4000))
	require.Equal(t, []time.Duration{0, 10 * time.Second, 20 * time.Second}, turns(40_000))
}
