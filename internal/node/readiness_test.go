package node_test

import (
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
)

func passes(t *testing.T, s *nodetest.Site, server, probe string) bool {
	status, _ := get(t, s, "http://"+server+":2"+probe)
	return status == http.StatusOK
}

func awaitProbe(t *testing.T, s *nodetest.Site, server, probe string) {
	for end := time.Now().Add(time.Minute); !passes(t, s, server, probe); time.Sleep(10 * time.Millisecond) {
		require.True(t, time.Now().Before(end), "%s of %s", probe, server)
	}
}

func TestAServerIsReadyOnlyOnceItHasCaughtUp(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
		s.Adjust = func(cfg *node.Config) { cfg.LogBudget, cfg.CopyRate = 64<<10, 16<<10 }
		c := s.Found().Client()
		s.Kill("s3")
		delete(s.Disks, "s3")
		for i := range 40 {
			_, err := c.Send(t.Context(), nodetest.Append("s/log/"+strings.Repeat("a", i+1), "e"))
			require.NoError(t, err)
		}
		s.Start("s3")
		awaitProbe(t, s, "s3", "/readyz")
		status, err := c.Admin().GetSite(t.Context(), new(tesselv1.GetSiteRequest))
		require.NoError(t, err)
		require.Empty(t, status.Problems)
		began := time.Now()
		s.Kill("s1")
		for i := range 40 {
			_, err := c.Send(t.Context(), nodetest.Append("s/log/"+strings.Repeat("a", i+1), "e"))
			require.NoError(t, err)
		}
		require.Less(t, time.Since(began), 2*time.Second, "the next server could be stopped at once")
	})
}

func TestADrainedServerSaysSoOnlyOnceItHasCaughtUp(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
		s.Adjust = func(cfg *node.Config) { cfg.LogBudget, cfg.CopyRate = 64<<10, 16<<10 }
		c := s.Found().Client()
		_, err := c.Admin().DrainServer(t.Context(), &tesselv1.ServerRequest{Server: "s3"})
		require.NoError(t, err)
		s.Kill("s3")
		delete(s.Disks, "s3")
		for i := range 40 {
			_, err := c.Send(t.Context(), nodetest.Append("s/log/"+strings.Repeat("a", i+1), "e"))
			require.NoError(t, err)
		}
		s.Start("s3")
		require.Eventually(t, func() bool {
			_, why := get(t, s, "http://s3:2/readyz")
			return strings.Contains(why, "this server is draining")
		}, time.Minute, 10*time.Millisecond)
		status, err := c.Admin().GetSite(t.Context(), new(tesselv1.GetSiteRequest))
		require.NoError(t, err)
		require.Empty(t, status.Problems)
	})
}

func TestAServersDeathMakesNoOtherUnready(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
		s.Adjust = func(cfg *node.Config) { cfg.Shards = 1 }
		leader := s.Found().AwaitHealth().Shards[0].Leader
		for _, name := range s.Servers() {
			awaitProbe(t, s, name, "/readyz")
		}
		s.Kill(leader)
		for range 300 {
			for _, name := range s.Servers() {
				require.True(t, passes(t, s, name, "/readyz"), name)
			}
			time.Sleep(5 * time.Millisecond)
		}
	})
}

func TestNoServerIsSafeToStopWhileAnotherOfItsGroupsIsAway(t *testing.T) {
	for name, founders := range map[string]int{"three": 3, "five": 5} {
		t.Run(name, func(t *testing.T) {
			inSite(t, founders, func(t *testing.T, s *nodetest.Site) {
				time.Sleep(3 * time.Second) // for witnesses
				for _, name := range s.Servers() {
					awaitProbe(t, s, name, "/safe-to-stop")
				}
				s.Kill("s1")
				time.Sleep(time.Second)
				for _, name := range s.Servers() {
					require.False(t, passes(t, s, name, "/safe-to-stop"), name)
				}
				s.Start("s1")
				require.False(t, passes(t, s, "s2", "/safe-to-stop"), "s1 has yet to catch up")
				awaitProbe(t, s, "s2", "/safe-to-stop")
				require.Empty(t, s.AwaitHealth().Problems)
			})
		})
	}
}
