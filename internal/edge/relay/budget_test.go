package relay

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tessel-freight/tessel/internal/edge/uplink"
)

func lineOf(b *budget, count int) (links []*account) {
	for range count {
		l := &account{tell: func(int) {}}
		b.want(l, true)
		links = append(links, l)
	}
	return links
}

// settle reviews a budget whose latency depends on the credit that is out, and returns the range that it keeps to.
func settle(b *budget, latency func(out int) time.Duration) (least, most int) {
	least = maxCredits
	for review := range 400 {
		for _, l := range slices.Clone(b.line) {
			for range l.granted {
				b.spend(l)
				b.measure(latency(b.out))
			}
		}
		b.review()
		for _, l := range slices.Clone(b.line) {
			for l.spent > 0 {
				b.repay(l)
			}
		}
		if review >= 200 {
			least, most = min(least, b.limit), max(most, b.limit)
		}
	}
	return least, most
}

func TestCreditFollowsLatency(t *testing.T) {
	for name, calm := range map[string]time.Duration{"a fast disk": time.Millisecond, "a slow disk": 40 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			b := newBudget()
			lineOf(b, 100)
			// Beyond 20 uploads at once, each adds a millisecond.
			least, most := settle(b, func(out int) time.Duration { return calm + time.Duration(max(0, out-20))*time.Millisecond })
			require.GreaterOrEqual(t, least, 15)
			require.LessOrEqual(t, most, 40)
		})
	}
}

func TestLatencyThatIsNotTheStormsDoesNotStarveIt(t *testing.T) {
	b := newBudget()
	lineOf(b, 100)
	settle(b, func(int) time.Duration { return time.Millisecond })
	least, _ := settle(b, func(int) time.Duration { return 50 * time.Millisecond })
	require.Equal(t, maxCredits, least)
}

func TestTheFirstInLineGoFirstAndNoCreditLeaks(t *testing.T) {
	b := newBudget()
	b.limit = tractorCredits
	links := lineOf(b, 3)
	require.Equal(t, []int{tractorCredits, 0, 0}, []int{links[0].granted, links[1].granted, links[2].granted})
	require.True(t, b.spend(links[0]))
	b.leave(links[0])
	require.Equal(t, tractorCredits-1, links[1].granted)
	require.False(t, b.spend(links[0]))
	b.want(links[0], true)
	b.repay(links[0])
	b.want(links[1], false)
	require.Equal(t, tractorCredits, links[2].granted)
	b.leave(links[2])
	require.Zero(t, b.out)
}

func TestAShortBacklogWaitsForNoLongOne(t *testing.T) {
	b := newBudget()
	links := lineOf(b, 10)
	short, uploads := links[9], 0
	for sent := 0; sent < 2*tractorCredits; {
		for _, l := range links {
			for l.granted > 0 {
				b.spend(l)
				b.repay(l)
				if uploads++; l == short {
					sent++
				}
				require.LessOrEqual(t, uploads, 2*tractorCredits*len(links)+minCredits)
			}
		}
	}
}

func TestSlowTractorsAtTheFrontStarveNoOthers(t *testing.T) {
	b := newBudget()
	links := lineOf(b, 4)
	slow, fast := links[:3], links[3]
	for review := 0; fast.granted == 0; review++ {
		require.Less(t, review, 100, "the fast tractor has no credit")
		b.review()
	}
	// What was on its way still counts once it has come.
	for _, l := range slow {
		require.True(t, b.spend(l))
		b.repay(l)
	}
	require.Equal(t, minCredits, fast.granted)
	for _, l := range links {
		b.leave(l)
		require.False(t, b.spend(l))
	}
	require.Zero(t, b.out)
}

// syncTime plays a storm in which a credit is good for ten uploads a review, and returns how long it took and the most credit that was out.
func syncTime(backlog uint64, latency func(review, out int) time.Duration) (took time.Duration, most int) {
	b := newBudget()
	b.calm = time.Millisecond
	links := lineOf(b, 200)
	for _, l := range links {
		b.hear(l, backlog)
	}
	for review := 0; len(b.line) > 0 && took < time.Hour; review++ {
		for range 10 {
			for _, l := range links {
				for range l.granted {
					b.spend(l)
				}
			}
			for _, l := range links {
				for range l.spent {
					b.repay(l)
					b.want(l, l.backlog > 0)
				}
			}
		}
		b.measure(latency(review, b.out))
		b.review()
		took, most = took+uplink.Beat, max(most, b.out)
	}
	return took, most
}

func TestAStormEndsInTimeThoughWaitsVaryForOtherReasons(t *testing.T) {
	// Every third review is calm. With two credits it would take 100 s, and with six 33.
	took, most := syncTime(100*uplink.CreditBytes, func(review, _ int) time.Duration { return time.Duration(1+review%3*8) * time.Millisecond })
	require.InDelta(t, syncAim.Seconds(), took.Seconds(), 5)
	require.LessOrEqual(t, most, 10)
}

func TestAStormThatHoldsCommandsUpIsLateInstead(t *testing.T) {
	took, most := syncTime(400*uplink.CreditBytes, func(_, out int) time.Duration { return time.Duration(1+max(0, out-4)*5) * time.Millisecond })
	require.Greater(t, took, 2*syncAim)
	require.LessOrEqual(t, most, 10)
}

func TestAStormEndsInTimeOnMachinesThatOftenStall(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	took, _ := syncTime(400*uplink.CreditBytes, func(int, int) time.Duration {
		return time.Duration((5 + 50*random.ExpFloat64()) * float64(time.Millisecond))
	})
	require.Less(t, took, 2*syncAim)
}
