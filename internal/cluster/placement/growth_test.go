package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestASiteThatGrewFromThreeServersSpreadsEveryDuty(t *testing.T) {
	for _, c := range []struct{ shards, servers, mostLed, mostWitnessed int }{{24, 6, 5, 12}, {24, 24, 1, 4}, {24, 75, 1, 2}, {48, 100, 1, 2}} {
		shards := c.shards
		s := found(Copies, shards+1)
		witnesses := make([][]uint64, shards)
		for _, servers := range []int{5, c.servers} {
			for len(s.survey.Servers) < servers {
				s.add()
			}
			s.settle(t)
			for i := range witnesses {
				witnesses[i] = Witnesses(s.m, s.m.Groups[i].Want, s.m.Groups[i].Want, witnesses[i], func(uint64) bool { return true }, func(_, _ uint64) bool { return true })
			}
		}
		led, kept, witnessed := make([]int, c.servers), make([]int, c.servers), make([]int, c.servers)
		for i, group := range s.m.Groups {
			for _, id := range group.Want {
				kept[id-1]++
			}
			if i < shards {
				led[group.Leader-1]++
				witnessed[witnesses[i][0]-1]++
				witnessed[witnesses[i][1]-1]++
			}
		}
		require.Positive(t, slices.Min(kept), "%d servers", c.servers)
		require.LessOrEqual(t, slices.Max(led), c.mostLed, "%d servers", c.servers)
		require.LessOrEqual(t, slices.Max(witnessed), c.mostWitnessed, "%d servers", c.servers)
	}
}

// evenness is the mean work of the servers that are heard, over the most.
func (s *site) evenness() float64 {
	p := planner{s.m, s.survey}
	var total, most, heard float64
	for i, burden := range p.burdens(p.weights())[1:] {
		if p.sighting(uint64(i + 1)).Heard {
			total, most, heard = total+burden, max(most, burden), heard+1
		}
	}
	return total / heard / most
}

func TestTheDefaultShardsSpreadEvenlyOverASiteOfAnySize(t *testing.T) {
	// On 40 servers some leader must also follow a shard, so 0.76 is the best there is.
	const shards, least = 24, 0.76
	grown := found(Copies, shards+1)
	require.Equal(t, 40, MostServers(shards))
	for servers := Copies; servers <= MostServers(shards); servers++ {
		founded, leapt := found(servers, shards+1), found(Copies, shards+1)
		require.Zero(t, founded.settle(t), "a new site has nothing to move")
		for _, s := range []*site{grown, leapt} {
			for len(s.survey.Servers) < servers {
				s.add()
			}
			s.settle(t)
		}
		t.Logf("%d servers: %.2f founded, %.2f grown one by one, %.2f grown at once", servers, founded.evenness(), grown.evenness(), leapt.evenness())
		assert.Greater(t, min(founded.evenness(), grown.evenness(), leapt.evenness()), least, "%d servers", servers)
		if servers <= shards {
			assert.Greater(t, min(founded.evenness(), grown.evenness(), leapt.evenness()), 0.8, "%d servers", servers)
		}
	}
}

func TestSurvivorsShareWhatOneOfThemWon(t *testing.T) {
	s := found(Copies, 25)
	s.survey.LedBy = map[int]string{}
	for i, group := range s.m.Groups {
		s.survey.LedBy[i] = s.m.Server(max(group.Leader, 2)).Name
	}
	s.survey.Servers["s0"] = Sighting{For: succeedAfter - 1}
	require.Zero(t, s.settle(t), "a quick restart moves nothing")
	s.survey.Servers["s0"] = Sighting{For: succeedAfter}
	require.Equal(t, 4, s.settle(t), "one has 16 and the other 8")
	require.InDelta(t, 1, s.evenness(), 0.001)
	s.survey.Servers["s0"] = Sighting{Heard: true, For: steadyAfter}
	require.Equal(t, 8, s.settle(t))
	require.InDelta(t, 1, s.evenness(), 0.001)
}

func TestEachFounderOfALargeSiteHasTheSameWork(t *testing.T) {
	require.Equal(t, 24, DefaultShards(Copies))
	for _, servers := range []int{8, 9, 10, 13, 20, 21, 40} {
		s := found(servers, DefaultShards(servers)+1)
		require.Zero(t, s.settle(t), "a new site has nothing to move")
		assert.Greater(t, s.evenness(), 0.99, "%d servers", servers)
	}
}
