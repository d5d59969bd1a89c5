//go:build long

package seeded_test

import (
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/sim/seeded"
)

func TestATractorsHistoryMayOpenCommitmentsFasterThanTheyAreSettled(t *testing.T) {
	day := &seeded.Day{Seed: 1, Shards: 1, Latency: 10 * time.Millisecond, Flush: time.Millisecond, Scenario: fmt.Sprintf(`
seed: 1
duration: 1s
fleet: {servers: 3, tractors: 1}
groups: {veteran: {tractors: 1, history: %d}}
load: [{to: veteran, onboard: true, rate: 5, size: 10B, commit: 100%%, action: 5s}]
expect: [{once: 100%%}]
`, limits.Unsettled*5/4)}
	synctest.Test(t, func(t *testing.T) {
		_, err := seeded.Run(t.Context(), day, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
	})
}
