package executor_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/kind"
)

func between(r *rand.Rand, low, high time.Duration) time.Duration {
	return low + time.Duration(r.Int64N(int64(high-low)))
}

// besideSlowOnes has a destination answer once, and then gives 500 slow ones backlogs.
// It runs a test that can time some calls to a sound one, by its number. The one that has answered is 0.
func besideSlowOnes(t *testing.T, test func(t *testing.T, timeCalls func(sound, calls int) time.Duration)) {
	synctest.Test(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 2))
		h := newHost(t, newTarget(5000, func() time.Duration { return between(random, 5500*time.Millisecond, 8*time.Second) }), separate)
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
			require.Less(t, timeCalls(0, 10), time.Second)
		}
	})
}

// timeCall times one call to a destination of its own.
func (h *host) timeCall(to *target) time.Duration {
	own, began := &host{pool: h.pool, to: to, destinations: 5000, subjects: 4000}, time.Now()
	own.owe(1, 1)
	own.owed.Wait()
	return time.Since(began)
}

// behindAt400 owes 20 calls a second to 400 destinations that have no queue, and returns the most that waited after the first 30 s.
// Before that, one of them answers at once and then as usual.
func behindAt400(t *testing.T, low, high time.Duration) (behind int) {
	synctest.Test(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 2))
		to := newTarget(5000, func() time.Duration { return between(random, low, high) })
		h := newHost(t, to, separate)
		h.timeCall(newTarget(1, always(time.Millisecond)))
		h.timeCall(newTarget(1, always(high)))
		h.destinations = 400
		for i := range 4 * 90 {
			h.owe(5, 1)
			time.Sleep(time.Second / 4)
			if to.mu.Lock(); i >= 4*30 {
				behind = max(behind, 5*(i+1)-to.done-to.underWay)
			}
			to.mu.Unlock()
		}
		h.owed.Wait()
	})
	t.Logf("%d behind", behind)
	return behind
}

func TestQuickAnswersDoNotThrottleDestinationsThatAreSlowByNature(t *testing.T) {
	for _, ms := range [][2]time.Duration{{3500, 4500}, {5500, 6500}, {1000, 8000}} {
		t.Run(fmt.Sprint(int(ms[0])), func(t *testing.T) {
			require.Less(t, behindAt400(t, ms[0]*time.Millisecond, ms[1]*time.Millisecond), 100, "calls had not started within 5 s")
		})
	}
}

func TestDestinationsThatAreSlowByNatureHideNoQueueOfOthers(t *testing.T) {
	for _, after := range []time.Duration{time.Second, 4 * time.Second, time.Minute} {
		t.Run(after.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				gateway, cranes := newTarget(4, always(100*time.Millisecond)), newTarget(5000, always(6*time.Second))
				hosts := []*host{newHost(t, gateway, timed), newHost(t, gateway, timed), newHost(t, gateway, timed)}
				for _, h := range hosts {
					slow := &host{pool: h.pool, to: cranes, destinations: 5000, subjects: 4000}
					slow.owe(15, 1)
				}
				time.Sleep(after)
				for range 600 {
					for _, h := range hosts {
						h.destinations = 400
						h.owe(1, 1)
					}
					time.Sleep(time.Millisecond)
				}
				for _, h := range hosts {
					h.owed.Wait()
				}
				t.Logf("the longest call took %v", gateway.longest)
				require.Less(t, gateway.longest, timed.Timeout, "calls time out in the gateway")
			})
		})
	}
}

func TestQuickAnswersDoNotHideAnUnfairQueue(t *testing.T) {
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
		drain(t, to, usual, 1, 1000, 0)
		longest = to.longest
	})
	require.Less(t, longest, usual.Timeout, "calls time out in the queue")
}

func TestAFirstCallAmidThoseOfHundredsOfSlowDestinationsDoesNotWait(t *testing.T) {
	var took time.Duration
	synctest.Test(t, func(t *testing.T) {
		h := newHost(t, newTarget(5000, always(7*time.Second)), separate)
		h.destinations = 500
		h.owe(250, 1)
		time.AfterFunc(time.Millisecond, func() { h.owe(250, 1) })
		took = h.timeCall(newTarget(1, always(time.Millisecond)))
		h.owed.Wait()
	})
	require.Less(t, took, time.Second, "it waits for their turns")
}

// burstInTurn gives three hosts a burst for 200 destinations, one after another, and returns the longest call.
func burstInTurn(t *testing.T, apart time.Duration, gateway func() *target) (longest time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		to := gateway()
		hosts := []*host{newHost(t, to, usual), newHost(t, to, usual), newHost(t, to, usual)}
		for _, h := range hosts {
			h.destinations = 200
			h.owe(200, 2)
			time.Sleep(apart)
		}
		for _, h := range hosts {
			h.owed.Wait()
		}
		t.Logf("%d at once, and the longest call took %v", to.most, to.longest)
		longest = to.longest
	})
	return longest
}

func TestHostsThatBeginBehindEachOthersCallsStayWithinAGatewaysTimeout(t *testing.T) {
	longest := burstInTurn(t, 10*time.Millisecond, func() *target { return newTarget(1, always(60*time.Millisecond)) })
	require.Less(t, longest, usual.Timeout, "calls time out in the gateway")
}

func TestDestinationsBehindAnUnfairGatewayStayWithinItsTimeout(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	longest := burstInTurn(t, 0, func() *target {
		to := newTarget(1, func() time.Duration { return between(random, 22*time.Millisecond, 28*time.Millisecond) })
		to.unfair = true
		return to
	})
	require.Less(t, longest, usual.Timeout, "calls time out in the gateway")
}

// lastBehind owes 50 calls a second, of which a tenth take 8 s, and returns the last second in which a second's worth waited.
func lastBehind(t *testing.T) (last int) {
	synctest.Test(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 0))
		to := newTarget(5000, func() time.Duration {
			if random.IntN(10) == 0 {
				return 8 * time.Second
			}
			return 20 * time.Millisecond
		})
		h := newHost(t, to, kind.Limits{Timeout: usual.Timeout, MinCalls: 64})
		for second := range 30 {
			h.owe(10, 5)
			time.Sleep(time.Second)
			if to.mu.Lock(); 50*second >= to.done+to.underWay {
				last = second
			}
			to.mu.Unlock()
		}
		h.owed.Wait()
	})
	return last
}

func TestAColdHostSoonKeepsUpWithASlowTail(t *testing.T) {
	require.Less(t, lastBehind(t), 10, "calls wait for a target that has room")
}

func TestASlowTailThatIsAllThatIsUnderWayKeepsOutNoQuickCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		quick, slow := newTarget(5000, always(20*time.Millisecond)), newTarget(5000, always(8*time.Second))
		h := newHost(t, quick, kind.Limits{})
		tail := &host{pool: h.pool, to: slow}
		h.owe(100, 20)
		h.owed.Wait()
		tail.owe(20, 1)
		defer tail.owed.Wait()
		for range 3 {
			began := time.Now()
			h.owe(10, 5)
			h.owed.Wait()
			require.Less(t, time.Since(began), 100*time.Millisecond)
			time.Sleep(600 * time.Millisecond)
		}
	})
}

func TestAStreamOfNewDestinationsDoesNotShutOutThoseThatWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway := newTarget(1, always(400*time.Millisecond))
		h := newHost(t, gateway, kind.Limits{Timeout: 20 * time.Second})
		h.destinations = 1000
		crowd := &host{pool: h.pool, to: &target{workers: gateway.workers, takes: gateway.takes}, destinations: 2000, subjects: 1000}
		crowd.owe(100, 1)
		for range 600 {
			h.owe(1, 1)
			time.Sleep(400 * time.Millisecond)
		}
		crowd.to.mu.Lock()
		done := crowd.to.done
		crowd.to.mu.Unlock()
		crowd.owed.Wait()
		h.owed.Wait()
		require.Equal(t, 100, done)
	})
}

// The gateway is one host's third of 13 calls a second.
func TestDestinationsThatAreSlowByNatureHideNoQueueAtASlowGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHost(t, newTarget(1, always(230*time.Millisecond)), usual)
		cranes := &host{pool: h.pool, to: newTarget(5000, always(6*time.Second)), destinations: 5000, subjects: 4000}
		cranes.owe(15, 1)
		cranes.owed.Wait()
		h.destinations = 400
		h.owe(300, 1)
		h.owed.Wait()
		require.Less(t, h.to.longest, usual.Timeout, "calls time out in the gateway")
	})
}

func TestAStretchOfOtherHostsCallsInAGatewayIsNoStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHost(t, newTarget(1, always(180*time.Millisecond)), usual)
		h.destinations = 400
		h.owe(300, 1)
		time.Sleep(30 * time.Second)
		h.to.work(1500 * time.Millisecond)
		h.owed.Wait()
		require.Less(t, h.to.longest, usual.Timeout, "calls time out in the gateway")
	})
}
