package seeded

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

func TestAnExpiryIsExcusedOnlyByTwoJumpsAndTwoRestartsWhileItWaited(t *testing.T) {
	const s = time.Second
	two := [][]time.Duration{{5 * s}, {5 * s}}
	jump := &scenario.Plan{Hits: []scenario.Hit{{At: s, Until: 3 * s, Fault: &scenario.Fault{Verb: scenario.Clock, By: -time.Minute}}}}
	jump.Hits[0].Members.Servers = []uint32{0}
	require.False(t, wallClocksMisled(jump, two, 2*s, 6*s))
	jump.Hits[0].Members.Servers = []uint32{0, 1}
	require.True(t, wallClocksMisled(jump, two, 2*s, 6*s))
	require.False(t, wallClocksMisled(jump, [][]time.Duration{{s, 7 * s}, {s, 7 * s}}, 2*s, 6*s))
	require.False(t, wallClocksMisled(jump, [][]time.Duration{{4 * s, 5 * s}, {s}}, 2*s, 6*s), "the other replicas kept the time")
	require.True(t, wallClocksMisled(jump, two, 4*s, 6*s), "a reading of a clock is used for a second")
	require.False(t, wallClocksMisled(jump, two, 4*s+time.Millisecond, 6*s))
	jump.Hits = append(jump.Hits, scenario.Hit{At: 2 * s, Until: 5 * s, Fault: &scenario.Fault{Verb: scenario.Kill}})
	require.False(t, wallClocksMisled(jump, nil, 2*s, 6*s), "a kill that brought no server back, such as a tractor's")
}
