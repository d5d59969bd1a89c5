package gctune

import (
	"context"
	"runtime"
	"runtime/debug"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRoomFollowsTheGarbageWithinBounds(t *testing.T) {
	small := reading{live: 64 << 20}
	require.Equal(t, 100, percent(small, 1<<20, maxRoom), "an idle process is left as Go has it")
	require.Equal(t, 200, percent(small, 128<<20, maxRoom))
	require.Equal(t, 400, percent(small, 10<<30, maxRoom))
	require.Equal(t, 100, percent(reading{live: 1 << 30, scanned: 2 << 30}, 10<<30, maxRoom), "a large heap only doubles")
	require.Equal(t, 50, percent(reading{live: 1 << 30, scanned: 512 << 20}, 10<<30, maxRoom))
	require.Equal(t, 25, percent(reading{live: 1 << 30}, 10<<30, maxRoom), "plain bytes need no more room")
}

func TestALargeHeapEarnsRoomUpToABound(t *testing.T) {
	bounds := roomBounds{usual: maxRoom, large: 2 << 30}
	require.EqualValues(t, maxRoom, bounds.of(reading{live: 768 << 20, scanned: 1 << 30}, 0))
	require.EqualValues(t, 1256<<20, bounds.of(reading{live: 1268 << 20}, 0))
	require.EqualValues(t, 2<<30, bounds.of(reading{live: 4 << 30}, 0))
}

func TestOnlyAProcessThatRunsFlatOutEarnsRoomForItsRate(t *testing.T) {
	bounds, heap := roomBounds{usual: maxRoom, large: 2 << 30}, reading{live: 300 << 20}
	require.EqualValues(t, maxRoom, bounds.of(heap, 200<<20))
	require.EqualValues(t, 500<<20, bounds.of(heap, 500<<20))
	require.EqualValues(t, flatOutRoom, bounds.of(heap, 4<<30))
	require.EqualValues(t, 300<<20, roomBounds{usual: maxRoom, large: 300 << 20}.of(heap, 4<<30), "a small machine's bound holds")
}

var garbage []byte

// busyPercent returns the setting while a tuned process allocates fast, and the one afterwards.
func busyPercent(t *testing.T, before int) (during, after int) {
	defer debug.SetGCPercent(debug.SetGCPercent(before))
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		go Tune(ctx)
		for range 8 {
			time.Sleep(lookEvery)
			garbage = make([]byte, 8<<20)
			runtime.GC() // One that ran alongside would count the garbage made meanwhile as live.
		}
		during = read().percent
		cancel()
		synctest.Wait()
	})
	return during, read().percent
}

func TestABusyProcessCollectsLessOften(t *testing.T) {
	t.Setenv("GOGC", "")
	during, after := busyPercent(t, 100)
	require.Greater(t, during, 200)
	require.Equal(t, 100, after)
}

func TestTheUsersSettingStands(t *testing.T) {
	t.Setenv("GOGC", "")
	during, after := busyPercent(t, 50)
	require.Equal(t, []int{50, 50}, []int{during, after})

	t.Setenv("GOGC", "100")
	during, _ = busyPercent(t, 100)
	require.Equal(t, 100, during)
}

func TestATractorCollectsSoonerUnlessToldOtherwise(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	after := func(variable string, percent int) int {
		t.Setenv("GOGC", variable)
		debug.SetGCPercent(percent)
		KeepSmall()
		return read().percent
	}
	require.Equal(t, []int{50, 100, 300}, []int{after("", 100), after("100", 100), after("", 300)})
}
