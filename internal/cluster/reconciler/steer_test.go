package reconciler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/raft/multiraft"
)

func TestAMoveIsNotOverWhileOnlyTheLeaderKnowsOfIt(t *testing.T) {
	s := steering{
		status: multiraft.Status{Leader: 4, Voters: []multiraft.NodeID{2, 3, 4}},
		place:  &pb.Placement{Want: []uint64{2, 3, 4}, Leaving: []uint64{1}, Since: 7},
	}
	require.Zero(t, s.report(4, 0).Reached)
	s.status.MembersSaved = true
	require.EqualValues(t, 7, s.report(4, 0).Reached)
}

func TestBusyShardsGoBackToTheirLeaderInTurn(t *testing.T) {
	turns := func(load uint32) (turns []time.Duration) {
		m, leader := new(pb.SiteMap), membership.Member{Presence: &pb.Presence{Groups: map[uint32]*pb.GroupReport{}}}
		view := &membership.View{Heard: map[string]membership.Member{"a": leader}}
		for group := range uint32(7) {
			m.Groups = append(m.Groups, &pb.Placement{Leader: uint64(1 + group%2)})
			view.Leaders = append(view.Leaders, membership.Leader{Link: membership.Link{Name: "a"}})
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

func TestASlowLeaderThatIsNotSparedLeavesOnceItCannotApply(t *testing.T) {
	s := steering{
		status: multiraft.Status{Leader: 1, Voters: []multiraft.NodeID{1, 2, 3}, Followers: []multiraft.Follower{{ID: 2, CaughtUp: true}, {ID: 3, CaughtUp: true}}},
		place:  &pb.Placement{Want: []uint64{1, 2, 3}, Leader: 1},
		m:      &pb.SiteMap{Servers: []*pb.Server{{Name: "slow"}, {Name: "shed"}, {Name: "well"}}},
		view: &membership.View{Heard: map[string]membership.Member{
			"slow": {Presence: &pb.Presence{Recovered: true, Limping: true, OnProbation: true}},
			"shed": {Presence: &pb.Presence{Recovered: true, Draining: true}},
			"well": {Presence: &pb.Presence{Recovered: true}},
		}},
	}
	var a applier
	heirAt := func(now time.Duration, applied, commit uint64) multiraft.NodeID {
		s.status.Applied, s.status.Commit = applied, commit
		return s.urgentHeir(nil, a.stuck(s.status, now))
	}
	require.Zero(t, heirAt(time.Second, 10, 20))
	require.Zero(t, heirAt(2*time.Second, 20, 30), "it is always a little behind")
	require.EqualValues(t, 3, heirAt(2*time.Second+stuckAfter, 25, 40))
	s.view.Heard["slow"].Limping = false
	require.Zero(t, heirAt(3*time.Second, 25, 50), "in a site that is overloaded, all are stuck now and then")
}
