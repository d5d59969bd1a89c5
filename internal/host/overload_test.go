package host_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/host"
	"github.com/tessel-freight/tessel/internal/platform/knownbug"
)

// costly is a kind whose handlers each need 100 ms of one core, which they share in slices.
type costly struct {
	scripted
	core chan struct{}
}

func (k costly) New() kind.State { return costlyState{k.scripted.New(), k.core} }

type costlyState struct {
	kind.State
	core chan struct{}
}

func (s costlyState) Decide(in *kind.Input, out *kind.Output) *tesselv1.Refusal {
	for range 10 {
		s.core <- struct{}{}
		time.Sleep(10 * time.Millisecond)
		<-s.core
	}
	return s.State.Decide(in, out)
}

func TestMoreCostlyRequestsThanTheCoresCanRunAreRefusedInTime(t *testing.T) {
	knownbug.Expect(t, "their server had given up on them")
	run(t, func(t *testing.T, s *site) {
		a := s.start("a", func(cfg *host.Config) { cfg.Kinds[0].Kind = costly{core: make(chan struct{}, 1)} })
		var requests []pending
		began := time.Now()
		for i := range 100 {
			requests = append(requests, a.begin(script{Note: "costly"}.to(fmt.Sprint(box, i))))
		}
		for _, request := range requests {
			request.wait(t)
		}
		require.Less(t, time.Since(began), 5*time.Second, "their server had given up on them")
	})
}
