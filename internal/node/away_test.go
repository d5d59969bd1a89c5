package node_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// The times are fake, so they count the waits and the rounds of a failover, and none of its work.
func TestABusyServerThatIsCutOffIsReplacedLongBeforeItIsSilent(t *testing.T) {
	longtest.Only(t)
	for name, site := range map[string]struct {
		servers int
		// lag delays what the last server sends.
		lag time.Duration
	}{"3": {3, 0}, "5": {5, 0}, "5, with witnesses that answer apart": {5, 2 * time.Millisecond}} {
		t.Run(name, func(t *testing.T) {
			inSite(t, site.servers, func(t *testing.T, s *nodetest.Site) {
				s.Net.SetDelay(s.Server(site.servers), fault.Anyone, site.lag)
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

func TestAShardIsNotHeldUpByAnHeirThatFailsAsItIsHandedOver(t *testing.T) {
	inSite(t, 5, func(t *testing.T, s *nodetest.Site) {
		load := s.StartLoad(24, 40*time.Millisecond)
		time.Sleep(2*time.Second + 20*time.Millisecond) // Between two requests, so that it has caught up.
		s.Net.CutBoth("s2", fault.Anyone)
		require.NoError(t, s.Running["s1"].Leave(within(t, time.Minute)))
		away := load.Verify()
		t.Log(away)
		require.Less(t, away, 300*time.Millisecond)
	})
}

func TestABusyWorkerIsReplacedLongBeforeItIsSilent(t *testing.T) {
	longtest.Only(t)
	for name, hit := range map[string]func(*nodetest.Site){
		"cut off": func(s *nodetest.Site) { s.Net.CutBoth("w1", fault.Anyone) },
		"killed":  func(s *nodetest.Site) { s.Kill("w1") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
				s.Adjust = func(cfg *node.Config) { cfg.Kinds = nil }
				s.Found()
				s.Adjust = func(cfg *node.Config) { cfg.DataDir = "" }
				s.Start("w1", "w2")
				time.Sleep(time.Second)
				load := s.StartLoad(48, 40*time.Millisecond)
				time.Sleep(12 * time.Second)
				hit(s)
				time.Sleep(time.Second)
				require.Less(t, load.Verify(), 80*time.Millisecond)
			})
		})
	}
}

// If it left them to a warmer server, that one would lead every shard, and its failure would move every subject.
func TestAServerThatHasJustStartedTakesItsShareOfAFailover(t *testing.T) {
	longtest.Only(t)
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		load := s.StartLoad(24, 40*time.Millisecond)
		time.Sleep(10 * time.Second)
		s.Kill("s3")
		s.Start("s3")
		time.Sleep(4 * time.Second)
		s.Kill("s1")
		time.Sleep(time.Second)
		load.Verify()
		status := s.Await("any status", func(*tesselv1.SiteStatus) bool { return true })
		leaders := map[string]bool{}
		for _, shard := range status.Shards {
			leaders[shard.Leader] = true
		}
		require.Equal(t, map[string]bool{"s2": true, "s3": true}, leaders)
	})
}

func TestAServerThatIsCutOffInALullIsReplacedAsSoon(t *testing.T) {
	longtest.Only(t)
	for _, servers := range []int{3, 7} {
		t.Run(fmt.Sprint(servers), func(t *testing.T) {
			inSite(t, servers, func(t *testing.T, s *nodetest.Site) {
				victim := s.AwaitHealth().Shards[0].Leader
				c := clientOf(t, s, "caller", slices.DeleteFunc(s.Servers(), func(name string) bool { return name == victim })...)
				sendToAll(t, c, 24, "before")
				time.Sleep(15 * time.Second)
				s.Net.CutBoth(victim, fault.Anyone)
				away := sendToAll(t, c, 24, "after")
				t.Log(away)
				require.Less(t, away, 80*time.Millisecond)
			})
		})
	}
}

func TestANewCallerIsNotHeldUpByAServerThatWasCutOffInALull(t *testing.T) {
	longtest.Only(t)
	for _, servers := range []int{3, 7} {
		t.Run(fmt.Sprint(servers), func(t *testing.T) {
			inSite(t, servers, func(t *testing.T, s *nodetest.Site) {
				victim := s.AwaitHealth().Shards[0].Leader
				time.Sleep(15 * time.Second)
				s.Net.CutBoth(victim, fault.Anyone)
				var addresses []string
				for _, name := range s.Servers() {
					if name != victim {
						addresses = append(addresses, name+":2")
					}
				}
				// clientOf would sleep through the failover.
				c, err := client.New(addresses, client.WithDialer(s.Net.Boot("caller").Dial), client.WithGivenAddressesOnly())
				require.NoError(t, err)
				defer c.Close()
				away := sendToAll(t, c, 24, "e")
				t.Log(away)
				require.Less(t, away, 80*time.Millisecond)
			})
		})
	}
}

func TestSurvivorsShareTheShardsThatOneOfThemWon(t *testing.T) {
	longtest.Only(t)
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		leads := func() [2]uint32 {
			status := s.Await("a status", func(*tesselv1.SiteStatus) bool { return true })
			return [2]uint32{nodetest.Host(status, "s2").Leads, nodetest.Host(status, "s3").Leads}
		}
		time.Sleep(12 * time.Second)
		load := s.StartLoad(24, 20*time.Millisecond)
		s.Net.SetDelay("s1", "s3", 25*time.Millisecond) // So s2 has the longer logs.
		time.Sleep(500 * time.Millisecond)
		s.Net.CutBoth("s1", fault.Anyone)
		s.Kill("s1")
		time.Sleep(time.Second)
		require.Equal(t, [2]uint32{4, 2}, leads())
		time.Sleep(5 * time.Second)
		require.Equal(t, [2]uint32{3, 3}, leads())
		require.Less(t, load.Verify(), 150*time.Millisecond)
	})
}

func TestAServerThatWasBrieflySilentSoonLeadsAgainUnlessItKeepsFailing(t *testing.T) {
	longtest.Only(t)
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		leadsAfter := func(wait time.Duration) uint32 {
			time.Sleep(wait)
			return nodetest.Host(s.Await("a status", func(*tesselv1.SiteStatus) bool { return true }), "s1").Leads
		}
		silence := func() {
			s.Net.CutBoth("s1", fault.Anyone)
			time.Sleep(2 * time.Second)
			s.Net.HealAll()
		}
		share := leadsAfter(12 * time.Second)
		load := s.StartLoad(24, 200*time.Millisecond)
		silence()
		require.Equal(t, share, leadsAfter(5*time.Second))
		silence()
		require.Zero(t, leadsAfter(5*time.Second), "it failed again")
		require.Equal(t, share, leadsAfter(15*time.Second))
		s.Kill("s1")
		time.Sleep(time.Second)
		s.Start("s1")
		require.Zero(t, leadsAfter(5*time.Second), "it restarted")
		load.Verify()
	})
}
