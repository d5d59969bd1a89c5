package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The second may lose the very step that skipped the first one's epochs.
func TestEpochsAfterASecondAbandonmentAreAboveThoseThatTheFirstAllowed(t *testing.T) {
	r := newSurvivor(t)
	r.ok(r.begin(job, runA))
	r.abandon()
	allowed := map[string]uint64{job: r.image(job).EpochFloor + 1, other: r.image(other).EpochFloor + 1}
	r.wall = abandonedMS + 1000
	r.tick()
	r.loseSteps(abandonedMS + 2000)
	r.markAll(2)
	for subject, epoch := range allowed {
		require.Greater(t, r.image(subject).EpochFloor, epoch+1000/20, subject)
	}
}
