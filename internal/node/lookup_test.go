package node_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/host/builtin"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

func TestALookupFindsARequestThatWasRoutedBeforeAWorkerJoined(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
		s.Adjust = func(cfg *node.Config) {
			if cfg.Kinds = nil; strings.HasPrefix(cfg.Name, "w") {
				hosted := builtin.Log(nil).Hosted()
				hosted.Kind = ponderous{hosted.Kind}
				cfg.DataDir, cfg.Kinds = "", []kind.Hosted{hosted}
			}
		}
		s.Found().Start("w1")
		time.Sleep(time.Second)
		const subjects = 8
		api := s.Direct("s1")
		for i := range subjects {
			req := nodetest.Append(fmt.Sprint("s/log/", i), "ponder")
			req.RequestId = "slow"
			go func() { _, _ = api.Send(t.Context(), req) }()
		}
		time.Sleep(time.Second)
		s.Start("w2")
		time.Sleep(time.Second)
		for i := range subjects {
			_, err := api.GetOutcome(t.Context(), &tesselv1.GetOutcomeRequest{Subject: fmt.Sprint("s/log/", i), RequestId: "slow"})
			if err != nil {
				refused, _ := apiwire.FromStatus(err)
				require.EqualValues(t, refusal.Unavailable, refused.Code)
			}
		}
		time.Sleep(time.Minute)
	})
}

func TestARequestThatALookupDeniedDuringACutIsNotSavedAfterIt(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for name, held := range map[string]bool{"its subject is held": true, "it takes its subject up": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const subject = "s/log/gate"
				s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
				s.Adjust = func(cfg *node.Config) {
					if cfg.Kinds = nil; cfg.Name == "w1" {
						hosted := builtin.Log(nil).Hosted()
						hosted.Kind = ponderous{hosted.Kind}
						cfg.DataDir, cfg.Kinds = "", []kind.Hosted{hosted}
					}
				}
				s.Found().Start("w1")
				time.Sleep(time.Second)
				api := s.Direct("s1")
				if held {
					_, err := api.Send(t.Context(), nodetest.Append(subject, "first"))
					require.NoError(t, err)
				}
				req := nodetest.Append(subject, "ponder")
				req.RequestId, req.QueueSeconds = "slow", 2
				_, err := api.Send(t.Context(), req)
				require.Error(t, err)

				lookup := &tesselv1.GetOutcomeRequest{Subject: subject, RequestId: "slow"}
				s.Net.CutBoth("w1", fault.Anyone)
				time.Sleep(2 * time.Second)
				_, err = api.GetOutcome(t.Context(), lookup)
				during, _ := apiwire.FromStatus(err)
				s.Net.HealAll()
				time.Sleep(time.Minute)
				after, _ := api.GetOutcome(t.Context(), lookup)
				require.False(t, during.GetCode() == string(refusal.NotFound) && after.GetStatus() == tesselv1.Status_SAVED, "it was not found, and then saved")
			})
		})
	}
}

// The worker is back before or after it is fenced, and its request has no time to live.
func TestARequestThatALookupDeniedAtAnyMomentOfACutIsNotSaved(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, held := range []bool{true, false} {
		for _, lasts := range []time.Duration{400 * time.Millisecond, 1500 * time.Millisecond, 4 * time.Second} {
			t.Run(fmt.Sprint("held ", held, ", cut for ", lasts), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					const subject = "s/log/gate"
					s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
					s.Adjust = func(cfg *node.Config) {
						if cfg.Kinds = nil; cfg.Name == "w1" {
							hosted := builtin.Log(nil).Hosted()
							hosted.Kind = ponderous{hosted.Kind}
							cfg.DataDir, cfg.Kinds = "", []kind.Hosted{hosted}
						}
					}
					s.Found().Start("w1")
					time.Sleep(time.Second)
					api := s.Direct("s1")
					if held {
						_, err := api.Send(t.Context(), nodetest.Append(subject, "first"))
						require.NoError(t, err)
					}
					req := nodetest.Append(subject, "ponder")
					req.RequestId = "slow"
					_, err := api.Send(t.Context(), req)
					require.Error(t, err)

					lookup, denied := &tesselv1.GetOutcomeRequest{Subject: subject, RequestId: "slow"}, false
					s.Net.CutBoth("w1", fault.Anyone)
					for healAt := time.Now().Add(lasts); time.Now().Before(healAt); time.Sleep(20 * time.Millisecond) {
						_, err = api.GetOutcome(t.Context(), lookup)
						why, _ := apiwire.FromStatus(err)
						denied = denied || why.GetCode() == string(refusal.NotFound)
					}
					s.Net.HealAll()
					time.Sleep(time.Minute)
					after, _ := api.GetOutcome(t.Context(), lookup)
					require.False(t, denied && after.GetStatus() == tesselv1.Status_SAVED, "it was not found, and then saved")
					require.True(t, denied || lasts < 4*time.Second, "a host that stays silent must not keep the answer open")
				})
			})
		}
	}
}

func TestARequestThatALookupDeniedIsNotRunByAHostThatWasCutOffBeforeItsFirstLoad(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3).Found()
		time.Sleep(time.Second)
		// It takes up the subjects of the shards that it still believes it leads.
		for _, other := range []string{"s2", "s3"} {
			s.Net.CutBoth("s1", other)
		}
		var callers sync.WaitGroup
		for i := range 12 {
			callers.Go(func() {
				req := nodetest.Append(fmt.Sprint("s/log/gate", i), "x")
				req.RequestId = "cut"
				_, _ = s.Direct("s1").Send(t.Context(), req)
			})
		}
		callers.Wait()
		time.Sleep(15 * time.Second)
		requireDenied := func() {
			for i := range 12 {
				_, err := s.Direct("s2").GetOutcome(t.Context(), &tesselv1.GetOutcomeRequest{Subject: fmt.Sprint("s/log/gate", i), RequestId: "cut"})
				why, _ := apiwire.FromStatus(err)
				require.EqualValues(t, refusal.NotFound, why.GetCode(), "gate%d", i)
			}
		}
		requireDenied()
		s.Net.HealAll()
		time.Sleep(time.Minute)
		requireDenied()
	})
}

// The leader has appended the request, and can confirm reads, but no follower flushes.
func TestALookupDoesNotDenyARequestThatWaitsForStalledDisks(t *testing.T) {
	inSickSite(t, 3, func(t *testing.T, s *sickSite) {
		const subject = "s/log/gate"
		all, adjust := s.Servers(), s.Adjust
		s.Kill(all...)
		s.Adjust = func(cfg *node.Config) { adjust(cfg); cfg.Kinds = nil }
		s.Start(all...)
		time.Sleep(20 * time.Second)
		leader := shardOf(s.Site, subject).Leader
		api, lookup := s.Direct(leader), &tesselv1.GetOutcomeRequest{Subject: subject, RequestId: "waits"}
		code := func() string {
			_, err := api.GetOutcome(t.Context(), lookup)
			why, _ := apiwire.FromStatus(err)
			return why.GetCode()
		}
		require.EqualValues(t, refusal.NotFound, code())

		followers := slices.DeleteFunc(all, func(name string) bool { return name == leader })
		s.stall(20*time.Second, followers...)
		req := nodetest.Append(subject, "open")
		req.RequestId, req.QueueSeconds = lookup.RequestId, 600
		_, err := api.Send(within(t, time.Second), req)
		require.Error(t, err)
		time.Sleep(11 * time.Second)
		require.EqualValues(t, refusal.Unavailable, code())

		s.stall(0, followers...)
		time.Sleep(15 * time.Second)
		receipt, err := api.GetOutcome(t.Context(), lookup)
		require.NoError(t, err)
		require.Equal(t, tesselv1.Status_QUEUED, receipt.Status)
	})
}
