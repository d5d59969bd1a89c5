package placement

import (
	"slices"
	"testing"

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
