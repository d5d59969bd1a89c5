package executor_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/host/sender"
)

var (
	timed = kind.Limits{Timeout: 10 * time.Second}
	// usual is a target with no settings.
	usual = kind.Limits{Timeout: sender.DefaultTimeout}
	// These say that a target takes many slow calls at once, and that its destinations share no gateway.
	wide     = kind.Limits{Timeout: timed.Timeout, MinCalls: 256}
	separate = kind.Limits{Timeout: timed.Timeout, TotalCalls: 2048}
)

// drain has some hosts, which begin so far apart, work off a backlog each. It returns how long that took.
func drain(t *testing.T, to *target, limits kind.Limits, hosts, each int, apart time.Duration) time.Duration {
	began := time.Now()
	var all []*host
	for i := range hosts {
		if all = append(all, newHost(t, to, limits)); i > 0 {
			time.Sleep(apart)
		}
		all[i].owe(each/20, 20)
	}
	for _, h := range all {
		h.owed.Wait()
	}
	t.Logf("%v in all, %d at once, and the longest call took %v", time.Since(began), to.most, to.longest)
	return time.Since(began)
}

func TestHostsThatShareATargetKeepItBusyAndItsQueueShort(t *testing.T) {
	for name, c := range map[string]struct {
		limits               kind.Limits
		hosts, each, workers int
		takes, apart, most   time.Duration
	}{
		"quick":            {timed, 3, 3000, 8, 100 * time.Millisecond, 0, 2 * time.Second},
		"latecomers":       {timed, 5, 3000, 8, 100 * time.Millisecond, 10 * time.Second, timed.Timeout},
		"many hosts":       {timed, 20, 500, 8, 100 * time.Millisecond, time.Second, timed.Timeout},
		"slow":             {timed, 3, 1000, 8, time.Second, 0, timed.Timeout},
		"one worker":       {timed, 3, 200, 1, 300 * time.Millisecond, 0, timed.Timeout},
		"no timeout":       {kind.Limits{}, 3, 3000, 8, 100 * time.Millisecond, 10 * time.Second, 4 * time.Second},
		"slow, no timeout": {kind.Limits{}, 3, 3000, 50, time.Second, 10 * time.Second, 8 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				to := newTarget(c.workers, always(c.takes))
				took := drain(t, to, c.limits, c.hosts, c.each, c.apart)
				require.Less(t, to.longest, c.most)
				require.Less(t, took, c.takes*time.Duration(c.hosts*c.each/c.workers)*5/4)
			})
		})
	}
}

func TestATargetThatKeepsItsPaceGetsManyCallsAtOnce(t *testing.T) {
	random, uneven := rand.New(rand.NewPCG(1, 2)), rand.New(rand.NewPCG(1, 2))
	for name, c := range map[string]struct {
		limits kind.Limits
		takes  func() time.Duration
		within time.Duration
	}{
		"quick":             {kind.Limits{Timeout: timed.Timeout, MaxCalls: 1024}, always(20 * time.Millisecond), time.Second},
		"quick, unsaid":     {usual, always(20 * time.Millisecond), 2 * time.Second},
		"a quick performer": {kind.Limits{}, always(20 * time.Millisecond), time.Second},
		"slow":              {kind.Limits{Timeout: usual.Timeout, MaxCalls: 1024}, always(2 * time.Second), time.Minute},
		"slow, unsaid":      {usual, always(2 * time.Second), 3 * time.Minute},
		"said to be wide":   {kind.Limits{MinCalls: 1000}, always(2 * time.Second), 11 * time.Second},
		"near its timeout":  {wide, always(7 * time.Second), 10 * time.Minute},
		"uneven, unsaid":    {kind.Limits{}, func() time.Duration { return between(uneven, time.Millisecond, 2*time.Second) }, time.Minute},
		"cranes":            {kind.Limits{MinCalls: 512}, func() time.Duration { return time.Second + time.Duration(random.Int64N(int64(time.Minute))) }, 10 * time.Minute},
		"a long tail":       {kind.Limits{MinCalls: 512}, func() time.Duration { return time.Duration(random.ExpFloat64() * float64(time.Second)) }, 2 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				require.Less(t, drain(t, newTarget(5000, c.takes), c.limits, 1, 5000, 0), c.within)
			})
		})
	}
}

func TestMaxCallsCapsAQuickTarget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		to := newTarget(5000, always(100*time.Microsecond))
		drain(t, to, kind.Limits{MaxCalls: 3}, 1, 2000, 0)
		require.Equal(t, 3, to.most)
	})
}

func TestATargetThatHangsGetsFewMoreCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stops := time.Now().Add(10 * time.Second)
		to := newTarget(5000, func() time.Duration {
			if time.Now().Before(stops) {
				return time.Millisecond
			}
			return max(time.Until(stops.Add(timed.Timeout))-1, time.Millisecond)
		})
		h := newHost(t, to, timed)
		for range 1900 {
			h.owe(1, 1)
			time.Sleep(10 * time.Millisecond)
		}
		to.mu.Lock()
		most := to.most
		to.mu.Unlock()
		h.owed.Wait()
		require.Less(t, most, 60, "of the 900 that were opened meanwhile")
	})
}

func TestReleasesThatAreNeverSavedHoldUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, began := newHost(t, newTarget(8, always(time.Millisecond)), timed), time.Now()
		(&subject{host: h, left: 4}).turn(func() {})
		h.owe(1, 1)
		h.owed.Wait()
		require.Less(t, time.Since(began), 250*time.Millisecond)
	})
}

func TestATargetWhoseCallsTakeUnevenTimesKeepsUp(t *testing.T) {
	for name, takes := range map[string]func(*rand.Rand) time.Duration{
		"a long tail": func(r *rand.Rand) time.Duration {
			return time.Duration(min(2*r.ExpFloat64(), 9) * float64(time.Second))
		},
		"a tenth are slow": func(r *rand.Rand) time.Duration {
			if r.IntN(10) == 0 {
				return 8 * time.Second
			}
			return 20 * time.Millisecond
		},
	} {
		for seed := range uint64(5) {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					random := rand.New(rand.NewPCG(seed, 0))
					to := newTarget(5000, func() time.Duration { return takes(random) })
					h, behind := newHost(t, to, wide), 0
					for second := range 150 {
						h.owe(10, 5)
						time.Sleep(time.Second)
						if to.mu.Lock(); second >= 60 {
							behind = max(behind, 50*(second+1)-to.done-to.underWay)
						}
						to.mu.Unlock()
					}
					h.owed.Wait()
					t.Logf("%d behind", behind)
					require.Less(t, behind, 50, "calls had not started within a second")
				})
			})
		}
	}
}

func TestDestinationsBehindOneGatewayStayWithinItsTimeout(t *testing.T) {
	shareGateway(t, 10, 30, 50, 100)
}

func TestHundredsOfDestinationsBehindOneGatewayStayWithinItsTimeout(t *testing.T) {
	shareGateway(t, 200)
}

func shareGateway(t *testing.T, counts ...int) {
	for _, destinations := range counts {
		t.Run(fmt.Sprint(destinations), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				to := newTarget(1, always(25*time.Millisecond))
				hosts := []*host{newHost(t, to, timed), newHost(t, to, timed), newHost(t, to, timed)}
				for range 300 {
					for _, h := range hosts {
						h.destinations = destinations
						h.owe(1, 5)
					}
					time.Sleep(time.Millisecond)
				}
				for _, h := range hosts {
					h.owed.Wait()
				}
				t.Logf("%d at once, and the longest call took %v", to.most, to.longest)
				require.Less(t, to.longest, timed.Timeout, "calls time out in the gateway")
			})
		})
	}
}

func TestUnevenCallsDoNotHideAQueue(t *testing.T) {
	for _, mean := range []time.Duration{100 * time.Millisecond, 400 * time.Millisecond} {
		t.Run(mean.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				random := rand.New(rand.NewPCG(1, 2))
				to := newTarget(8, func() time.Duration { return time.Duration(min(random.ExpFloat64(), 4) * float64(mean)) })
				drain(t, to, timed, 3, 2000, 0)
				require.Less(t, to.longest, timed.Timeout)
			})
		})
	}
}

func TestAnUnfairQueueIsNotTakenForUnevenCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 2))
		to := newTarget(8, func() time.Duration {
			return 90*time.Millisecond + time.Duration(random.Int64N(int64(20*time.Millisecond)))
		})
		to.unfair = true
		drain(t, to, timed, 1, 3000, 0)
		require.Less(t, to.most, 200)
	})
}

// requireKeepsUp owes 15 calls a second to a target that has no queue, for 90 s.
func requireKeepsUp(t *testing.T, takes func(since time.Duration) time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		to := newTarget(5000, func() time.Duration { return takes(time.Since(began)) })
		h, behind := newHost(t, to, wide), 0
		for second := range 90 {
			h.owe(15, 1)
			time.Sleep(time.Second)
			to.mu.Lock()
			behind = max(behind, 15*(second+1)-to.done-to.underWay)
			to.mu.Unlock()
		}
		h.owed.Wait()
		t.Logf("%d behind", behind)
		require.Less(t, behind, 15*15, "calls wait for a target that has room")
	})
}

func TestASlowTargetThatSometimesHangsKeepsUp(t *testing.T) {
	calls := 0
	requireKeepsUp(t, func(time.Duration) time.Duration {
		if calls++; calls%10 == 0 {
			return hangs
		}
		return time.Second
	})
}

func TestQuickAnswersDoNotHideAQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		calls := 0
		to := newTarget(1, func() time.Duration {
			if calls++; calls%5 == 0 {
				return 400 * time.Millisecond
			}
			return 0
		})
		drain(t, to, timed, 1, 1000, 0)
		require.Less(t, to.longest, timed.Timeout, "calls time out in the queue")
	})
}

// shareCrane returns the longest call at a target that queues one call in so many.
func shareCrane(t *testing.T, limits kind.Limits, hosts, oneIn int) (longest time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 2))
		to := newTarget(1, func() time.Duration {
			if random.IntN(oneIn) == 0 {
				return 400 * time.Millisecond
			}
			return 0
		})
		to.transit = 3 * time.Millisecond
		drain(t, to, limits, hosts, 60*oneIn, 0)
		longest = to.longest
	})
	return longest
}

func TestNoShareOfQuickAnswersHidesAQueue(t *testing.T) {
	for _, oneIn := range []int{2, 5, 10} {
		require.Less(t, shareCrane(t, timed, 1, oneIn), timed.Timeout, "one in %d", oneIn)
	}
}

func TestManyHostsThatBeginTogetherStayWithinTheTimeoutOfAHiddenQueue(t *testing.T) {
	require.Less(t, shareCrane(t, usual, 10, 5), usual.Timeout, "their first calls time out")
}

func TestManyDestinationsThatAreSlowOrHangHoldUpASoundOneOnlyForSeconds(t *testing.T) {
	for _, takes := range []time.Duration{2 * time.Second, 7 * time.Second, hangs} {
		t.Run(takes.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				h := newHost(t, newTarget(5000, always(takes)), separate)
				h.destinations = 100
				h.owe(100, 5)
				for range 20 {
					sound, began := &host{pool: h.pool, to: newTarget(1, always(time.Millisecond)), destinations: 200, subjects: 150}, time.Now()
					sound.owe(1, 1)
					sound.owed.Wait()
					t.Log("waited", time.Since(began).Round(time.Second))
					require.Less(t, time.Since(began), timed.Timeout)
					time.Sleep(time.Second)
				}
				h.owed.Wait()
			})
		})
	}
}

func TestAQuickTargetThatTurnsSlowDuringABurstStaysWithinItsTimeout(t *testing.T) {
	var longest time.Duration
	synctest.Test(t, func(t *testing.T) {
		slows := time.Now().Add(5 * time.Second)
		to := newTarget(8, func() time.Duration {
			if time.Now().Before(slows) {
				return 10 * time.Millisecond
			}
			return time.Second
		})
		drain(t, to, timed, 1, 6000, 0)
		longest = to.longest
	})
	require.Less(t, longest, timed.Timeout, "calls time out in the queue")
}
