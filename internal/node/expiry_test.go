package node_test

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// Two requests are queued, for 20 s and for 10 minutes, and a host of their kind comes after half a minute.
func TestAQueuedRequestExpiresAfterItsTimeAndNoSooner(t *testing.T) {
	longtest.Only(t)
	const subject, away = "s/log/waiting", 30 * time.Second
	type site struct {
		*nodetest.Site
		clocks map[string]*fault.Clock
	}
	jump := func(by time.Duration) func(site) {
		return func(s site) {
			for _, clock := range s.clocks {
				clock.Jump(by)
			}
			time.Sleep(away)
		}
	}
	powerCut := func(skew time.Duration) func(site) {
		return func(s site) {
			all, adjust := s.Servers(), s.Adjust
			time.Sleep(away / 2)
			s.Kill(all...)
			s.Adjust = func(cfg *node.Config) {
				adjust(cfg)
				s.clocks[cfg.Name].Jump(skew)
			}
			s.Start(all...)
			s.AwaitHealth()
			time.Sleep(away / 2)
			s.Kill("s1")
			s.Start("s1")
		}
	}
	for name, c := range map[string]struct {
		hostSkew  time.Duration
		meanwhile func(site)
	}{
		"its host's clock is ahead":  {time.Hour, jump(0)},
		"its host's clock is behind": {-time.Hour, jump(0)},
		"the clocks jump ahead":      {time.Hour, jump(time.Hour)},
		"the clocks jump back":       {-time.Hour, jump(-time.Hour)},
		"the network is down while the clocks jump": {time.Hour, func(s site) {
			for _, name := range s.Servers() {
				s.Net.CutBoth(name, fault.Anyone)
			}
			jump(time.Hour)(s)
			s.Net.HealAll()
		}},
		"the servers restart in turn": {time.Hour, func(s site) {
			time.Sleep(away)
			for _, name := range s.Servers() {
				s.Kill(name)
				s.Start(name)
				s.AwaitHealth()
			}
		}},
		"the power is off": {time.Hour, func(s site) {
			all := s.Servers()
			s.Kill(all...)
			time.Sleep(away)
			s.Start(all...)
			s.AwaitHealth()
			time.Sleep(time.Second)
			s.Kill("s1")
			s.Start("s1")
		}},
		"the site is restored": {time.Hour, func(s site) {
			file := s.Backup()
			s.Kill(s.Servers()...)
			time.Sleep(away)
			s.Restore(file)
		}},
		// Nothing tells this from a longer power cut, so it costs a request that much of its time, but no more.
		"the clocks come back from a power cut ahead":  {time.Hour, powerCut(9 * time.Minute)},
		"the clocks come back from a power cut behind": {-time.Hour, powerCut(-time.Hour)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				s := site{nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3), map[string]*fault.Clock{}}
				s.Adjust = func(cfg *node.Config) {
					clock := fault.NewClock(cfg.Env.Clock)
					if cfg.Env.Clock, s.clocks[cfg.Name] = clock, clock; cfg.Name == "s4" {
						clock.Jump(c.hostSkew)
					} else {
						cfg.Kinds = []kind.Hosted{}
					}
				}
				caller := s.Found().Client()
				send := func(id string, seconds uint32) (*tesselv1.Receipt, error) {
					req := nodetest.Append(subject, id)
					req.RequestId, req.QueueSeconds = id, seconds
					return caller.Send(t.Context(), req)
				}
				for id, seconds := range map[string]uint32{"short": 20, "long": 600} {
					receipt, err := send(id, seconds)
					require.NoError(t, err)
					require.Equal(t, tesselv1.Status_QUEUED, receipt.Status)
				}
				c.meanwhile(s)
				s.AwaitHealth()
				s.Start("s4")
				s.Await("the inbox to empty", func(*tesselv1.SiteStatus) bool { return describe(t, caller, subject).InboxCount == 0 })

				receipt, err := send("long", 600)
				require.NoError(t, err)
				require.Equal(t, tesselv1.Status_SAVED, receipt.Status)
				_, err = send("short", 20)
				if name == "the site is restored" { // The earlier site may have run it.
					require.True(t, refusal.Is(err, refusal.Superseded), err)
					require.ErrorContains(t, err, "expired at")
					return
				}
				require.True(t, refusal.Is(err, refusal.Expired), err)
			})
		})
	}
}

// The requests wait at every server for the shard's first leader, so one is queued in its first millisecond.
func TestARequestQueuedJustAfterAPowerCutIgnoresWallClocks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const subject = "s/log/waiting"
		s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
		var clocks []*fault.Clock
		s.Adjust = func(cfg *node.Config) {
			if cfg.Name != "s4" {
				clock := fault.NewClock(cfg.Env.Clock)
				cfg.Env.Clock, cfg.Kinds, clocks = clock, []kind.Hosted{}, append(clocks, clock)
			}
		}
		send := func(via *client.Client, id string, want tesselv1.Status) {
			req := nodetest.Append(subject, id)
			req.RequestId, req.QueueSeconds = id, 600
			receipt, err := via.Send(t.Context(), req)
			assert.NoError(t, err)
			assert.Equal(t, want, receipt.GetStatus())
		}
		caller, all := s.Found().Client(), s.Servers()
		time.Sleep(time.Second)
		send(caller, "before", tesselv1.Status_QUEUED)
		time.Sleep(time.Second)
		s.Kill(all...)
		s.Start(all...)
		var sending sync.WaitGroup
		for _, name := range all {
			via, err := client.New([]string{name + ":2"}, client.WithDialer(s.Net.Boot("to "+name).Dial))
			require.NoError(t, err)
			defer via.Close()
			sending.Go(func() { send(via, name, tesselv1.Status_QUEUED) })
		}
		sending.Wait()
		for _, clock := range clocks {
			clock.Jump(time.Hour)
		}
		s.Start("s4")
		s.Await("the inbox to empty", func(*tesselv1.SiteStatus) bool { return describe(t, caller, subject).InboxCount == 0 })
		for _, name := range all {
			send(caller, name, tesselv1.Status_SAVED)
		}
	})
}
