package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
)

func TestAServerWhoseDiskHangsFollowsTheMap(t *testing.T) {
	inSickSite(t, 5, func(t *testing.T, s *sickSite) {
		s.StartLoad(24, 200*time.Millisecond)
		time.Sleep(time.Second)
		s.stall(time.Minute, "s1")
		defer s.stall(0, "s1")
		awaitProblem(s.Site, "s1: its disk has stalled")
		time.Sleep(2 * time.Second)
		decided, err := s.Client().Admin().DrainServer(t.Context(), &tesselv1.ServerRequest{Server: "s2"})
		require.NoError(t, err)
		time.Sleep(2 * time.Second)
		only, err := client.New([]string{"s1:2"}, client.WithDialer(s.Net.Boot("ops").Dial), client.WithGivenAddressesOnly())
		require.NoError(t, err)
		defer only.Close()
		status, err := only.Admin().GetSite(t.Context(), &tesselv1.GetSiteRequest{MapVersion: decided.DecidedIn})
		require.NoError(t, err)
		require.Equal(t, tesselv1.ServerState_DRAINING, nodetest.Host(status, "s2").State)
	})
}
