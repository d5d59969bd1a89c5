package placement

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/proptest"
)

// site follows each plan at once, as if every move took no time.
type site struct {
	m      *pb.SiteMap
	survey Survey
	// lacking names the servers whose history has not arrived.
	lacking map[string]bool
	// place, if set, gives each new server its rack and room.
	place func(number int) (rack, room string)
}

func found(servers, groups int) *site { return foundIn(nil, servers, groups) }

func foundIn(place func(int) (rack, room string), servers, groups int) *site {
	s := &site{survey: Survey{Servers: map[string]Sighting{}}, place: place}
	var founders []*pb.Server
	for range servers {
		name := s.add()
		seen := s.survey.Servers[name]
		founders = append(founders, &pb.Server{Name: name, Rack: seen.Rack, Room: seen.Room, State: tesselv1.ServerState_ACTIVE})
	}
	s.m = Found(1, founders, groups)
	for range groups {
		s.survey.Leaders = append(s.survey.Leaders, new(pb.GroupReport))
	}
	return s
}

func (s *site) add() string {
	name := fmt.Sprint("s", len(s.survey.Servers))
	seen := Sighting{Heard: true, For: time.Hour, Drained: true}
	if s.place != nil {
		seen.Rack, seen.Room = s.place(len(s.survey.Servers))
	}
	s.survey.Servers[name] = seen
	return name
}

func (s *site) reportHistory() {
	for name, seen := range s.survey.Servers {
		if seen.History = nil; seen.Heard {
			seen.History = &pb.HistoryReport{Shards: map[uint32]*pb.ShardHistory{}}
			for i, group := range s.m.Groups {
				seen.History.Shards[uint32(i)] = &pb.ShardHistory{Since: group.Since}
				if s.lacking[name] && len(group.Formers) > 0 {
					seen.History.Shards[uint32(i)].Missing = 1
				}
			}
		}
		s.survey.Servers[name] = seen
	}
}

// settle returns how many maps it took.
func (s *site) settle(t require.TestingT) (plans int) {
	for ; ; plans++ {
		require.Less(t, plans, 500, "the plans never come to rest")
		for i, group := range s.m.Groups {
			s.survey.Leaders[i].Reached, s.survey.Leaders[i].Copies = group.Since, Copies
		}
		s.reportHistory()
		next := Plan(s.m, s.survey)
		if next == nil {
			return plans
		}
		require.LessOrEqual(t, planner{SiteMap: next}.moving(), planner{SiteMap: next}.maxMoving())
		for i, group := range next.Groups {
			set := setOf(group.Want, 0, 0)
			require.Len(t, slices.Compact(set[:]), Copies)
			require.Contains(t, group.Want, group.Leader)
			for _, id := range s.m.Groups[i].Want {
				require.True(t, group.Keeps(id), "a replica must be kept until its successor has caught up")
			}
		}
		s.m = next
	}
}

func TestPlansComeToRestEvenlyOnTheServersThatAreLeft(t *testing.T) {
	proptest.Check(t, func(t *rapid.T) {
		s := found(rapid.IntRange(3, 9).Draw(t, "founders"), rapid.IntRange(2, 25).Draw(t, "groups"))
		require.Zero(t, s.settle(t), "a new site has nothing to move")
		var live []string
		for _, server := range s.m.Servers {
			live = append(live, server.Name)
		}
		for range rapid.IntRange(1, 8).Draw(t, "changes") {
			switch i := rapid.IntRange(0, len(live)-1).Draw(t, "server"); {
			case len(live) == Copies || rapid.Bool().Draw(t, "join"):
				live = append(live, s.add())
			case rapid.Bool().Draw(t, "dies"):
				s.survey.Servers[live[i]] = Sighting{For: RepairAfter}
				live = slices.Delete(live, i, i+1)
			default:
				next, refused := SetState(s.m, s.survey, &pb.SetServerState{Server: live[i], State: tesselv1.ServerState_LEAVING})
				require.Nil(t, refused)
				s.m, live = next, slices.Delete(live, i, i+1)
			}
			s.survey.Leaders[rapid.IntRange(0, len(s.m.Groups)-1).Draw(t, "hot")].Load = rapid.Uint32Range(0, 50_000).Draw(t, "load")
			s.settle(t)

			counts, total := make([]int, len(live)), 0
			for i, name := range live {
				for _, group := range s.m.Groups {
					if group.Keeps(s.m.ID(name)) {
						counts[i]++
						total++
					}
				}
			}
			require.Equal(t, Copies*len(s.m.Groups), total)
			if len(live) <= smallSite {
				require.LessOrEqual(t, slices.Max(counts)-slices.Min(counts), 1)
				continue
			}
			shards := s.m.Groups[:len(s.m.Groups)-1]
			fullest := slices.Max(planner{SiteMap: s.m}.countReplicas(shards))
			require.LessOrEqual(t, fullest, (Copies*len(shards)+len(live)-1)/len(live))
		}
	})
}

func TestMoreServersThanGroupsStillShareTheReplicas(t *testing.T) {
	s := found(3, 13)
	for range 17 {
		s.add()
	}
	s.settle(t)
	counts := map[uint64]int{}
	for _, group := range s.m.Groups {
		for _, id := range group.Want {
			counts[id]++
		}
	}
	require.Len(t, counts, 20)
	require.Equal(t, 2, slices.Max(slices.Collect(maps.Values(counts))))
}

func TestAShortSilenceMovesNothing(t *testing.T) {
	s := found(5, 25)
	s.survey.Servers["s1"] = Sighting{For: RepairAfter - time.Second}
	require.Zero(t, s.settle(t))
}

func TestFoundersFormFewSets(t *testing.T) {
	sets := map[[Copies]uint64]bool{}
	for _, group := range found(12, 25).m.Groups {
		sets[setOf(group.Want, 0, 0)] = true
	}
	require.Len(t, sets, 4)
}

func TestAHotShardsLeaderIsRelievedOfOthers(t *testing.T) {
	s := found(3, 25)
	for _, report := range s.survey.Leaders {
		report.Load = 1000
	}
	s.survey.Leaders[0].Load = 20_000
	s.settle(t)
	others := slices.DeleteFunc(slices.Clone(s.m.Groups[1:24]), func(g *pb.Placement) bool { return g.Leader != s.m.Groups[0].Leader })
	require.LessOrEqual(t, len(others), 1)

	for i, report := range s.survey.Leaders[1:] {
		report.Load += uint32(i%3) * 50
	}
	require.Zero(t, s.settle(t), "noise must not move a leader")
}
