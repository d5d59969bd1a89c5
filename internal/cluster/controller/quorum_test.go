package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

func TestAShardLacksRoomUntilEnoughOfItsVotersHaveIt(t *testing.T) {
	type ids = []uint64
	// The map has given the replica of a to d.
	m := &pb.SiteMap{Groups: []*pb.Placement{{Want: ids{4, 2, 3}, Leaving: ids{1}}, {}}}
	view := &membership.View{Heard: map[string]membership.Member{}, Leaders: []membership.Leader{{Link: membership.Link{Name: "c"}}, {}}}
	for _, name := range []string{"a", "b", "c", "d"} {
		m.Servers = append(m.Servers, &pb.Server{Name: name})
		view.Heard[name] = membership.Member{Presence: &pb.Presence{DiskFull: name < "c"}}
	}
	with := func(voters, witnesses ids) string {
		view.Heard["c"].Groups = map[uint32]*pb.GroupReport{0: {Voters: voters, Witnesses: witnesses}}
		return LacksRoom(m, view, 0)
	}
	require.Equal(t, "the disk is full on a, b", with(ids{1, 2, 3}, nil))
	require.Equal(t, "the disk is full on a, b", with(ids{1, 2, 3, 4}, nil))
	require.Empty(t, with(ids{2, 3, 4}, nil))
	require.Equal(t, "the disk is full on a, b", with(ids{2, 3, 4}, ids{1}))
}
