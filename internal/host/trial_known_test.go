package host_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/platform/knownbug"
)

func TestKillsFromOutsideSetNoSoundSubjectAside(t *testing.T) {
	knownbug.Expect(t, "the sound subject is set aside")
	run(t, func(t *testing.T, s *site) {
		s.post(queued("q", script{Note: "sound"}, time.Hour))
		for range limits.Trials {
			require.True(t, s.dieOnTrial())
		}
		s.start("spared")
		pass(15 * time.Second)
		require.Empty(t, s.describe(box).Parked, "the sound subject is set aside")
		require.Equal(t, []string{"sound"}, s.notes(box))
	})
}
