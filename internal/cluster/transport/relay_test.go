package transport_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/sim/fault"
)

func TestPartialCutIsRelayed(t *testing.T) {
	for name, cut := range map[string]func(*site){
		"both ways":      func(s *site) { s.CutBoth("a", "b") },
		"from lower":     func(s *site) { s.Cut("a", "b") },
		"to lower":       func(s *site) { s.Cut("b", "a") },
		"one relay left": func(s *site) { s.CutBoth("a", "b"); s.CutBoth("a", "c"); s.CutBoth("b", "d") },
	} {
		t.Run(name, func(t *testing.T) {
			linked(t, []string{"a", "b", "c", "d", "e"}, func(s *site, n []*node) {
				a, b := n[0], n[1]
				cut(s)
				sleep(3 * time.Second)
				s.requireDelivery(a, "b", b)
				s.requireDelivery(b, "a", a)
				stream, err := a.Dial(s.t.Context(), "b")
				require.NoError(s.t, err)
				requireEcho(s.t, stream)

				s.HealAll()
				sleep(200 * ms)
				direct := a.peer("b").Generation
				for _, relay := range []string{"c", "d", "e"} {
					s.PowerOff(relay)
				}
				sleep(time.Second)
				require.Equal(s.t, direct, a.peer("b").Generation)
				require.False(s.t, a.told("b", silent) || b.told("a", silent))
			})
		})
	}
}

func TestWorkerReachesAServerThroughAnother(t *testing.T) {
	for _, name := range []string{"0-worker", "worker"} { // either end may be the one that chooses
		linked(t, pair, func(s *site, n []*node) {
			worker := s.start(name)
			sleep(100 * ms)
			s.Cut("a", name)
			sleep(time.Second)
			require.False(s.t, n[0].told(name, silent) || worker.told("a", silent))
			s.requireDelivery(n[0], name, worker)
		})
	}
}

func TestRelayDoesNotHideASilence(t *testing.T) {
	linked(t, trio, func(s *site, n []*node) {
		s.CutBoth("a", "b")
		sleep(time.Second)
		s.CutBoth("b", fault.Anyone)
		sleep(370 * ms)
		require.True(s.t, n[0].Silent("b") && n[2].Silent("b"))
		s.HealBoth("b", fault.Anyone)
		sleep(time.Second)
		s.requireDelivery(n[0], "b", n[1])
	})
}
