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
	"github.com/tessel-freight/tessel/internal/host"
	"github.com/tessel-freight/tessel/internal/platform/knownbug"
)

// costly is a kind whose handlers each need 100 ms of one core, which they share in slices.
type costly struct {
	scripted
	*core
}

type core struct {
	taken   chan struct{}
	waiting atomic.Int32
}

func withOneCore(cfg *host.Config) {
	one := &core{taken: make(chan struct{}, 1)}
	cfg.Kinds[0].Kind, cfg.Cores = costly{core: one}, func() (count, waiting int) { return 1, int(one.waiting.Load()) }
}

func (k costly) New() kind.State { return costlyState{k.scripted.New(), k.core} }

type costlyState struct {
	kind.State
	*core
}

func (s costlyState) Decide(in *kind.Input, out *kind.Output) *tesselv1.Refusal {
	for range 10 {
		s.waiting.Add(1)
		s.taken <- struct{}{}
		s.waiting.Add(-1)
		time.Sleep(10 * time.Millisecond)
		<-s.taken
	}
	return s.State.Decide(in, out)
}

func TestMoreCostlyRequestsThanTheCoresCanRunAreRefusedInTime(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a", withOneCore)
		var requests []pending
		began := time.Now()
		for i := range 100 {
			requests = append(requests, a.begin(script{Note: "costly"}.to(fmt.Sprint(box, i))))
		}
		saved := 0
		for _, request := range requests {
			if receipt := request.wait(t); receipt.Status == tesselv1.Status_SAVED {
				saved++
			} else {
				require.EqualValues(t, refusal.Overloaded, receipt.Refusal.Code)
			}
		}
		require.GreaterOrEqual(t, saved, 28, "the core was idle")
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

func TestMoreLargeRequestsThanTheirShardCanSaveAreRefusedInTime(t *testing.T) {
	knownbug.Expect(t, "their server had given up on them")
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
		for _, request := range requests {
			request.wait(t)
		}
		require.Less(t, time.Since(began), 5*time.Second, "their server had given up on them")
	})
}
