package host_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/reply"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/host"
	"github.com/tessel-freight/tessel/internal/platform/knownbug"
)

// costly is a kind whose handlers each need some slices of 10 ms of one core, which they share.
type costly struct {
	scripted
	*core
}

type core struct {
	taken   chan struct{}
	waiting atomic.Int32
	slices  int
}

func withOneCore(cost time.Duration) func(*host.Config) {
	one := &core{taken: make(chan struct{}, 1), slices: int(cost / (10 * time.Millisecond))}
	return func(cfg *host.Config) {
		cfg.Kinds[0].Kind, cfg.Cores = costly{core: one}, func() (count, waiting int) { return 1, int(one.waiting.Load()) }
	}
}

func (k costly) New() kind.State { return costlyState{k.scripted.New(), k.core} }

type costlyState struct {
	kind.State
	*core
}

func (s costlyState) Decide(in *kind.Input, out *kind.Output) *tesselv1.Refusal {
	if strings.Contains(string(in.Data), "cheap") {
		return s.State.Decide(in, out)
	}
	for range s.slices {
		s.waiting.Add(1)
		s.taken <- struct{}{}
		s.waiting.Add(-1)
		time.Sleep(10 * time.Millisecond)
		<-s.taken
	}
	return s.State.Decide(in, out)
}

func savedOrOverloaded(t *testing.T, requests []pending) (saved int) {
	for _, request := range requests {
		if receipt := request.wait(t); receipt.Status == tesselv1.Status_SAVED {
			saved++
		} else {
			require.EqualValues(t, refusal.Overloaded, receipt.Refusal.Code)
		}
	}
	return saved
}

func TestMoreCostlyRequestsThanTheCoresCanRunAreRefusedInTime(t *testing.T) {
	for cost, least := range map[time.Duration]int{100 * time.Millisecond: 28, 700 * time.Millisecond: 2, 1200 * time.Millisecond: 2} {
		t.Run(cost.String(), func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				a := s.start("a", withOneCore(cost))
				var requests []pending
				began := time.Now()
				for i := range 100 {
					requests = append(requests, a.begin(script{Note: "costly"}.to(fmt.Sprint(box, i))))
				}
				require.GreaterOrEqual(t, savedOrOverloaded(t, requests), least, "the core was idle")
				require.Less(t, time.Since(began), 5*time.Second, "their server had given up on them")
			})
		})
	}
}

func TestASubjectWhoseRequestsAreCheapDoesNotStarveBesideCostlyOnesThatLookAlike(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a", withOneCore(1200*time.Millisecond))
		a.save(other, script{Note: "cheap"})
		var flood []pending
		for round := range 10 {
			for i := range 20 {
				flood = append(flood, a.begin(script{Note: "heavy"}.to(fmt.Sprint(box, round, "-", i))))
			}
			time.Sleep(time.Second)
			began := time.Now()
			a.save(other, script{Note: "cheap"})
			require.Less(t, time.Since(began), 100*time.Millisecond)
		}
		savedOrOverloaded(t, flood)
	})
}

func TestASubjectsFirstCheapRequestDoesNotWaitBehindCostlyOnesThatLookAlike(t *testing.T) {
	knownbug.Expect(t, "it waited with the flood")
	run(t, func(t *testing.T, s *site) {
		a := s.start("a", withOneCore(1200*time.Millisecond))
		var flood []pending
		for i := range 20 {
			flood = append(flood, a.begin(script{Note: "heavy"}.to(fmt.Sprint(box, i))))
		}
		time.Sleep(time.Second)
		began := time.Now()
		saved := savedOrOverloaded(t, []pending{a.begin(script{Note: "cheap"}.to(other))})
		took := time.Since(began)
		savedOrOverloaded(t, flood)
		require.True(t, saved == 1 && took < 100*time.Millisecond, "it waited with the flood")
	})
}

func TestCostlyRequestsForSubjectsThatHadCheapOnesAreRefusedInTime(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a", withOneCore(700*time.Millisecond))
		for i := range 100 {
			a.save(fmt.Sprint(box, i), script{Note: "cheap"})
		}
		var requests []pending
		began := time.Now()
		for i := range 100 {
			requests = append(requests, a.begin(script{Note: "heavy"}.to(fmt.Sprint(box, i))))
		}
		require.GreaterOrEqual(t, savedOrOverloaded(t, requests), 2, "the core was idle")
		require.Less(t, time.Since(began), 5*time.Second, "their server had given up on them")
	})
}

func TestFullCoresHoldBackOnlyLikeRequestsAndOnlyBehindYoungHandlers(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a", func(cfg *host.Config) { cfg.Cores = func() (count, waiting int) { return 1, 100 } })
		for i := range 100 {
			a.begin(script{Sleep: 20 * time.Second, Note: strings.Repeat("x", 1000)}.to(fmt.Sprint(box, i)))
		}
		time.Sleep(50 * time.Millisecond)
		began := time.Now()
		a.save(other, script{})
		require.Less(t, time.Since(began), 20*time.Millisecond, "a smaller request waited")

		time.Sleep(5 * time.Second)
		began = time.Now()
		a.save(other, script{Note: strings.Repeat("x", 1000)})
		require.Less(t, time.Since(began), 20*time.Millisecond, "handlers that hang shut a like request out")
		pass(20 * time.Second)
	})
}

// sluggish stands for a goroutine that loses its core as it hands a step on.
type sluggish struct {
	host.Cluster
	stalls atomic.Int32
}

func (c *sluggish) Propose(shard uint32, commands [][]byte, done func([]*pb.Result)) {
	if c.stalls.Add(-1) >= 0 {
		time.Sleep(time.Second)
	}
	c.Cluster.Propose(shard, commands, done)
}

func TestCheapRequestsThatWaitToHandOnTheirStepsHoldBackNoLikeOne(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		const shards, stalled = 8, 4
		cluster := new(sluggish)
		a := s.start("a", withFullCores, func(cfg *host.Config) { cluster.Cluster, cfg.Cluster, cfg.Shards = cfg.Cluster, cluster, shards })
		var ids [shards]string
		for i := range 200 {
			ids[subject.Shard(fmt.Sprint(box, i), shards)] = fmt.Sprint(box, i)
		}
		for _, id := range ids {
			a.save(id, script{})
		}
		// Two that sleep in one shard give the host a helper.
		for i, found := 200, 0; found < 2; i++ {
			if id := fmt.Sprint(box, i); subject.Shard(id, shards) == shards-1 {
				a.begin(script{Sleep: 2 * time.Second, Note: strings.Repeat("x", 1000)}.to(id))
				found++
			}
		}
		pass(50 * time.Millisecond)

		cluster.stalls.Store(stalled)
		for _, id := range ids[:stalled] {
			a.begin(script{}.to(id))
			pass(5 * time.Millisecond)
		}
		began := time.Now()
		a.save(ids[stalled], script{})
		require.Less(t, time.Since(began), 20*time.Millisecond)
		pass(2 * time.Second)
	})
}

func TestCheapRequestsThatWaitToHandOnRepliesHoldBackNoLikeOne(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a", withFullCores)
		a.save(other, script{})
		var repeats []*tesselv1.SendRequest
		for i := range 8 {
			repeats = append(repeats, script{}.to(fmt.Sprint(box, i)))
			a.send(repeats[i].CloneVT())
		}
		for _, repeat := range repeats {
			// A repeat is answered in the turn of the request behind it, before that one's handler.
			repeat.Retry = true
			a.Offer(0, []*tesselv1.SendRequest{repeat, script{}.to(repeat.Subject)}, &slowReceiver{})
			pass(5 * time.Millisecond)
		}
		began := time.Now()
		a.save(other, script{})
		require.Less(t, time.Since(began), 20*time.Millisecond)
		pass(2 * time.Second)
	})
}

func withFullCores(cfg *host.Config) { cfg.Cores = func() (count, waiting int) { return 1, 100 } }

// slowReceiver stands for a goroutine that loses its core as it hands the first reply on.
type slowReceiver struct{ stalled atomic.Bool }

func (r *slowReceiver) Receive([]reply.Reply) {
	if !r.stalled.Swap(true) {
		time.Sleep(time.Second)
	}
}

func TestMoreLargeRequestsThanTheirShardCanSaveAreRefusedInTime(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		a.refuse.Store(new(func(c *pb.Command) *pb.Result {
			time.Sleep(time.Duration(c.SizeVT()) * time.Microsecond)
			return nil
		}))
		var requests []pending
		began := time.Now()
		for i := range 100 {
			requests = append(requests, a.begin(script{Note: strings.Repeat("x", 100_000)}.to(fmt.Sprint(box, i))))
		}
		require.GreaterOrEqual(t, savedOrOverloaded(t, requests), 15, "the shard was idle")
		require.Less(t, time.Since(began), 5*time.Second, "their server had given up on them")
	})
}
