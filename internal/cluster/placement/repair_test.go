package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

func TestMovesToAServerThatDiesGoToAnother(t *testing.T) {
	s := found(3, 25)
	s.survey.Servers["s0"] = Sighting{For: RepairAfter}
	first := s.add()
	s.m = Plan(s.m, s.survey)
	require.Equal(t, planner{SiteMap: s.m}.maxMoving(), planner{SiteMap: s.m}.moving())

	s.survey.Servers[first] = Sighting{For: RepairAfter}
	s.add()
	s.m = Plan(s.m, s.survey)
	for _, group := range s.m.Groups {
		require.NotContains(t, group.Want, s.m.ID(first))
	}
	require.Equal(t, planner{SiteMap: s.m}.maxMoving(), planner{SiteMap: s.m}.moving())
}

func TestABriefSilenceEndsNoRemoval(t *testing.T) {
	s := found(4, 7)
	s.survey.Servers["s1"] = Sighting{Heard: true, For: time.Hour}
	s.m.Server(s.m.ID("s1")).State = tesselv1.ServerState_LEAVING
	s.settle(t)
	after := func(silence time.Duration) tesselv1.ServerState {
		s.survey.Servers["s1"] = Sighting{For: silence}
		s.settle(t)
		return s.m.Server(s.m.ID("s1")).State
	}
	require.Equal(t, tesselv1.ServerState_LEAVING, after(2*time.Second))
	require.Equal(t, tesselv1.ServerState_REMOVED, after(RepairAfter))
}
