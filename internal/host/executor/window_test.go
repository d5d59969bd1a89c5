package executor_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/platform/knownbug"
)

func between(r *rand.Rand, low, high time.Duration) time.Duration {
	return low + time.Duration(r.Int64N(int64(high-low)))
}

func TestASlowTailIsNotTakenForAQueue(t *testing.T) {
	for name, c := range map[string]struct {
		slowPercent, middlingPercent int
		low, high                    time.Duration
	}{
		"a wide tail":  {10, 0, 300 * time.Millisecond, 9 * time.Second},
		"a thin tail":  {5, 1, 6 * time.Second, 8 * time.Second},
		"a thick tail": {15, 1, 6 * time.Second, 8 * time.Second},
	} {
		for seed := range uint64(5) {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					random := rand.New(rand.NewPCG(seed, 0))
					to := newTarget(5000, func() time.Duration {
						switch n := random.IntN(100); {
						case n < c.slowPercent:
							return between(random, c.low, c.high)
						case n < c.slowPercent+c.middlingPercent:
							return 400 * time.Millisecond
						}
						return 10 * time.Millisecond
					})
					h, behind := newHost(t, to, timed), 0
					for i := range 4 * 120 {
						h.owe(1, 5)
						time.Sleep(time.Second / 4)
						if to.mu.Lock(); i >= 4*70 {
							behind = max(behind, 5*(i+1)-to.done-to.underWay)
						}
						to.mu.Unlock()
					}
					h.owed.Wait()
					t.Logf("%d behind", behind)
					require.Less(t, behind, 100, "calls had not started within 5 s")
				})
			})
		}
	}
}

// besideSlowOnes has a destination answer once, and then gives 500 slow ones backlogs.
// It runs a test that can time some calls to a sound one, by its number. The one that has answered is 0.
func besideSlowOnes(t *testing.T, test func(t *testing.T, timeCalls func(sound, calls int) time.Duration)) {
	synctest.Test(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 2))
		h := newHost(t, newTarget(5000, func() time.Duration { return between(random, 5500*time.Millisecond, 8*time.Second) }), timed)
		timeCalls := func(sound, calls int) time.Duration {
			to, began := &host{pool: h.pool, to: newTarget(5000, always(50*time.Millisecond)), destinations: 1000, subjects: 500 + sound}, time.Now()
			to.owe(1, calls)
			to.owed.Wait()
			return time.Since(began)
		}
		timeCalls(0, 1)
		h.destinations = 500
		h.owe(500, 5)
		defer h.owed.Wait()
		test(t, timeCalls)
	})
}

func TestHundredsOfSlowDestinationsDoNotHoldUpOneThatAnswersPromptly(t *testing.T) {
	besideSlowOnes(t, func(t *testing.T, timeCalls func(int, int) time.Duration) {
		for range 20 {
			time.Sleep(2 * time.Second)
			require.Less(t, timeCalls(0, 40), time.Second)
		}
	})
}

func TestANewDestinationGoesAheadOfThoseKnownToBeSlow(t *testing.T) {
	besideSlowOnes(t, func(t *testing.T, timeCalls func(int, int) time.Duration) {
		timeCalls(20, 1) // Each slow one has then had its first turn.
		for i := range 10 {
			require.Less(t, timeCalls(1+i, 1), timed.Timeout, "it waits for more than the next free turn")
		}
	})
}

func TestAFirstCallDoesNotWaitForThoseOfHundredsOfSlowDestinations(t *testing.T) {
	knownbug.Expect(t, "it waits for their turns")
	var took time.Duration
	besideSlowOnes(t, func(_ *testing.T, timeCalls func(int, int) time.Duration) { took = timeCalls(1, 1) })
	require.Less(t, took, time.Second, "it waits for their turns")
}

func TestQuickAnswersDoNotHideAnUnfairQueue(t *testing.T) {
	knownbug.Expect(t, "calls time out in the queue")
	var longest time.Duration
	synctest.Test(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 2))
		to := newTarget(1, func() time.Duration {
			if random.IntN(5) == 0 {
				return between(random, 390*time.Millisecond, 410*time.Millisecond)
			}
			return 0
		})
		to.unfair, to.transit = true, 3*time.Millisecond
		drain(t, to, timed, 1, 1000, 0)
		longest = to.longest
	})
	require.Less(t, longest, timed.Timeout, "calls time out in the queue")
}
