package replica

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/knownbug"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// workOff wakes some subjects on fake time, as if all twelve shards had a backlog. A slice of n takes save(n) to save, and its subjects never step if deaf.
func workOff(t *testing.T, count int, deaf bool, save func(n int) time.Duration) (took time.Duration, largest int) {
	synctest.Test(t, func(t *testing.T) {
		term := &tenure{backlog: backlog{shards: 12, turn: make(chan struct{}, 1), takenUp: syncx.NewBell()}}
		r := &Replica{Config: &Config{Clock: rightClock{fault.NewFakeClock()}}, saves: new(saves)}
		time.Sleep(time.Hour)
		for range 100 {
			r.saves.add(r.Clock.Uptime()-save(0), r.Clock.Uptime())
		}
		began := time.Now()
		for left := count; left > 0; {
			r.slice(t.Context(), term, time.Since(began), func(most int) bool {
				subjects := make([]string, min(most, left))
				for i := range subjects {
					subjects[i] = fmt.Sprint(left - i)
				}
				left -= len(subjects)
				if left < count/2 {
					largest = max(largest, len(subjects))
				}
				term.backlog.expect(subjects)
				asked := r.Clock.Uptime()
				time.Sleep(save(len(subjects)))
				if r.saves.add(asked, r.Clock.Uptime()); !deaf {
					term.backlog.stepped(subjects)
				}
				return left > 0
			})
		}
		took = time.Since(began)
	})
	return took, largest
}

func TestABacklogTakesTheRoomThatCallersLeave(t *testing.T) {
	always := func(d time.Duration) func(int) time.Duration { return func(int) time.Duration { return d } }

	took, _ := workOff(t, firstSlice, false, always(time.Millisecond))
	require.Equal(t, time.Millisecond, took, "a few go at once")

	took, _ = workOff(t, 10_000, false, always(time.Millisecond))
	require.Less(t, took, time.Second, "with room, many are prompt")

	took, _ = workOff(t, 10_000, false, always(30*time.Millisecond))
	require.Less(t, took, 4*time.Second, "a slow disk is no lack of room")

	_, largest := workOff(t, 10_000, false, func(n int) time.Duration { return 2*time.Millisecond + time.Duration(n)*50*time.Microsecond })
	require.Less(t, largest, 40, "saves take less than twice as long")

	took, _ = workOff(t, 10_000, false, func(n int) time.Duration { return time.Duration(1+9*min(n, 1)) * time.Millisecond })
	require.InDelta(t, 24, took.Seconds(), 2, "with no room, it slows but does not starve")

	took, _ = workOff(t, 10_000, true, always(time.Millisecond))
	require.InDelta(t, 24, took.Seconds(), 2, "and the same with hosts that lag")
}

func TestABacklogWithNoRoomEndsAsSoonAsInEarlierReleases(t *testing.T) {
	knownbug.Expect(t, "the backlog is late")
	noRoom, _ := workOff(t, 10_000, false, func(n int) time.Duration { return time.Duration(1+9*min(n, 1)) * time.Millisecond })
	lagging, _ := workOff(t, 10_000, true, func(int) time.Duration { return time.Millisecond })
	require.LessOrEqual(t, max(noRoom, lagging), 14*time.Second, "the backlog is late")
}

type rightClock struct{ env.Clock }

func (c rightClock) Reached() time.Time { return c.Now() }
