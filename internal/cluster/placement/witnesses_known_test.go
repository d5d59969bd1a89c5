package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/platform/knownbug"
)

// Server 4 has just been promoted in place of 2. Server 6 joined after 2 and 5 died, and notes nothing in a group that has both.
func TestFourVotersAndADeadWitnessGetNoWitnessThatCannotNote(t *testing.T) {
	knownbug.Expect(t, "the new witness can note nothing")
	well := func(id uint64) bool { return id != 2 && id != 5 }
	met := func(witness, id uint64) bool { return witness != 6 || well(id) }
	chosen := Witnesses(found(6, 1).m, []uint64{1, 2, 3, 4}, []uint64{1, 3, 4}, []uint64{5}, well, met)
	require.NotSubset(t, chosen, []uint64{5, 6}, "the new witness can note nothing")
}
