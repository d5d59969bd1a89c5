package decide_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host/decide"
)

func TestAKindWhoseStatesKeepTheirSizeIsMeasuredLessOftenUntilOneGrows(t *testing.T) {
	usual, view := new(decide.UsualSize), decide.NewView("site/log/a", 1, new(pb.Image))
	// measurements counts those of a subject whose 30 entries each add so much to its state.
	measurements := func(growth int) (count int) {
		tail := decide.TailAfter(new(tesselv1.Snapshot))
		for entries := 1; entries <= 30; entries++ {
			if tail.WorthMeasuring(usual, view, tail.Add(new(tesselv1.Entry), 500)) {
				tail.Measured(usual, &tesselv1.Snapshot{Data: make([]byte, entries*growth)}, nil)
				count++
			}
		}
		// The weigher comes to every subject in the end.
		tail.Measured(usual, &tesselv1.Snapshot{Data: make([]byte, 30*growth)}, nil)
		return count
	}
	atFirst := measurements(0)
	require.Positive(t, atFirst)
	for range 64 {
		measurements(0)
	}
	require.Zero(t, measurements(0))
	measurements(100)
	require.Equal(t, atFirst, measurements(100))
}
