package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// A performer that rests is counted with those that are missing.
func TestTheWarningForAnUnperformedActionAlsoSuitsAPerformerThatRests(t *testing.T) {
	const example = `s/k/a, "lift": its process died 4 times in a row`
	for _, count := range []uint64{1, 2} {
		warnings := stalledWarnings(&tesselv1.Stalled{NoPerformer: count, NoPerformerExample: example})
		require.Len(t, warnings, 1)
		for _, part := range []string{example, "a target or performer that can", "cancel the commitment", "rule on it if it is in doubt"} {
			require.Contains(t, warnings[0], part)
		}
	}
}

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

func TestTheStatusSaysWhenASiteHasTooFewShards(t *testing.T) {
	status := &tesselv1.SiteStatus{Shards: make([]*tesselv1.ShardStatus, 24), Hosts: []*tesselv1.HostStatus{{State: tesselv1.ServerState_REMOVED}, {Class: tesselv1.HostClass_WORKER}}}
	for range 41 {
		require.Empty(t, tooFewShards(status))
		status.Hosts = append(status.Hosts, &tesselv1.HostStatus{State: tesselv1.ServerState_ACTIVE})
	}
	require.Equal(t, []string{"the site has too few shards (24) for its 41 servers, since they spread evenly over 40 at most"}, tooFewShards(status))
}
