package seeded

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/sim/behaviour"
	"github.com/tessel-freight/tessel/internal/sim/nemesis"
)

func TestALiftIsExcusedOnlyWhileItsTimeCanRightlyBeWrong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &site{}
		for range 3 {
			m := &machine{installed: true}
			m.cfg.DataDir, s.machines = dataDir, append(s.machines, m)
		}
		set := func(server int, skew time.Duration) {
			require.NoError(t, s.machines[server].SetConditions(nemesis.Conditions{Skew: skew}))
			time.Sleep(2 * timeSpreads)
		}
		excused := func(liftTime behaviour.LiftTime, linked bool) bool {
			return !isFarAhead(liftTime(time.Now().Add(time.Hour), linked))
		}
		onBoard := (&tractor{machine: &machine{site: s}}).liftTime()
		require.True(t, isFarAhead(onBoard(time.Now().Add(time.Minute), false)), "a reboot with no link excuses nothing")
		require.False(t, excused(onBoard, false))
		require.False(t, excused(onBoard, true))
		require.False(t, excused(onBoard, false))

		set(0, time.Hour)
		set(0, 0)
		set(1, time.Hour)
		require.False(t, excused(s.liftTime, true), "two clocks were wrong in turn")
		set(2, time.Hour)
		require.True(t, excused(s.liftTime, true))
		set(1, 0)
		require.False(t, excused(s.liftTime, true))

		require.True(t, excused(onBoard, false), "it has not heard of the correction")
		onBoard(time.Now(), true)
		require.False(t, excused(onBoard, false))
	})
}
