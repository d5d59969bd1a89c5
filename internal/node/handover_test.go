package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
)

func TestStatusStaysWellWhileLeadersMoveBack(t *testing.T) {
	longtest.Only(t)
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		load := s.StartLoad(12, 20*time.Millisecond)
		s.Kill("s1")
		time.Sleep(time.Second)
		s.Start("s1")
		time.Sleep(5 * time.Second)
		status, c := s.AwaitHealth(), s.Client()
		require.Zero(t, nodetest.Host(status, "s1").Leads)
		for end := time.Now().Add(8 * time.Second); time.Now().Before(end); time.Sleep(2 * time.Millisecond) {
			asked := time.Now()
			var err error
			status, err = c.Admin().GetSite(t.Context(), new(tesselv1.GetSiteRequest))
			require.NoError(t, err)
			require.Empty(t, status.Problems)
			require.Less(t, time.Since(asked), 100*time.Millisecond)
		}
		require.Positive(t, nodetest.Host(status, "s1").Leads)
		load.Verify()
	})
}
