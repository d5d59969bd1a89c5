package edge_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/pki"
	"github.com/tessel-freight/tessel/internal/platform/env"
)

type jumpingClock struct {
	env.Clock
	ahead atomic.Int64
}

func (c *jumpingClock) Now() time.Time { return c.Clock.Now().Add(time.Duration(c.ahead.Load())) }

func TestAClockThatJumpsAheadAfterARestartOfflineMovesNoTimer(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.radioTractor(pki.Everywhere)
		cfg := tr.config()
		clock := &jumpingClock{Clock: cfg.Env.Clock}
		cfg.Kinds, cfg.Env.Clock = y.radios(), clock
		tr.run(cfg).awaitHolding()
		time.Sleep(5 * time.Second)
		tr.goOffline()
		tr.run(cfg)
		time.Sleep(5 * time.Second)

		clock.ahead.Store(int64(48 * time.Hour))
		go func() { _, _, _ = radioCallSoon.Send(y.ctx, tr, tr.subject, "yard/radio/x") }() // The call that is heard shows that it ran.
		time.Sleep(100 * time.Millisecond)
		clock.ahead.Store(0)
		tr.heal()
		time.Sleep(time.Minute)
		require.EqualValues(t, 1, y.callsHeardBy("yard/radio/x"))
	}, withTLS, withRadios)
}

func TestAClockThatWasSeenToBeAheadMovesNoTimerAfterARestartOffline(t *testing.T) {
	inYard(t, 2, func(t *testing.T, y *yard) {
		tr := y.radioTractor(pki.Everywhere)
		cfg := tr.config()
		clock := &jumpingClock{Clock: cfg.Env.Clock}
		cfg.Kinds, cfg.Env.Clock = y.radios(), clock
		tr.run(cfg).awaitHolding()
		clock.ahead.Store(int64(3 * time.Hour))
		time.Sleep(5 * time.Second)
		tr.goOffline()
		tr.run(cfg)

		go func() { _, _, _ = radioCallSoon.Send(y.ctx, tr, tr.subject, "yard/radio/x") }()
		time.Sleep(100 * time.Millisecond)
		tr.heal()
		time.Sleep(time.Minute)
		require.EqualValues(t, 1, y.callsHeardBy("yard/radio/x"))
	}, withTLS, withRadios)
}

// lagAfterReboots has a tractor's clock be ahead by one span while it is linked, and by another after two reboots in a lane.
// It returns how far a handler's time is then behind.
func (y *yard) lagAfterReboots(linked, rebooted time.Duration) time.Duration {
	tr := y.park("t1")
	for boot, ahead := range []time.Duration{linked, rebooted, rebooted} {
		if boot > 0 {
			tr.kill()
			time.Sleep(20 * time.Second)
		}
		cfg := tr.config()
		clock := &jumpingClock{Clock: cfg.Env.Clock}
		clock.ahead.Store(int64(ahead))
		cfg.Env.Clock, cfg.Env.Machine = clock, fmt.Sprint("boot ", boot)
		if tr.run(cfg); boot == 0 {
			tr.awaitHolding()
		}
		time.Sleep(3 * time.Second)
		tr.goOffline()
	}
	now := time.Now()
	tr.record(provisional, "timed")
	tr.heal()
	journal := tr.awaitHolding().journal()
	step := journal[slices.IndexFunc(journal, func(e *tesselv1.Entry) bool { return len(e.Events) > 0 })]
	require.NotNil(y.T, step.Undated)
	return now.Sub(step.Time.AsTime())
}

func TestAfterARebootInALaneTheTimeLeavesOutTheStopWhateverTheClockSays(t *testing.T) {
	const days = 48 * time.Hour
	for name, ahead := range map[string][2]time.Duration{
		"right": {}, "ahead": {days, days}, "behind": {-days, -days}, "ahead and set right": {days, 0}, "behind and set right": {-days, 0},
		"it jumps": {0, days}, "it jumps a little": {0, time.Minute}, "it is reset": {0, -8760 * time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			inYard(t, 4, func(t *testing.T, y *yard) {
				const off = 40 * time.Second
				lag := y.lagAfterReboots(ahead[0], ahead[1])
				require.GreaterOrEqual(t, lag, off)
				require.Less(t, lag, off+time.Minute)
			})
		})
	}
}

// A wrong clock gives the same readings as the stop, and takes less time to show.
func TestNoTimerIsSetByATimeThatALongStopLeavesInDoubt(t *testing.T) {
	inYard(t, 6, func(t *testing.T, y *yard) {
		tr := y.radioTractor(pki.Everywhere)
		cfg := tr.config()
		clock := &jumpingClock{Clock: cfg.Env.Clock}
		cfg.Kinds, cfg.Env.Clock = y.radios(), clock
		tr.run(cfg).awaitHolding()
		time.Sleep(5 * time.Second)
		tr.goOffline()
		tr.kill()
		clock.ahead.Store(int64(48 * time.Hour))
		cfg = tr.config()
		cfg.Kinds, cfg.Env.Clock, cfg.Env.Machine = y.radios(), clock, "another boot"
		tr.run(cfg)

		_, _, err := radioCallSoon.Send(y.ctx, tr, tr.subject, "yard/radio/x")
		require.ErrorContains(t, err, "until it has a link")
		go func() { _, _, _ = radioCall.Send(y.ctx, tr, tr.subject, "yard/radio/y") }()
		time.Sleep(time.Second)
		tr.heal()
		time.Sleep(20 * time.Second)
		require.EqualValues(t, 1, y.callsHeardBy("yard/radio/y"))

		_, _, err = radioCallSoon.Send(y.ctx, tr, tr.subject, "yard/radio/x")
		require.NoError(t, err)
		time.Sleep(20 * time.Second)
		require.EqualValues(t, 1, y.callsHeardBy("yard/radio/x"))
	}, withTLS, withRadios)
}

func TestATractorsWrongClockDatesNoBeginning(t *testing.T) {
	inYard(t, 6, func(t *testing.T, y *yard) {
		tr, began := y.park("t1"), time.Now()
		for _, boot := range []string{"linked", "in a lane"} {
			cfg := tr.config()
			clock := &jumpingClock{Clock: cfg.Env.Clock}
			clock.ahead.Store(int64(48 * time.Hour))
			cfg.Env.Clock, cfg.Env.Machine = clock, boot
			tr.run(cfg)
			time.Sleep(time.Second)
			tr.heal()
			tr.awaitHolding()
			time.Sleep(5 * time.Second)
			tr.goOffline()
			tr.kill()
		}
		entries := tr.journal()
		require.GreaterOrEqual(t, len(entries), 2)
		for _, entry := range entries {
			require.WithinRange(t, entry.Time.AsTime(), began.Add(-time.Second), time.Now(), "entry %d", entry.Position)
		}
	})
}
