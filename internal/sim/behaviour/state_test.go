package behaviour

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tessel-freight/tessel/internal/platform/proptest"
	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

func TestStateIsTheTallyAndTheLatestBytesWhateverTheSnapshots(t *testing.T) {
	proptest.Check(t, func(t *rapid.T) {
		limit := rapid.IntRange(0, 100).Draw(t, "limit")
		var (
			s     state
			all   []byte
			tally record.Tally
		)
		for _, payload := range rapid.SliceOf(rapid.SliceOf(rapid.Byte())).Draw(t, "payloads") {
			s.add(payload, limit)
			tally.Add(payload)
			all = append(all, payload...)
			snapshot, err := s.MarshalBinary()
			require.NoError(t, err)
			require.Equal(t, append(tally.Reply(), all[max(0, len(all)-limit):]...), snapshot)
			if rapid.Bool().Draw(t, "restore") {
				require.NoError(t, s.UnmarshalBinary(snapshot))
			}
		}
	})
}

func TestARequestHoldsItsStep(t *testing.T) {
	plan, err := scenario.Parse([]byte(`{seed: 1, duration: 1s, fleet: {sites: 1, servers: 3, subjects: 9},
load: [{to: subjects, rate: 200, events: 0..3, size: 1B..99B, commit: 50%}]}`))
	require.NoError(t, err)
	owed := map[byte]int{}
	steps := plan.Generate(nil)
	for step, more := steps.Next(); more; step, more = steps.Next() {
		request, want := Request("s", &step, 0)
		var c command
		require.NoError(t, c.UnmarshalBinary(request.Data))
		var got record.Tally
		for _, payload := range c.payloads {
			got.Add(payload)
		}
		require.Equal(t, want, got)
		require.Equal(t, ID(&step), StepOf(request))
		require.Equal(t, step.Commit, c.owes != owesNothing)
		owed[c.owes]++
		again, err := c.MarshalBinary()
		require.NoError(t, err)
		require.Equal(t, request.Data, again)
		require.Error(t, new(command).UnmarshalBinary(request.Data[:len(request.Data)-1]))
	}
	require.Len(t, owed, 3, "some commitments choose their key, and some do not")
}
