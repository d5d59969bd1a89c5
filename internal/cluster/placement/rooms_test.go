package placement

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/proptest"
)

// label gives a server its room, which is one letter. The rooms y and z are far.
func (s *site) label(name string, room rune) {
	seen := s.survey.Servers[name]
	seen.Room, seen.Far = strings.Trim(string(room), "-"), room >= 'y'
	s.survey.Servers[name] = seen
}

func labelled(t require.TestingT, layout string, groups int) *site {
	s := found(len(layout), groups)
	for i, room := range layout {
		s.label(s.m.Servers[i].Name, room)
	}
	s.settle(t)
	return s
}

func TestNoPlanPutsTwoReplicasInOneRoom(t *testing.T) {
	proptest.Check(t, func(t *rapid.T) {
		rooms := rapid.SampledFrom([]rune("aaabcz"))
		s := labelled(t, "abz"+string(rapid.SliceOfN(rooms, 0, 8).Draw(t, "more")), rapid.IntRange(2, 13).Draw(t, "groups"))
		s.survey.HistoryWait = HistoryWait
		for range rapid.IntRange(1, 12).Draw(t, "changes") {
			server := rapid.SampledFrom(s.m.Servers).Draw(t, "server")
			switch rapid.IntRange(0, 4).Draw(t, "change") {
			case 0:
				s.label(s.add(), rooms.Draw(t, "room"))
			case 1, 2:
				s.survey.Servers[server.Name] = Sighting{For: RepairAfter}
			case 3:
				s.survey.Servers[server.Name] = Sighting{Heard: true, For: time.Minute, Room: server.Room, Far: server.Far}
			default:
				if next, _ := SetState(s.m, s.survey, &pb.SetServerState{Server: server.Name, State: tesselv1.ServerState_LEAVING}); next != nil {
					s.m = next
				}
			}
			s.settle(t)
			for _, group := range s.m.Groups {
				require.Zero(t, RoomClashes(s.m, group.Want), "%v", s.m)
			}
		}
	})
}

func TestTheServerThatALeavingOneCountsOnCannotLeaveToo(t *testing.T) {
	s := labelled(t, "abbza", 4)
	for _, group := range s.m.Groups {
		group.Want = []uint64{1, 2, 4}
	}
	heir := s.m.Servers[4].Name
	next, refused := SetState(s.m, s.survey, &pb.SetServerState{Server: s.m.Servers[0].Name, State: tesselv1.ServerState_LEAVING})
	require.Nil(t, refused)
	_, refused = SetState(next, s.survey, &pb.SetServerState{Server: heir, State: tesselv1.ServerState_LEAVING})
	require.NotNil(t, refused)
	require.Contains(t, refused.Error(), "the replicas of "+s.m.Servers[0].Name+" would have to share a room")
}

func TestAServerThatReturnsGetsNoReplicaBackBesideAnother(t *testing.T) {
	s := labelled(t, "abcd", 2)
	s.label(s.add(), 'a')
	s.settle(t)
	s.survey.HistoryWait = 2 * time.Hour
	s.m.Groups[0] = &pb.Placement{Want: []uint64{4, 5, 3}, Leader: 3, Since: s.m.Version, Formers: []*pb.Former{{Server: 1, StandIn: 4}}}
	if next := Plan(s.m, s.survey); next != nil {
		require.Zero(t, RoomClashes(next, next.Groups[0].Want))
	}
}

func TestRoomsLastUntilNoServerNamesOne(t *testing.T) {
	s := labelled(t, "abz", 4)
	for _, server := range s.m.Servers {
		require.Equal(t, "a", s.m.Servers[0].Room)
		s.label(server.Name, '-')
		s.settle(t)
	}
	require.False(t, s.m.HasRooms())
	require.False(t, s.m.Servers[2].Far)
}

func TestOnlyOneReplicaIsFarAndItDoesNotLead(t *testing.T) {
	s := labelled(t, "yyzzab", 13)
	for _, group := range s.m.Groups {
		require.Subset(t, group.Want, []uint64{5, 6})
		require.False(t, s.m.Server(group.Leader).Far)
	}
}

func TestNearRoomsOfOneSizeShareTheWorkEvenly(t *testing.T) {
	for _, rooms := range []string{"ab", "abc"} {
		for size := 1; size*len(rooms) <= 24; size++ {
			layout := strings.Repeat(rooms, size) + strings.Repeat("zz", 3-len(rooms))
			s := labelled(t, layout, 25)
			for i := size * len(rooms); i < len(layout); i++ {
				delete(s.survey.Servers, fmt.Sprint("s", i))
			}
			t.Logf("%d near rooms of %d: %.2f", len(rooms), size, s.evenness())
			assert.Greater(t, s.evenness(), 0.749, layout) // Of 22 servers two must lead two shards, so 0.75 is the best there is.
		}
	}
}

func TestWitnessesInRooms(t *testing.T) {
	type ids = []uint64
	for name, c := range map[string]struct {
		layout                       string
		current, drained, dead, want ids
	}{
		"one in each near room":               {layout: "abzzaab", want: ids{5, 7}},
		"a far one is replaced":               {layout: "abzzab", current: ids{4, 5}, want: ids{5, 6}},
		"none rather than three in one room":  {layout: "abcaa", current: ids{4, 5}},
		"none rather than a far one":          {layout: "abzaz"},
		"a drained one serves on":             {layout: "abzabb", current: ids{4, 5}, drained: ids{4}, want: ids{4, 5}},
		"a drained one joins a lone one":      {layout: "abcba", drained: ids{4}, want: ids{4, 5}},
		"unless its room has another":         {layout: "abzaba", current: ids{4, 5}, drained: ids{4}, want: ids{5, 6}},
		"a dead one is replaced anywhere":     {layout: "abzabb", current: ids{4, 5}, dead: ids{1, 4}, want: ids{5, 6}},
		"but never far":                       {layout: "abzabz", current: ids{4, 5}, dead: ids{1, 4}, want: ids{4, 5}},
		"a crowded room is left when it can":  {layout: "abzabb", current: ids{5, 6}, want: ids{4, 5}},
		"a site of two rooms still has them ": {layout: "abaabb", current: ids{4, 5}, want: ids{4, 5}},
	} {
		t.Run(name, func(t *testing.T) {
			m, voters := found(len(c.layout), 1).m, ids{1, 2, 3}
			for i, room := range c.layout {
				m.Servers[i].Room, m.Servers[i].Far = string(room), room == 'z'
			}
			well := func(id uint64) bool { return !slices.Contains(slices.Concat(c.drained, c.dead), id) }
			met := func(witness, _ uint64) bool { return !slices.Contains(c.dead, witness) }
			require.Equal(t, c.want, Witnesses(m, voters, voters, c.current, well, met))
			require.Equal(t, c.want, Witnesses(m, voters, voters, c.want, well, met), "the choice must come to rest")
		})
	}
}

func TestARoomStaysOneWhileItIsRenamedOrSpeltOtherwise(t *testing.T) {
	s := labelled(t, "aAbbc", 12)
	for _, server := range s.m.Servers[:2] {
		require.Equal(t, []string{"a", "a"}, []string{s.m.Servers[0].Room, s.m.Servers[1].Room})
		s.label(server.Name, 'd')
		s.settle(t)
	}
	require.Equal(t, []string{"d", "d"}, []string{s.m.Servers[0].Room, s.m.Servers[1].Room})
}
