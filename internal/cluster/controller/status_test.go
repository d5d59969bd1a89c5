package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

func TestARemovalThatWaitsForAnUndrainSaysSo(t *testing.T) {
	const stalled = "s4 cannot leave until 3 servers are active"
	m := &pb.SiteMap{Groups: []*pb.Placement{{Want: []uint64{1, 2, 4}}}, Servers: []*pb.Server{
		{Name: "s1", State: tesselv1.ServerState_ACTIVE}, {Name: "s2", State: tesselv1.ServerState_ACTIVE},
		{Name: "s3", State: tesselv1.ServerState_DRAINING}, {Name: "s4", State: tesselv1.ServerState_LEAVING},
	}}
	view := &membership.View{Leaders: make([]membership.Leader, 1), Routes: new(tesselv1.Routes)}
	require.Contains(t, Status(m, view, nil, nil).Problems, stalled)
	m.Servers[2].State = tesselv1.ServerState_ACTIVE
	require.NotContains(t, Status(m, view, nil, nil).Problems, stalled)
}
