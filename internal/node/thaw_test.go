package node_test

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// The freeze is a cut, after which the two servers' clocks leap.
func TestServersThatWereFrozenThroughTheirAbandonmentAcknowledgeNothingThatIsLost(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, clocks := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3), map[string]*suspendedClock{}
		s.Adjust = func(cfg *node.Config) {
			clocks[cfg.Name] = &suspendedClock{Clock: fault.NewFakeClock()}
			cfg.Env.Clock = clocks[cfg.Name]
		}
		s.Found()
		only := func(server string) *client.Client {
			c, err := client.New([]string{server + ":2"}, client.WithDialer(s.Net.Boot("at-"+server).Dial), client.WithGivenAddressesOnly())
			require.NoError(t, err)
			t.Cleanup(func() { _ = c.Close() })
			return c
		}
		frozen, survivor := only("s1"), only("s3")
		s.Net.CutBoth("s1", "s3")
		s.Net.CutBoth("s2", "s3")
		time.Sleep(5 * time.Second)
		result, err := survivor.Admin().AbandonServers(t.Context(), &tesselv1.AbandonRequest{Servers: []string{"s1", "s2"}, Yes: true})
		require.NoError(t, err)
		require.True(t, result.Shards[0].Forced, result)

		clocks["s1"].missed.Store(int64(10 * time.Second))
		clocks["s2"].missed.Store(int64(10 * time.Second))
		time.AfterFunc(500*time.Millisecond, s.Net.HealAll)
		var senders sync.WaitGroup
		errs := make([]error, 12)
		for i := range errs {
			senders.Go(func() { _, errs[i] = trySend(t, frozen, fmt.Sprint("s/log/", i), "thawed", time.Minute) })
		}
		senders.Wait()
		s.AwaitHealth()
		for i, err := range errs {
			require.NoError(t, err)
			require.Equal(t, 1, count(nodetest.Events(t, survivor, fmt.Sprint("s/log/", i)), "thawed"), i)
		}
	})
}

// Until they hear it, they are a majority whose third server has died, and must go on.
func TestAbandonedServersThatWereCutOffGiveWayOnceTheyHearTheSurvivor(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
		s.Found()
		only := func(server string) *client.Client {
			c, err := client.New([]string{server + ":2"}, client.WithDialer(s.Net.Boot("at-"+server).Dial), client.WithGivenAddressesOnly())
			require.NoError(t, err)
			t.Cleanup(func() { _ = c.Close() })
			return c
		}
		abandoned, survivor := only("s1"), only("s3")
		s.Net.CutBoth("s1", "s3")
		s.Net.CutBoth("s2", "s3")
		time.Sleep(5 * time.Second)
		_, err := survivor.Admin().AbandonServers(t.Context(), &tesselv1.AbandonRequest{Servers: []string{"s1", "s2"}, Yes: true})
		require.NoError(t, err)
		save(t, survivor, "since", precious)

		_, _ = trySend(t, abandoned, precious, "unheard", 20*time.Second)
		s.Net.HealAll()
		time.Sleep(time.Second)
		_, err = trySend(t, abandoned, precious, "heard", time.Minute)
		require.NoError(t, err)
		time.Sleep(time.Minute)
		events := nodetest.Events(t, survivor, precious)
		require.Equal(t, 1, count(events, "since"))
		require.Equal(t, 1, count(events, "heard"))
	})
}

func TestAServerThatAWorkerStillHearsCannotBeAbandoned(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		s.Adjust = func(cfg *node.Config) { cfg.DataDir = "" }
		s.Start("w1")
		time.Sleep(time.Second)
		survivor, err := client.New([]string{"s3:2"}, client.WithDialer(s.Net.Boot("at-s3").Dial), client.WithGivenAddressesOnly())
		require.NoError(t, err)
		t.Cleanup(func() { _ = survivor.Close() })
		s.Net.CutBoth("s1", "s3")
		s.Net.CutBoth("s2", "s3")
		time.Sleep(5 * time.Second)
		request := &tesselv1.AbandonRequest{Servers: []string{"s1", "s2"}, Yes: true}
		_, err = survivor.Admin().AbandonServers(t.Context(), request)
		require.ErrorContains(t, err, "s1 is running: w1 hears it")

		s.Kill("s1", "s2")
		time.Sleep(2 * time.Second)
		_, err = survivor.Admin().AbandonServers(t.Context(), request)
		require.NoError(t, err)
	})
}
