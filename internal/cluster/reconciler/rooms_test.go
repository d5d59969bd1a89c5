package reconciler

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/raft/multiraft"
)

// inRooms has well servers, each in the room of one letter. The room z is far.
func inRooms(layout string, want ...uint64) steering {
	s := steering{m: new(pb.SiteMap), place: &pb.Placement{Want: want, Leader: want[0]}, view: &membership.View{Heard: map[string]membership.Member{}}}
	for i, room := range layout {
		s.m.Servers = append(s.m.Servers, &pb.Server{Name: fmt.Sprint(i), Room: string(room), Far: room == 'z'})
		s.view.Heard[fmt.Sprint(i)] = membership.Member{Presence: &pb.Presence{Recovered: true}}
		s.status.Followers = append(s.status.Followers, multiraft.Follower{ID: multiraft.NodeID(i + 1), CaughtUp: true})
	}
	return s
}

func TestOfTwoUnwantedVotersTheOneBesideTheNewcomerGoesFirst(t *testing.T) {
	s := inRooms("bacad", 3, 4, 5)
	s.status.Leader, s.status.Voters = 3, []multiraft.NodeID{1, 2, 3, 4}
	require.EqualValues(t, 2, s.spareVoter())
	s.status.Leader = 2
	require.Zero(t, s.spareVoter(), "the leader hands over, and is removed")
	require.EqualValues(t, 3, s.urgentHeir(nil, false))
}

func TestALeaderThatIsBeingReplacedGoesBeforeThePromotion(t *testing.T) {
	s := inRooms("azba", 4, 2, 3)
	s.status.Leader, s.status.Voters, s.status.Learners = 1, []multiraft.NodeID{1, 2, 3}, []multiraft.NodeID{4}
	require.EqualValues(t, 3, s.urgentHeir(nil, false))
	s.status.Followers[2].CaughtUp = false
	require.Zero(t, s.urgentHeir(nil, false), "that is not worth a far leader")
}
