package placement

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// Server 4 has just been promoted in place of 2. Server 6 joined after 2 and 5 died, and notes nothing in a group that has both.
func TestFourVotersAndADeadWitnessGetNoWitnessThatCannotNote(t *testing.T) {
	well := func(id uint64) bool { return id != 2 && id != 5 }
	met := func(witness, id uint64) bool { return witness != 6 || well(id) }
	chosen := Witnesses(found(6, 1).m, []uint64{1, 2, 3, 4}, []uint64{1, 3, 4}, []uint64{5}, well, met)
	require.NotSubset(t, chosen, []uint64{5, 6}, "the new witness can note nothing")
}

func TestNoNewWitnessIsChosenThatCannotNoteAndTheChoiceSettles(t *testing.T) {
	random, founded := rand.New(rand.NewPCG(1, 1)), found(7, 1).m
	for range 20_000 {
		m, dead := founded.CloneVT(), map[uint64]bool{}
		for i, server := range m.Servers {
			if dead[uint64(i+1)] = random.IntN(3) == 0; random.IntN(5) == 0 {
				server.State = tesselv1.ServerState_LEAVING
			}
		}
		voters, wanted := []uint64{1, 2, 3, 4}[:3+random.IntN(2)], []uint64{1, 3, []uint64{2, 4, 5, 6}[random.IntN(4)]}
		current := slices.DeleteFunc([]uint64{4, 5, 6}, func(id uint64) bool { return slices.Contains(voters, id) || random.IntN(3) == 0 })
		current = current[:min(len(current), WitnessCount)]
		well := func(id uint64) bool { return !dead[id] }
		met := func(witness, id uint64) bool { return well(witness) && (witness < 6 || well(id)) }
		for changes := 0; ; changes++ {
			chosen := Witnesses(m, voters, wanted, current, well, met)
			if slices.Equal(chosen, current) {
				break
			}
			away := slices.DeleteFunc(slices.Concat(voters, chosen), well)
			mute := slices.ContainsFunc(chosen, func(id uint64) bool { return id >= 6 && well(id) && !slices.Contains(current, id) && len(away) > 1 })
			require.False(t, mute || changes > 4, "from %v to %v after %d changes, with voters %v, wanted %v, dead %v, servers %v", current, chosen, changes, voters, wanted, dead, m.Servers)
			current = chosen
		}
	}
}
