package transport_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/cluster/transport"
)

func TestAWorkersLinkHasSlackOnlyWhileItsLineKeepsStalling(t *testing.T) {
	linked(t, []string{"a"}, func(s *site, nodes []*node) {
		server, worker := nodes[0], s.start("w")
		sleep(100 * ms)
		silenced := func() bool {
			s.CutBoth("a", "w")
			sleep(transport.SilenceLimit + 50*ms)
			silent := server.Silent("w")
			require.Equal(t, silent, worker.Silent("a"), "both ends have the same patience")
			s.HealBoth("a", "w")
			sleep(time.Second)
			s.requireDelivery(worker, "a", server)
			return silent
		}
		require.True(t, silenced())
		require.True(t, silenced(), "one stall earns no slack")
		require.False(t, silenced(), "two do")
		sleep(21 * time.Second)
		require.True(t, silenced(), "a calm line is prompt again")
		for range 5 {
			sleep(3 * time.Second)
			require.True(t, silenced(), "cuts that are seconds apart earn none")
		}
	})
}
