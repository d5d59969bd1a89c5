package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// The times are fake, so they count the waits and the rounds of a failover, and none of its work.
func TestABusyServerThatIsCutOffIsReplacedLongBeforeItIsSilent(t *testing.T) {
	for _, servers := range []int{3, 5} {
		t.Run(fmt.Sprint(servers), func(t *testing.T) {
			inSite(t, servers, func(t *testing.T, s *nodetest.Site) {
				load := s.StartLoad(24, 40*time.Millisecond)
				time.Sleep(12 * time.Second)
				s.Net.CutBoth("s1", fault.Anyone)
				time.Sleep(time.Second)
				away := load.Verify()
				t.Log(away)
				require.Less(t, away, 80*time.Millisecond)
			})
		})
	}
}
