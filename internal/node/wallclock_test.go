package node_test

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

const year = 365 * 24 * time.Hour

// wallClocks keeps each server's wrong clock through its restarts.
type wallClocks map[string]*fault.Clock

func (c wallClocks) of(name string) *fault.Clock {
	if c[name] == nil {
		c[name] = fault.NewClock(fault.NewFakeClock())
	}
	return c[name]
}

// alarmClock is a kind whose subjects set a timer for a minute from now.
type alarmClock struct {
	hosted kind.Hosted
	mu     sync.Mutex
	rangAt []time.Time
}

func newAlarmClock() *alarmClock {
	a, k := new(alarmClock), tessel.Define[int]("alarm")
	ring := tessel.Command(k, "ring", func(*tessel.Decision, int, struct{}) error {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.rangAt = append(a.rangAt, time.Now())
		return nil
	})
	tessel.Command(k, "set", func(d *tessel.Decision, _ int, _ struct{}) error {
		ring.Schedule(d, "bell", d.Now().Add(time.Minute), struct{}{})
		return nil
	})
	a.hosted = k.Hosted()
	return a
}

func (a *alarmClock) rings() []time.Time {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.rangAt
}

func TestOneWrongClockNeitherFiresTimersNorPutsThemOff(t *testing.T) {
	longtest.Only(t)
	const subjects = 24
	for name, fail := range map[string]func(s *nodetest.Site, jump, set func()){
		"it jumps after they are set":  func(_ *nodetest.Site, jump, set func()) { set(); jump() },
		"it jumps before they are set": func(_ *nodetest.Site, jump, set func()) { jump(); set() },
		"it jumps while another server is down": func(s *nodetest.Site, jump, set func()) {
			s.Kill("s3")
			time.Sleep(5 * time.Second)
			jump()
			set()
		},
		"another is wrong by more, and it restarts": func(s *nodetest.Site, jump, set func()) {
			jump()
			s.Kill("s1")
			s.Start("s1")
			time.Sleep(5 * time.Second)
			set()
		},
		"it is wrong when the site starts again": func(s *nodetest.Site, jump, set func()) {
			set()
			all := s.Servers()
			s.Kill(all...)
			jump()
			s.Start(all...)
		},
	} {
		for _, by := range []time.Duration{year, -year} {
			t.Run(fmt.Sprint(name, ", by ", by), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					s, clocks, alarm := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3), wallClocks{}, newAlarmClock()
					s.Adjust = func(cfg *node.Config) { cfg.Env.Clock, cfg.Kinds = clocks.of(cfg.Name), []kind.Hosted{alarm.hosted} }
					caller := s.Found().Client()
					var began, ended time.Time
					fail(s, func() {
						if clocks["s1"].Jump(by); strings.HasPrefix(name, "another is wrong") {
							clocks["s2"].Jump(2 * by)
						}
					}, func() {
						began = time.Now()
						for i := range subjects {
							_, err := caller.Send(t.Context(), &tesselv1.SendRequest{Subject: fmt.Sprint("s/alarm/", i), Command: "set"})
							require.NoError(t, err)
						}
						ended = time.Now()
					})
					time.Sleep(70 * time.Second)
					require.Len(t, alarm.rings(), subjects)
					// A wrong clock is corrected to within a round trip.
					for _, at := range alarm.rings() {
						require.WithinRange(t, at, began.Add(time.Minute-20*time.Millisecond), ended.Add(time.Minute+time.Second))
					}
				})
			})
		}
	}
}

func requireWrongClocks(t *testing.T, s *nodetest.Site, wrong ...string) {
	t.Helper()
	var named []string
	for _, problem := range s.Await("a status", func(*tesselv1.SiteStatus) bool { return true }).Problems {
		if name, _, found := strings.Cut(problem, ": its clock is"); found {
			named = append(named, name)
		}
	}
	require.ElementsMatch(t, wrong, named)
}

func TestTwoWrongClocksOfFiveAreNoMajorityWhileTwoServersAreOff(t *testing.T) {
	inSite(t, 5, func(t *testing.T, s *nodetest.Site) {
		clocks := wallClocks{}
		s.Adjust = func(cfg *node.Config) { cfg.Env.Clock = clocks.of(cfg.Name) }
		s.Kill(s.Servers()...)
		s.Found()
		clocks["s1"].Jump(2 * time.Hour)
		clocks["s2"].Jump(2 * time.Hour)
		time.Sleep(3 * time.Second)
		s.Kill("s4", "s5")
		for _, name := range founders {
			time.Sleep(3 * time.Second)
			requireWrongClocks(t, s, "s1", "s2")
			s.Kill(name)
			s.Start(name)
		}
	})
}

func TestAWorkerThatSharesAServersWrongClockTakesTheSitesTime(t *testing.T) {
	for _, by := range []time.Duration{2 * time.Hour, -2 * time.Hour} {
		t.Run(by.String(), func(t *testing.T) {
			clocks := wallClocks{}
			inNewSite(t, func(cfg *node.Config) { cfg.Env.Clock = clocks.of(cfg.Name) }, func(t *testing.T, s *nodetest.Site) {
				s.Found()
				clocks["s1"].Jump(by)
				time.Sleep(3 * time.Second)
				s.Net.SetDelay("s2", "w1", 5*time.Millisecond)
				s.Net.SetDelay("s3", "w1", 5*time.Millisecond)
				worker, err := node.Start(node.Config{
					Cluster: "test", Site: "s", Name: "w1", Servers: s.Founders, Shards: nodetest.Shards, Kinds: []kind.Hosted{newAlarmClock().hosted},
					Env: env.Env{Net: s.Net.Boot("w1"), Clock: clocks["s1"]}, Log: slog.New(slog.DiscardHandler),
				})
				require.NoError(t, err)
				defer worker.Close()
				time.Sleep(3 * time.Second)
				requireWrongClocks(t, s, "s1", "w1")
			})
		})
	}
}

func TestOneWrongClockExpiresNoRequestAcrossAnOutage(t *testing.T) {
	const subjects = 24
	for _, by := range []time.Duration{year, -year} {
		t.Run(by.String(), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				s, clocks := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3), wallClocks{}
				s.Adjust = func(cfg *node.Config) {
					if cfg.Env.Clock = clocks.of(cfg.Name); cfg.Name != "s4" {
						cfg.Kinds = []kind.Hosted{}
					}
				}
				s.Found()
				clocks["s1"].Jump(by)
				caller := clientOf(t, s, "caller", "s1")
				for i := range subjects {
					for event, seconds := range map[string]uint32{"stale": 30, "fresh": 600} {
						req := nodetest.Append(fmt.Sprint("s/log/", i), event)
						req.QueueSeconds = seconds
						receipt, err := caller.Send(t.Context(), req)
						require.NoError(t, err)
						require.Equal(t, tesselv1.Status_QUEUED, receipt.Status)
					}
				}
				all := s.Servers()
				s.Kill(all...)
				time.Sleep(time.Minute)
				s.Start(append(all, "s4")...)
				time.Sleep(20 * time.Second)
				for i := range subjects {
					require.Equal(t, []string{"fresh"}, slices.Collect(maps.Values(nodetest.Events(t, caller, fmt.Sprint("s/log/", i)))))
				}
			})
		})
	}
}

// A replica that stays up times the gap, whichever one leads next. So no wall clock counts, even if all are wrong.
func TestAGapIsTimedByTheReplicaThatStaysUp(t *testing.T) {
	const subject = "s/log/waiting"
	for _, by := range []time.Duration{year, -year} {
		for staying := range 3 {
			t.Run(fmt.Sprint(by, " ", staying), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					s, clock := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3), fault.NewClock(fault.NewFakeClock())
					s.Adjust = func(cfg *node.Config) {
						if cfg.Shards, cfg.Env.Clock = 1, clock; cfg.Name != "s4" {
							cfg.Kinds = []kind.Hosted{}
						}
					}
					caller := s.Found().Client()
					earlier := nodetest.Append("s/log/other", "earlier")
					earlier.QueueSeconds = 1
					_, err := caller.Send(t.Context(), earlier)
					require.NoError(t, err)
					var sent sync.WaitGroup
					for event, seconds := range map[string]uint32{"stale": 30, "fresh": 600} {
						sent.Go(func() {
							req := nodetest.Append(subject, event)
							req.QueueSeconds = seconds
							receipt, err := caller.Send(t.Context(), req)
							assert.NoError(t, err)
							assert.Equal(t, tesselv1.Status_QUEUED, receipt.Status)
						})
					}
					sent.Wait()
					// The followers have the last batch, and have yet to hear that it is committed.
					leaving := slices.Delete(s.Servers(), staying, staying+1)
					s.Kill(leaving...)
					clock.Jump(by)
					time.Sleep(time.Minute)
					s.Start(leaving...)
					time.Sleep(3 * time.Second)
					s.Start("s4")
					time.Sleep(15 * time.Second)
					require.Equal(t, []string{"fresh"}, slices.Collect(maps.Values(nodetest.Events(t, caller, subject))))
				})
			})
		}
	}
}

func TestAWrongClockIsReported(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, clocks := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3), wallClocks{}
		s.Adjust = func(cfg *node.Config) { cfg.Env.Clock = clocks.of(cfg.Name) }
		s.Found()
		clocks["s2"].Jump(-time.Hour)
		time.Sleep(3 * time.Second)
		require.Equal(t, []string{"s2: its clock is 1h0m0s behind the site's"}, s.Await("a status", func(*tesselv1.SiteStatus) bool { return true }).Problems)
		_, metrics := get(t, s, "http://s2:2/metrics")
		require.Contains(t, metrics, "tessel_clock_skew_seconds -3600\n")
		clocks["s2"].Jump(time.Hour)
		s.AwaitHealth()
	})
}

// logTrap calls a function when a server logs a message.
type logTrap struct {
	slog.Handler
	attrs  string
	spring func(message, attrs string)
}

func (logTrap) Enabled(context.Context, slog.Level) bool { return true }
func (h logTrap) WithAttrs(attrs []slog.Attr) slog.Handler {
	return logTrap{h.Handler, h.attrs + fmt.Sprint(attrs), h.spring}
}

func (h logTrap) Handle(_ context.Context, r slog.Record) error {
	h.spring(r.Message, h.attrs)
	return nil
}

// All clocks are right. The power is off for an hour, and the first leader is cut off before its first batch.
func TestAnOutageCountsThoughItsFirstLeaderFails(t *testing.T) {
	t.Run("control, it is cut off a second later", func(t *testing.T) { expiresThroughAnOutage(t, time.Second) })
	// By then its first append has arrived, and it has not had the answers.
	t.Run("it is cut off at once", func(t *testing.T) { expiresThroughAnOutage(t, 8*time.Millisecond) })
}

func expiresThroughAnOutage(t *testing.T, cutAfter time.Duration) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const subject = "s/log/waiting"
		s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
		var armed atomic.Bool
		var cutting sync.WaitGroup
		s.Adjust = func(cfg *node.Config) {
			if cfg.Shards = 1; cfg.Name != "s4" {
				cfg.Kinds = []kind.Hosted{}
			}
			name := cfg.Name
			cfg.Log = slog.New(logTrap{slog.DiscardHandler, "", func(message, attrs string) {
				if message == "leading" && strings.Contains(attrs, "group=0") && armed.Swap(false) {
					cutting.Go(func() {
						time.Sleep(cutAfter)
						s.Net.CutBoth(name, fault.Anyone)
					})
				}
			}})
		}
		caller := s.Found().Client()
		time.Sleep(time.Second)
		req := nodetest.Append(subject, "stale")
		req.RequestId, req.QueueSeconds = "short", 60
		receipt, err := caller.Send(t.Context(), req)
		require.NoError(t, err)
		require.Equal(t, tesselv1.Status_QUEUED, receipt.Status)

		all := s.Servers()
		s.Kill(all...)
		require.NoError(t, caller.Close())
		time.Sleep(time.Hour)
		for _, from := range all {
			for _, to := range all {
				s.Net.SetDelay(from, to, 5*time.Millisecond)
			}
		}
		armed.Store(true)
		s.Start(all...)
		time.Sleep(10 * time.Second)
		cutting.Wait()
		require.False(t, armed.Load())
		s.Net.HealAll()
		s.Start("s4")
		caller = s.Client()
		s.Await("the inbox to empty", func(*tesselv1.SiteStatus) bool { return describe(t, caller, subject).InboxCount == 0 })
		require.Empty(t, nodetest.Events(t, caller, subject), "it had a minute to live, an hour ago")
	})
}

func TestAClockThatIsAheadFiresNoTimerEarlyOverASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		var late []time.Duration
		k := tessel.Define[int]("alarm")
		ring := tessel.Command(k, "ring", func(_ *tessel.Decision, _ int, due time.Time) error {
			mu.Lock()
			defer mu.Unlock()
			late = append(late, time.Since(due))
			return nil
		})
		set := tessel.Command(k, "set", func(d *tessel.Decision, _ int, due time.Time) error {
			ring.Schedule(d, "bell", due, due)
			return nil
		})
		s, clocks := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3), wallClocks{}
		s.Adjust = func(cfg *node.Config) { cfg.Env.Clock, cfg.Kinds = clocks.of(cfg.Name), []kind.Hosted{k.Hosted()} }
		caller, due := s.Found().Client(), time.Now().Add(time.Minute)
		const subjects = 24
		for i := range subjects {
			_, _, err := set.Send(t.Context(), caller, fmt.Sprint("s/alarm/", i), due)
			require.NoError(t, err)
		}
		// s1 saves through s2 at once, but knows the time of s3 only to within that link's delay.
		clocks["s1"].Jump(year)
		s.Net.SetDelay("s1", "s3", 20*time.Millisecond)
		time.Sleep(2 * time.Minute)
		mu.Lock()
		defer mu.Unlock()
		require.Len(t, late, subjects)
		require.GreaterOrEqual(t, slices.Min(late), time.Duration(0))
		require.Less(t, slices.Max(late), time.Second)
	})
}
