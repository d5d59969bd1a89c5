package shard_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/shard"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

func TestKeepsPromisesUnderHonestStaleAndFaultyHosts(t *testing.T) {
	for seed := range uint64(propertySeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			world := st.NewWorld(t, newRig(t), seed)
			world.Run(400)
			world.Drain()
		})
	}
}

// twins sends each command to a second machine too, which has no cache or is opened afresh.
type twins struct {
	*rig
	twin   *rig
	reopen bool
}

func (w twins) Do(batch *pb.Batch, repeat bool) *pb.Result {
	if w.reopen {
		w.twin.reopen()
	}
	second := w.twin.Do(batch.CloneVT(), repeat)
	first := w.rig.Do(batch, repeat)
	require.Equal(w, first.String(), second.String())
	require.Equal(w, w.tables.digest, w.twin.tables.digest)
	require.Equal(w, w.tables.rows[runningSumKey], w.twin.tables.rows[runningSumKey])
	require.Equal(w, fmt.Sprint(w.machine.Runs()), fmt.Sprint(w.twin.machine.Runs()))
	require.Equal(w, fmt.Sprint(w.machine.NextDue()), fmt.Sprint(w.twin.machine.NextDue()))
	return first
}

func TestWhatIsInMemoryNeverChangesAnAnswer(t *testing.T) {
	for seed := range uint64(6) {
		pair := twins{newRig(t), newRig(t), seed%2 == 0}
		pair.twin.cacheBytes = 0
		st.NewWorld(t, pair, seed).Run(400)
	}
}

// mangler first tries damaged copies of each command on a second machine.
type mangler struct {
	*rig
	victim *rig
	random *rand.Rand
}

func (m mangler) Do(batch *pb.Batch, repeat bool) *pb.Result {
	for range 20 {
		damaged := batch.CloneVT()
		command := damaged.Commands[0]
		command[m.random.IntN(len(command))] = byte(m.random.IntN(256))
		// Most damage that is accepted would fork the journal, and end the test's reach.
		var decoded pb.Command
		if decoded.UnmarshalVT(command) == nil && decoded.GetStep() != nil && m.random.IntN(200) > 0 {
			decoded.GetStep().Subject += "x"
			damaged = st.Batch(batch.ClockMs, batch.WallUnixMs, &decoded)
		}
		if shard.Screen(damaged.Commands[0], damaged.Format) == nil {
			m.victim.Do(damaged, false)
		}
	}
	m.victim.Do(batch.CloneVT(), false)
	return m.rig.Do(batch, repeat)
}

func TestDamagedCommandsNeverStopTheMachine(t *testing.T) {
	for seed := range uint64(6) {
		st.NewWorld(t, mangler{newRig(t), newRig(t), rand.New(rand.NewPCG(seed, 1))}, seed).Run(300)
	}
}
