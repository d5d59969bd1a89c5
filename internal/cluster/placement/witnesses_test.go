package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

func TestWitnesses(t *testing.T) {
	type ids = []uint64
	for name, c := range map[string]struct {
		servers                      int
		voters, current, sick, going ids
		removed, wanted, unmet       ids
		racks                        string
		want                         ids
	}{
		"none among four":                 {servers: 4, voters: ids{1, 2, 3}, current: ids{4}},
		"one while the fifth is going":    {servers: 5, voters: ids{1, 2, 3}, current: ids{4, 5}, going: ids{5}, want: ids{4}},
		"none once the fifth is removed":  {servers: 5, voters: ids{1, 2, 3}, current: ids{4, 5}, removed: ids{5}},
		"they outlast a voter that goes":  {servers: 5, voters: ids{1, 2, 3}, current: ids{4, 5}, going: ids{1}, want: ids{4, 5}},
		"one outlasts its successor":      {servers: 5, voters: ids{1, 2, 3, 4}, current: ids{4, 5}, going: ids{1}, want: ids{5}},
		"one until that voter is removed": {servers: 5, voters: ids{2, 3, 4}, current: ids{5}, going: ids{1}, want: ids{5}},
		"none once that voter is removed": {servers: 5, voters: ids{2, 3, 4}, current: ids{5}, removed: ids{1}},
		"two that are going stay":         {servers: 5, voters: ids{1, 2, 3}, current: ids{4, 5}, going: ids{4, 5}, want: ids{4, 5}},
		"none for two voters":             {servers: 5, voters: ids{1, 2}},
		"the next two after the voters":   {servers: 7, voters: ids{6, 4, 5}, want: ids{1, 7}},
		"other racks come first":          {servers: 7, voters: ids{1, 2, 3}, racks: "abcadde", want: ids{5, 7}},
		"three racks hold two at most":    {servers: 6, voters: ids{1, 2, 3}, racks: "abcaab", want: ids{4, 6}},
		"they leave a crowded rack":       {servers: 6, voters: ids{1, 2, 3}, current: ids{4, 5}, racks: "abcaab", want: ids{4, 6}},
		"they go where the map has room":  {servers: 7, voters: ids{1, 2, 3}, current: ids{6, 7}, want: ids{4, 5}},
		"they stay while voters change":   {servers: 7, voters: ids{1, 2, 4}, current: ids{6, 7}, want: ids{6, 7}},
		"a sick one is replaced":          {servers: 7, voters: ids{1, 2, 3}, current: ids{6, 7}, sick: ids{4, 6}, want: ids{5, 7}},
		"sick ones stay if no other can":  {servers: 5, voters: ids{1, 2, 3}, current: ids{4, 5}, sick: ids{4, 5}, want: ids{4, 5}},
		"a sick one is never taken on":    {servers: 5, voters: ids{1, 2, 4}, current: ids{5}, sick: ids{3}, want: ids{5}},
		"one that is going is replaced":   {servers: 6, voters: ids{1, 2, 3}, current: ids{4, 5}, going: ids{4}, want: ids{5, 6}},
		"the dead succeed the last":       {servers: 5, voters: ids{1, 2, 4}, wanted: ids{1, 4, 5}, current: ids{5}, sick: ids{2, 3}, want: ids{3, 5}},
		"also one that is going":          {servers: 5, voters: ids{1, 2, 4}, wanted: ids{1, 4, 5}, current: ids{5}, sick: ids{3}, going: ids{2, 3}, want: ids{3, 5}},
		"and one that was removed":        {servers: 6, voters: ids{1, 2, 3}, current: ids{4}, sick: ids{4, 5, 6}, removed: ids{4}, want: ids{5}},
		"but not a second that is unmet":  {servers: 5, voters: ids{1, 2, 4}, wanted: ids{1, 4, 5}, current: ids{5}, sick: ids{2, 3}, unmet: ids{2, 3}, want: ids{5}},
		"though the only one that is":     {servers: 5, voters: ids{1, 2, 4}, wanted: ids{1, 4, 5}, current: ids{5}, sick: ids{2, 3}, unmet: ids{3}, want: ids{3, 5}},
		"or one beside an unmet voter":    {servers: 5, voters: ids{1, 2, 4}, wanted: ids{1, 4, 5}, current: ids{5}, sick: ids{2, 3}, unmet: ids{2}, want: ids{3, 5}},
		"a live one will soon be met":     {servers: 6, voters: ids{1, 2, 3}, wanted: ids{1, 2, 5}, current: ids{4, 5}, sick: ids{4}, going: ids{3, 4, 6}, want: ids{5, 6}},
		"a stranger is replaced first":    {servers: 6, voters: ids{1, 2, 3}, current: ids{4, 5}, sick: ids{2, 4, 5}, unmet: ids{2, 4}, want: ids{5, 6}},
		"two strangers stay":              {servers: 6, voters: ids{1, 2, 3}, current: ids{4, 5}, sick: ids{2, 4, 5}, unmet: ids{2, 4, 5}, want: ids{4, 5}},
		"unless a successor would note":   {servers: 6, voters: ids{1, 2, 3}, current: ids{4, 5}, sick: ids{4, 5}, unmet: ids{4, 5}, want: ids{4, 6}},
		"the dead are not the first":      {servers: 5, voters: ids{1, 2, 3}, sick: ids{4, 5}},
		"a fourth voter leaves just one":  {servers: 5, voters: ids{1, 2, 3, 4}, current: ids{5}, want: ids{5}},
	} {
		t.Run(name, func(t *testing.T) {
			m := found(c.servers, 1).m
			for i, rack := range c.racks {
				m.Servers[i].Rack = string(rack)
			}
			for _, id := range c.going {
				m.Server(id).State = tesselv1.ServerState_LEAVING
			}
			for _, id := range c.removed {
				m.Server(id).State = tesselv1.ServerState_REMOVED
			}
			well := func(id uint64) bool { return !slices.Contains(c.sick, id) }
			met := func(witness, id uint64) bool { return well(witness) && !slices.Contains(c.unmet, id) }
			require.Equal(t, c.want, Witnesses(m, c.voters, c.wanted, c.current, well, met))
			require.Equal(t, c.want, Witnesses(m, c.voters, c.wanted, c.want, well, met), "the choice must come to rest")
		})
	}
}

func TestNoDeadWitnessIsTakenOnWhileOneThatNeverMetItIsAway(t *testing.T) {
	well := func(id uint64) bool { return id == 2 || id == 3 }
	met := func(witness, id uint64) bool { return witness != 5 || well(id) }
	chosen := Witnesses(found(5, 1).m, []uint64{1, 2, 3}, []uint64{5, 2, 3}, []uint64{5}, well, met)
	require.Equal(t, []uint64{5}, chosen, "the change would never be saved")
}

func TestTheLastWitnessIsSucceededByTheOnlyServerThatItNeverMet(t *testing.T) {
	well := func(id uint64) bool { return id != 1 && id != 3 }
	met := func(witness, id uint64) bool { return witness != 2 || id != 1 }
	chosen := Witnesses(found(5, 1).m, []uint64{3, 4, 5}, []uint64{2, 4, 5}, []uint64{2}, well, met)
	require.Equal(t, []uint64{1, 2}, chosen, "no witness would be left")
}

func TestTwoNewServersReplaceADeadWitnessBeforeADrainedOne(t *testing.T) {
	m, voters := found(7, 1).m, []uint64{1, 2, 3}
	well := func(id uint64) bool { return id != 1 && id != 4 && id != 5 }
	met := func(witness, id uint64) bool { return witness < 6 || id != 1 && id != 4 }
	chosen := Witnesses(m, voters, voters, []uint64{4, 5}, well, met)
	require.Equal(t, []uint64{5, 6}, chosen, "neither answers while the dead one is a witness")
	require.Equal(t, []uint64{6, 7}, Witnesses(m, voters, voters, chosen, well, met))
}

func TestALeavingWitnessStaysBesideANewServerThatNeverMetTheOther(t *testing.T) {
	m, voters := found(6, 1).m, []uint64{1, 2, 3}
	m.Server(5).State = tesselv1.ServerState_LEAVING
	well := func(id uint64) bool { return id != 2 && id != 4 }
	met := func(witness, id uint64) bool { return witness != 6 || well(id) }
	require.Equal(t, []uint64{5, 6}, Witnesses(m, voters, voters, []uint64{4, 5}, well, met))
}
