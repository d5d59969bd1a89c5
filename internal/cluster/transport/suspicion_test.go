package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// live drives a detector through a span in which frames arrive at a steady gap, and counts its alarms.
func (s *suspicion) live(span, gap time.Duration) (alarms int) {
	for ; span > 0; span -= gap {
		for quiet := briskTick; quiet < gap; quiet += briskTick {
			s.pass(briskTick, false)
		}
		if s.suspect {
			alarms++
		}
		s.pass(briskTick, true)
	}
	return alarms
}

// timeToSuspect leaves the detector as it is.
func (s *suspicion) timeToSuspect() time.Duration {
	trial := *s
	for !trial.suspect {
		trial.pass(briskTick, false)
	}
	return trial.gap
}

func TestSuspicionIsQuickOnACalmLinkAndSlowOnANoisyOne(t *testing.T) {
	s := newSuspicion()
	require.Equal(t, 2*firstNoise, s.timeToSuspect())
	require.Zero(t, s.live(15*time.Second, 10*time.Millisecond))
	require.Equal(t, leastPatience, s.timeToSuspect())

	for _, gap := range []time.Duration{30, 45, 70} {
		require.Zero(t, s.live(time.Second, gap*time.Millisecond), "noise that grows slowly")
	}
	require.Equal(t, 130*time.Millisecond, s.timeToSuspect())
	s.seconded = true
	require.Equal(t, leastPatience, s.timeToSuspect())
	s.live(30*time.Second, 10*time.Millisecond)
	require.Equal(t, leastPatience, s.timeToSuspect())
}

func TestAFalseAlarmIsNotRaisedAgain(t *testing.T) {
	s, alarms := newSuspicion(), 0
	for range 60 {
		s.live(time.Minute, 10*time.Millisecond)
		alarms += s.live(100*time.Millisecond, 100*time.Millisecond)
	}
	require.LessOrEqual(t, alarms, 1, "in an hour with a stall each minute")
	s.live(time.Hour, 10*time.Millisecond)
	require.Equal(t, leastPatience, s.timeToSuspect())
}

func TestAFalseAlarmAsAServerStartsIsSoonForgotten(t *testing.T) {
	s := newSuspicion()
	s.live(3*time.Second, 10*time.Millisecond)
	require.Equal(t, 1, s.live(400*time.Millisecond, 100*time.Millisecond))
	s.live(30*time.Second, 10*time.Millisecond)
	require.Equal(t, leastPatience, s.timeToSuspect())
}

func TestOnlyABusyLinkIsBrisk(t *testing.T) {
	var p pulse
	for i := range 1000 {
		p.pass(tick, int64(max(1-i%5, 0))) // An idle shard's heartbeats and their answers.
		require.False(t, p.brisk())
	}
	for range busyFrames {
		p.pass(tick, 2)
	}
	require.True(t, p.brisk())
	p.pass(briskFor, 0)
	require.False(t, p.brisk())
}

func TestUnevenTicksDoNotDelayASuspicion(t *testing.T) {
	s, ticks := newSuspicion(), time.Duration(0)
	for s.live(15*time.Second, 10*time.Millisecond); !s.suspect; ticks++ {
		s.pass(briskTick-ticks%2*200*time.Microsecond, false)
	}
	require.Equal(t, leastPatience, ticks*briskTick)
}

func TestARestartedProcessInheritsTheSitesNoise(t *testing.T) {
	for noise, patience := range map[time.Duration]time.Duration{0: 50, 5: 30, 60: 100} {
		s := newSuspicion()
		s.inherit(noise * time.Millisecond)
		require.Greater(t, s.timeToSuspect(), 50*time.Millisecond, "it stalls itself as it catches up")
		s.live(3*time.Second, briskTick)
		require.InDelta(t, patience*time.Millisecond, s.timeToSuspect(), float64(briskTick))
	}
}

func TestOnlyALastingBacklogOnBusyCoresAsksForPatience(t *testing.T) {
	holds := func(share float64, backlogFor time.Duration) (ever bool) {
		var o overload
		for now := time.Second; now < 3*time.Second; now += briskTick {
			cpuTime := func() time.Duration { return time.Duration(share * float64(now)) }
			ever = o.holds(now, cpuTime, func() bool { return now < time.Second+backlogFor }) || ever
		}
		require.False(t, o.holds(3*time.Second, nil, nil), "it ends with the backlog")
		return ever
	}
	require.True(t, holds(0.8, 500*time.Millisecond))
	require.False(t, holds(0.95, 60*time.Millisecond), "a takeover")
	require.False(t, holds(0.2, 500*time.Millisecond), "a slow handler")

	s := newSuspicion()
	s.live(time.Minute, briskTick)
	s.smooth, s.overloaded, s.seconded = true, true, true
	require.Equal(t, overloadedPatience, s.timeToSuspect())
}
