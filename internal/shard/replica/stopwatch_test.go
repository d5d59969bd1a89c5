package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAStopwatchIsBehindOnlyUntilItHasMadeUpTheTime(t *testing.T) {
	for name, late := range map[string]func(w *stopwatch, term, reading uint64){
		"batches": func(w *stopwatch, term, reading uint64) { w.applied(term, reading, false) },
		"copies":  func(w *stopwatch, _, reading uint64) { w.set(1, reading) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := new(stopwatch)
				timed := func() bool { _, timed := w.read(); return timed }
				w.set(0, 1000)
				w.led(1)
				w.applied(1, 1000, false)
				require.True(t, timed())

				time.Sleep(time.Minute)
				late(w, 2, 2000)
				require.False(t, timed(), "the reading is a minute old, or the clock has lost a minute")
				for ms := range uint64(10_000) {
					time.Sleep(time.Millisecond)
					w.applied(2, 2001+ms, false)
				}
				require.False(t, timed(), "a clock that only keeps pace makes up nothing")

				time.Sleep(10 * time.Second)
				late(w, 3, 13_000)
				w.applied(3, 22_000, false)
				require.False(t, timed(), "it has made up the second loss, and not the first")
				w.applied(3, 71_000, false)
				require.False(t, timed(), "it has made up the first loss, and not the second")
				w.applied(3, 81_000, false)
				require.True(t, timed(), "the replica had only lagged")
			})
		})
	}
}

func TestAStopwatchNeverForgetsTimeThatWasReallyLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := new(stopwatch)
		w.set(0, 0)
		w.led(1)
		w.applied(1, 0, false)
		time.Sleep(10 * time.Second)
		for second := range uint64(3600) {
			w.applied(2, second*1010, false) // This leader's clock is 1% fast.
			time.Sleep(time.Second)
		}
		_, timed := w.read()
		require.False(t, timed)
	})
}
