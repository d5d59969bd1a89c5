package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// aged returns a site on which history arrives only when a test says so.
func aged(t *testing.T, servers int) *site {
	s := found(servers, 13)
	s.survey.HistoryWait, s.lacking = HistoryWait, map[string]bool{}
	s.settle(t)
	return s
}

func (s *site) see(t *testing.T, name string, heard bool, since time.Duration) {
	s.survey.Servers[name] = Sighting{Heard: heard, For: since, Drained: true}
	// Only a server that the plan has just given a replica lacks its history.
	before := s.m
	for plans := 0; ; plans++ {
		require.Less(t, plans, 500)
		for i, group := range s.m.Groups {
			s.survey.Leaders[i].Reached = group.Since
		}
		s.reportHistory()
		for i, group := range s.m.Groups {
			for _, id := range group.Want {
				report := s.survey.Servers[s.m.Server(id).Name].History.GetShards()[uint32(i)]
				standsIn := slices.ContainsFunc(group.Formers, func(f *pb.Former) bool { return f.StandIn == id })
				if report != nil && (standsIn || !before.Groups[i].HoldsHistory(id)) {
					report.Missing = 1
				}
			}
		}
		next := Plan(s.m, s.survey)
		if next == nil {
			return
		}
		s.m = next
	}
}

func (s *site) shards() []*pb.Placement { return s.m.Groups[:len(s.m.Groups)-1] }

func (s *site) waiting() (count int) {
	for _, group := range s.shards() {
		if group.Waits != 0 {
			count++
		}
	}
	return count
}

func TestAServerThatReturnsGetsItsOwnShardsBack(t *testing.T) {
	for _, away := range []time.Duration{RepairAfter, HistoryWait} {
		s := aged(t, 6)
		before, id := s.m, s.m.ID("s2")
		s.see(t, "s2", false, away)
		had := 0
		for i, group := range s.shards() {
			require.NotContains(t, group.Want, id)
			if slices.Contains(before.Groups[i].Want, id) {
				had++
				require.True(t, group.HoldsHistory(id))
			}
		}
		if require.Positive(t, had); away < HistoryWait {
			require.Equal(t, had, s.waiting())
		} else {
			require.Zero(t, s.waiting())
		}

		s.see(t, "s2", true, steadyAfter)
		for i, group := range s.shards() {
			require.ElementsMatch(t, before.Groups[i].Want, group.Want)
			require.Empty(t, group.Formers)
		}
	}
}

func TestNoHistoryWaitsWithOneCopyLeft(t *testing.T) {
	s := aged(t, 6)
	s.see(t, "s2", false, RepairAfter)
	i := slices.IndexFunc(s.m.Groups, func(group *pb.Placement) bool { return group.Waits != 0 })
	holders := slices.DeleteFunc(slices.Clone(s.m.Groups[i].Want), func(id uint64) bool { return id == s.m.Groups[i].Waits })
	s.see(t, s.m.Server(holders[0]).Name, false, time.Second)
	require.Zero(t, s.m.Groups[i].Waits)
	s.see(t, s.m.Server(holders[0]).Name, false, RepairAfter)
	require.Zero(t, s.m.Groups[i].Waits)
}

func TestAServerLeavesOnlyOnceItsHistoryHasArrived(t *testing.T) {
	s := aged(t, 4)
	s.lacking["s0"] = true
	s.m.Server(s.m.ID("s2")).State = tesselv1.ServerState_LEAVING
	s.settle(t)
	require.Equal(t, tesselv1.ServerState_LEAVING, s.m.Server(s.m.ID("s2")).State)
	require.Zero(t, s.waiting())
	clear(s.lacking)
	s.settle(t)
	require.Equal(t, tesselv1.ServerState_REMOVED, s.m.Server(s.m.ID("s2")).State)
}

func TestNoHistoryWaitsWhileARemovalWaitsForIt(t *testing.T) {
	s := aged(t, 6)
	s.see(t, "s2", false, RepairAfter)
	i := slices.IndexFunc(s.m.Groups, func(group *pb.Placement) bool { return group.Waits != 0 })
	leaver := s.m.Server(slices.DeleteFunc(slices.Clone(s.m.Groups[i].Want), func(id uint64) bool { return id == s.m.Groups[i].Waits })[0])
	leaver.State = tesselv1.ServerState_LEAVING
	s.see(t, leaver.Name, true, time.Hour)
	s.see(t, leaver.Name, true, time.Hour) // Its successor has fetched the history.
	require.Zero(t, s.m.Groups[i].Waits)
}
