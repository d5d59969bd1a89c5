package transport_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestADirectWayThatKeepsStallingIsShunnedAndThenTriedAgain(t *testing.T) {
	linked(t, trio, func(s *site, n []*node) {
		a, b := n[0], n[1]
		changes, last := 0, a.peer("b").Generation
		pass := func(span time.Duration) {
			for range span / (10 * ms) {
				sleep(10 * ms)
				if now := a.peer("b").Generation; now != last {
					changes, last = changes+1, now
				}
			}
		}
		for range 100 {
			s.CutBoth("a", "b")
			pass(200 * ms)
			s.HealBoth("a", "b")
			pass(100 * ms)
		}
		s.t.Log("changes of link:", changes)
		require.Less(s.t, changes, 15)

		pass(time.Minute)
		before := changes
		s.PowerOff("c")
		pass(time.Second)
		require.Equal(s.t, before, changes, "the link should be direct again")
		require.False(s.t, a.told("b", silent) || b.told("a", silent))
	})
}

func TestAShunnedWayIsTakenWhenTheRelayFails(t *testing.T) {
	linked(t, trio, func(s *site, n []*node) {
		for range 3 {
			s.CutBoth("a", "b")
			sleep(200 * ms)
			s.HealBoth("a", "b")
			sleep(200 * ms)
		}
		relayed := n[0].peer("b").Generation
		s.PowerOff("c")
		sleep(200 * ms)
		require.Greater(s.t, n[0].peer("b").Generation, relayed)
		s.requireDelivery(n[0], "b", n[1])
		require.False(s.t, n[0].told("b", silent) || n[1].told("a", silent))
	})
}
