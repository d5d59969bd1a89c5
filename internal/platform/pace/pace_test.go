package pace_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/platform/pace"
)

func TestSlowIsJudgedAgainstSavesWithoutABacklog(t *testing.T) {
	for _, usual := range []time.Duration{time.Millisecond, 30 * time.Millisecond} {
		var g pace.Gauge
		slowAfter := func(count int, save time.Duration, backlog bool) bool {
			for range count {
				g.Add(save, backlog)
			}
			return g.Slow()
		}
		require.False(t, slowAfter(500, usual, false))
		slowAfter(1, time.Minute, false)
		require.False(t, slowAfter(30, usual, true), "one stall is soon forgotten")
		require.True(t, slowAfter(30, 2*usual, true))
		require.True(t, slowAfter(10_000, 2*usual, true), "a backlog never makes its own delay usual")
		require.False(t, slowAfter(1000, 2*usual, false), "callers do")
		slowAfter(16, usual, true)
		require.True(t, slowAfter(30, 2*usual, true), "but a rush that is over is no excuse")
	}
}
