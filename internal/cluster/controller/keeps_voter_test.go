package controller

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/version"
)

// Half of six servers are on their way out, and a group has all six as its voters and witnesses.
func TestAVoterThatIsLeavingIsNeverKept(t *testing.T) {
	m, view := new(pb.SiteMap), &membership.View{Heard: map[string]membership.Member{}}
	m.StartAt(version.Current)
	for i := range 6 {
		server := &pb.Server{Name: fmt.Sprint("s", i+1), State: tesselv1.ServerState_ACTIVE}
		if i >= 3 {
			server.State = tesselv1.ServerState_LEAVING
		}
		m.Servers, view.Heard[server.Name] = append(m.Servers, server), membership.Member{Presence: new(pb.Presence)}
	}
	require.False(t, KeepsVoter(m, view, []uint64{1, 2, 3, 4}, []uint64{5, 6}, 4))
}
