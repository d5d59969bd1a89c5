package node_test

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// timedLoad sends 200 requests a second to 60 subjects, whether or not earlier ones were answered.
type timedLoad struct {
	tasks *syncx.Group

	mu      sync.Mutex
	timings []*timing
}

type timing struct{ began, saved time.Time }

func startTimedLoad(t *testing.T, c *client.Client, padding int) *timedLoad {
	tasks := syncx.NewGroup()
	l := &timedLoad{tasks: tasks}
	data := pb.Encode(&tesselv1.Append{Events: []*tesselv1.Event{{Type: "e", Data: bytes.Repeat([]byte("1"), 1+padding)}}})
	t.Cleanup(tasks.Stop)
	tasks.Go(func(ctx context.Context) {
		for n := 0; syncx.Sleep(ctx, 5*time.Millisecond); n++ {
			tasks.Go(func(ctx context.Context) {
				timed := &timing{began: time.Now()}
				l.mu.Lock()
				l.timings = append(l.timings, timed)
				l.mu.Unlock()
				if _, err := c.Send(ctx, &tesselv1.SendRequest{Subject: fmt.Sprint("s/log/timed", n%60), Command: "append.proto", Data: data}); err == nil {
					l.mu.Lock()
					defer l.mu.Unlock()
					timed.saved = time.Now()
				}
			})
		}
	})
	time.Sleep(time.Second)
	return l
}

// measure times the requests of the coming span, and returns a second after it. One that is not saved by then has waited until then.
func (l *timedLoad) measure(span time.Duration) (p99, longest time.Duration) {
	from := time.Now()
	time.Sleep(span + time.Second)
	l.mu.Lock()
	defer l.mu.Unlock()
	var waits []time.Duration
	for _, timed := range l.timings {
		if at := timed.began.Sub(from); at >= 0 && at < span {
			waits = append(waits, cmp.Or(timed.saved, time.Now()).Sub(timed.began))
		}
	}
	slices.Sort(waits)
	return waits[len(waits)*99/100], waits[len(waits)-1]
}

func (s *sickSite) delay(name string, by time.Duration) { s.Net.SetDelay(name, fault.Anyone, by) }

// keepStalling cuts a link for 100 to 300 ms at a time, with gaps of up to twice the mean.
func keepStalling(s *nodetest.Site, tasks *syncx.Group, a, b string, meanGap time.Duration) {
	random := rand.New(rand.NewPCG(uint64(a[len(a)-1]), uint64(b[len(b)-1])))
	tasks.Go(func(ctx context.Context) {
		for syncx.Sleep(ctx, time.Duration(random.Int64N(int64(2*meanGap)))) {
			s.Net.CutBoth(a, b)
			syncx.Sleep(ctx, time.Duration(100+random.IntN(200))*time.Millisecond)
			s.Net.HealBoth(a, b)
		}
	})
}

// limp is a way for s1 to be slow. It lasts until its tasks stop.
type limp struct {
	begin  func(*sickSite, *syncx.Group)
	reason string
	// avoidedAfter is when the site's p99 must be back.
	avoidedAfter time.Duration
	// mayBeFenced says that the server falls quiet for long enough to be a suspect.
	mayBeFenced bool
}

var limps = map[string]limp{
	"late packets": {func(s *sickSite, tasks *syncx.Group) {
		s.delay("s1", 40*time.Millisecond)
		tasks.Go(func(ctx context.Context) { <-ctx.Done(); s.delay("s1", 0) })
	}, "round trips to it take 4", 2 * time.Second, false},
	"lost packets": {func(s *sickSite, tasks *syncx.Group) {
		s.Net.SetFlaws("s1", fault.Flaws{Loss: 0.1})
		tasks.Go(func(ctx context.Context) { <-ctx.Done(); s.Net.SetFlaws("s1", fault.Flaws{}) })
	}, "", 2 * time.Second, true},
	"stalling links": {func(s *sickSite, tasks *syncx.Group) {
		for _, other := range append(s.Servers()[1:], "client") {
			keepStalling(s.Site, tasks, "s1", other, 200*time.Millisecond)
		}
	}, "round trips to it take", 5 * time.Second, false},
	"slow flushes": {func(s *sickSite, tasks *syncx.Group) {
		s.stall(30*time.Millisecond, "s1")
		tasks.Go(func(ctx context.Context) { <-ctx.Done(); s.stall(0, "s1") })
	}, "its flushes take 30ms", 2 * time.Second, false},
}

func TestASiteRoutesAroundASlowServer(t *testing.T) {
	longtest.Only(t)
	for name, limp := range limps {
		for _, servers := range []int{3, 5} {
			t.Run(fmt.Sprint(name, " on ", servers), func(t *testing.T) { routeAround(t, servers, limp) })
		}
	}
}

func routeAround(t *testing.T, servers int, limp limp) {
	inSickSite(t, servers, func(t *testing.T, s *sickSite) {
		s.stall(time.Millisecond, s.Servers()...)
		checked, load, faults := s.StartLoad(12, time.Second), startTimedLoad(t, s.Client(), 0), syncx.NewGroup()
		defer faults.Stop()
		calm, _ := load.measure(time.Second)
		limp.begin(s, faults)
		time.Sleep(limp.avoidedAfter)
		p99, longest := load.measure(3 * time.Second)
		t.Logf("p99: %v when calm, and %v from %v on; longest wait: %v", calm, p99, limp.avoidedAfter, longest)
		require.Less(t, p99, 2*calm)
		require.Len(t, s.Await("a warning", warns("s1 is slow, so it has given up its work: "+limp.reason)).Warnings, 1)

		faults.Stop()
		load.tasks.Stop()
		status := s.Await("its return to work", func(status *tesselv1.SiteStatus) bool { return nodetest.Host(status, "s1").Leads > 0 })
		require.Empty(t, status.Warnings)
		if !limp.mayBeFenced {
			require.Zero(t, nodetest.Host(status, "s1").FencedWrites, "its subjects should leave by planned moves")
		}
		checked.Verify()
	})
}

// A run of lost packets is as silent as a crash, so about two tries in three end in a fence.
func TestAServerThatLosesPacketsMayBeFencedAndLosesNothing(t *testing.T) {
	for try := range 3 {
		t.Run(fmt.Sprint(try), func(t *testing.T) {
			inSickSite(t, 3, func(_ *testing.T, s *sickSite) {
				s.stall(time.Millisecond, s.Servers()...)
				checked, faults := s.StartLoad(24, 20*time.Millisecond), syncx.NewGroup()
				defer faults.Stop()
				time.Sleep(time.Second)
				limps["lost packets"].begin(s, faults)
				s.Await("its shards to leave", func(status *tesselv1.SiteStatus) bool { return nodetest.Host(status, "s1").GetLeads() == 0 })
				time.Sleep(time.Second)
				faults.Stop()
				checked.Verify()
			})
		})
	}
}

func TestASiteThatIsSlowAllOverShedsNoServer(t *testing.T) {
	longtest.Only(t)
	for name, slow := range map[string]func(*sickSite){
		"round trips of 20 ms": func(s *sickSite) { s.delay(fault.Anyone, 10*time.Millisecond) },
		"flushes of 30 ms":     func(s *sickSite) { s.stall(30*time.Millisecond, s.Servers()...) },
	} {
		t.Run(name, func(t *testing.T) {
			inSickSite(t, 5, func(t *testing.T, s *sickSite) {
				s.stall(time.Millisecond, s.Servers()...)
				startTimedLoad(t, s.Client(), 0)
				slow(s)
				time.Sleep(8 * time.Second)
				status := s.AwaitHealth()
				require.Empty(t, status.Warnings)
				for _, host := range status.Hosts {
					require.Zero(t, host.HandedOver, host.Name)
				}
			})
		})
	}
}

func TestASlowServerKeepsItsWorkWhileTheSiteCannotSpareIt(t *testing.T) {
	inSickSite(t, 3, func(t *testing.T, s *sickSite) {
		load := s.StartLoad(12, 200*time.Millisecond)
		s.delay("s1", 40*time.Millisecond)
		s.Await("a warning", warns("s1 is slow"))
		_, page := get(t, s.Site, "http://s1:2/metrics")
		require.Contains(t, page, "\ntessel_server_slow 1\n")
		code, _ := get(t, s.Site, "http://s1:2/readyz")
		require.Equal(t, http.StatusServiceUnavailable, code)

		s.setFree(nearlyFull, "s2")
		s.Await("s1 to work again", func(status *tesselv1.SiteStatus) bool {
			return nodetest.Host(status, "s1").Leads > 0 && len(status.Warnings) == 0
		})
		load.Verify()
	})
}

func TestAServerOnProbationMakesWayForOneThatIsSlowNow(t *testing.T) {
	inSickSite(t, 3, func(t *testing.T, s *sickSite) {
		s.stall(time.Millisecond, s.Servers()...)
		checked, load := s.StartLoad(12, time.Second), startTimedLoad(t, s.Client(), 0)
		calm, _ := load.measure(time.Second)
		s.delay("s1", 40*time.Millisecond)
		s.Await("a warning", warns("s1 is slow"))
		s.delay("s1", 0)
		s.stall(30*time.Millisecond, "s2")
		time.Sleep(4 * time.Second)
		p99, _ := load.measure(2 * time.Second)
		require.Less(t, p99, 2*calm)
		status := s.Await("another warning", warns("s2 is slow"))
		require.Zero(t, nodetest.Host(status, "s1").Leads, "it has yet to prove itself")
		checked.Verify()
	})
}
