package kind_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
)

// With a search for each, this would outlast the test's timeout.
func TestFarTooManyTimersReachTheHost(t *testing.T) {
	const count = 1_000_000
	out := kind.Output{Timers: []*tesselv1.Timer{{Name: "0", Command: "replaced"}}}
	for i := range count {
		require.NoError(t, out.SetTimer(&tesselv1.Timer{Name: strconv.Itoa(i)}))
	}
	require.Len(t, out.Timers, count)
	require.Empty(t, out.Timers[0].Command)
}
