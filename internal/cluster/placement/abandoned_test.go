package placement_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/placement"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

func TestOnlyAnAbandonedServerIsRemovedBeforeItsHistoryHasArrived(t *testing.T) {
	for forcings, want := range []tesselv1.ServerState{tesselv1.ServerState_LEAVING, tesselv1.ServerState_REMOVED} {
		survey := placement.Survey{Servers: map[string]placement.Sighting{}}
		var servers []*pb.Server
		for _, name := range []string{"dead", "b", "c", "d"} {
			servers = append(servers, &pb.Server{Name: name, State: tesselv1.ServerState_ACTIVE})
			survey.Servers[name] = placement.Sighting{Heard: name != "dead", For: placement.RepairAfter}
		}
		m := &pb.SiteMap{Version: 9, Servers: servers, Groups: []*pb.Placement{
			{Want: []uint64{2, 3, 4}, Leader: 2, Since: 9, Leaving: []uint64{1}, Formers: []*pb.Former{{Server: 1}}},
			{Want: []uint64{2, 3, 4}, Leader: 2},
		}}
		m.StartAt(6)
		servers[0].State = tesselv1.ServerState_LEAVING
		survey.Leaders = []*pb.GroupReport{{Reached: 9, Copies: 3, Forcings: uint64(forcings)}, {Reached: 9, Copies: 3}}
		require.Equal(t, want, placement.Plan(m, survey).Server(1).State)
	}
}
