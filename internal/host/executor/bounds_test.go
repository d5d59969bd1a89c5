package executor_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
)

// mostDuring gives the most calls at once in a span from now.
func (to *target) mostDuring(span time.Duration) int {
	to.mu.Lock()
	to.most = to.underWay
	to.mu.Unlock()
	time.Sleep(span)
	to.mu.Lock()
	defer to.mu.Unlock()
	return to.most
}

func TestTheLimitDoublesWhileCallsAreQuickAndHalvesWhenOneIsNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		to := newTarget(5000, func() time.Duration {
			if since := time.Since(began); since > 10*time.Second && since < time.Minute {
				return 4 * time.Second
			}
			return time.Second
		})
		h := newHost(t, to, usual)
		h.owe(2000, 1)
		defer h.owed.Wait()
		time.Sleep(time.Second / 2)
		for _, want := range []int{4, 8, 16, 32, 64, 64} {
			require.Equal(t, want, to.mostDuring(0))
			time.Sleep(time.Second)
		}
		time.Sleep(40 * time.Second)
		require.Equal(t, 4, to.mostDuring(10*time.Second))
		require.Equal(t, 64, to.mostDuring(20*time.Second))
	})
}

func TestALimitThatIsNotInUseDoesNotGrow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		to := newTarget(5000, always(time.Second))
		h := newHost(t, to, usual)
		for range 100 {
			h.owe(1, 1)
			h.owed.Wait()
		}
		h.owe(100, 1)
		defer h.owed.Wait()
		require.Equal(t, 4, to.mostDuring(time.Second/2))
	})
}

func TestDestinationsTakeTurnsWithinTheirTargetsLimit(t *testing.T) {
	for total, limits := range map[int]kind.Limits{64: usual, 5: {Timeout: usual.Timeout, TotalCalls: 5}, 1: {Timeout: usual.Timeout, TotalCalls: 1}} {
		for _, destinations := range []int{2, total + 3, 2 * total} {
			synctest.Test(t, func(t *testing.T) {
				to := newTarget(5000, always(time.Second))
				h := newHost(t, to, limits)
				h.destinations = destinations
				h.owe(4*total, 5)
				time.Sleep(10 * time.Second)
				rounds := time.Duration(destinations/total + 2)
				require.Less(t, h.timeCall(newTarget(1, always(time.Millisecond))), rounds*time.Second, "it waits for over one call of each")
				h.owed.Wait()
				require.LessOrEqual(t, to.most, total)
			})
		}
	}
}

func TestADestinationThatHangsAtItsLimitLeavesRoomForTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hangsAt := time.Now().Add(time.Second)
		h := newHost(t, newTarget(5000, func() time.Duration {
			if since := time.Since(hangsAt); since > 0 && since < time.Second {
				return time.Minute
			}
			return 100 * time.Millisecond
		}), usual)
		h.destinations = 1
		h.owe(1000, 1)
		defer h.owed.Wait()
		time.Sleep(2 * time.Second)
		require.Less(t, h.timeCall(newTarget(1, always(time.Millisecond))), 10*time.Millisecond)
	})
}

func TestTheLimitOnCallsDoesNotBoundAQuickTargetsSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const calls = 40_000
		took := drain(t, newTarget(5000, always(time.Microsecond)), usual, 1, calls, 0)
		require.Less(t, took, calls/(16*64)*saveTakes*3/4)
	})
}

func TestTheStatusNamesTheBoundThatMakesWorkWait(t *testing.T) {
	for setting, c := range map[string]struct {
		takes               time.Duration
		destinations, calls int
	}{"min_calls": {7 * time.Second, 0, 50}, "max_calls": {3 * time.Second, 0, 2000}, "total_calls": {50 * time.Second, 150, 150}} {
		synctest.Test(t, func(t *testing.T) {
			h := newHost(t, newTarget(5000, always(c.takes)), usual)
			h.destinations = c.destinations
			h.owe(c.calls, 1)
			defer h.owed.Wait()
			time.Sleep(61 * time.Second)
			trouble := h.Troubles()[0]
			require.Equal(t, tesselv1.Breaker_SLOW, trouble.Trouble)
			require.Contains(t, trouble.Reason, "raise its "+setting)
		})
	}
}
