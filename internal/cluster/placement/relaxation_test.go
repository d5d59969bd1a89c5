package placement_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/placement"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

func TestARelaxedRuleEndsWhenTheRoomsAreBackOrWereNeverMissing(t *testing.T) {
	m, survey := &pb.SiteMap{RoomsRelaxed: true, RoomsDecided: 5}, placement.Survey{Servers: map[string]placement.Sighting{}}
	for _, name := range []string{"a", "b", "c"} {
		m.Servers = append(m.Servers, &pb.Server{Name: name, Room: name, State: tesselv1.ServerState_ACTIVE})
		survey.Servers[name] = placement.Sighting{Heard: true}
	}
	var r placement.Relaxation
	require.False(t, r.IsOver(m, survey, time.Hour), "the operator may be about to remove a room")
	require.True(t, r.IsOver(m, survey, time.Hour+placement.UnusedRelaxation))

	m.RoomsDecided++
	require.False(t, r.IsOver(m, survey, 2*time.Hour))
	m.Servers[2].State = tesselv1.ServerState_LEAVING
	require.False(t, r.IsOver(m, survey, 3*time.Hour))

	m.RoomsDecided++
	m.Servers[2].State, survey.Servers["c"] = tesselv1.ServerState_ACTIVE, placement.Sighting{}
	require.False(t, r.IsOver(m, survey, 4*time.Hour))
	survey.Servers["c"] = placement.Sighting{Heard: true}
	require.True(t, r.IsOver(m, survey, 4*time.Hour+time.Second))
}
