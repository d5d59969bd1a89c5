package env

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// machineClocks pass a microsecond at each reading.
type machineClocks struct {
	wall, monotonic, boot time.Duration
	systemCalls           int
}

func (m *machineClocks) run(d time.Duration) {
	m.wall, m.monotonic, m.boot = m.wall+d, m.monotonic+d, m.boot+d
}

func (m *machineClocks) suspend(d time.Duration) { m.wall, m.boot = m.wall+d, m.boot+d }

func (m *machineClocks) follower() *bootClock {
	return &bootClock{
		read:     func() (_, _ time.Duration) { m.run(time.Microsecond); return m.wall, m.monotonic },
		readBoot: func() time.Duration { m.run(time.Microsecond); m.systemCalls++; return m.boot },
	}
}

func TestTheUptimeCountsASuspendAtOnceAndNoChangeOfTheWallClock(t *testing.T) {
	m := &machineClocks{wall: 1000 * time.Hour, boot: time.Hour}
	clock, last := m.follower(), time.Duration(0)
	for name, change := range map[string]func(){
		"a suspend":                 func() { m.suspend(time.Minute) },
		"a short suspend":           func() { m.suspend(2 * leastJump) },
		"a wall clock set ahead":    func() { m.wall += time.Hour },
		"a wall clock set back":     func() { m.wall -= time.Hour },
		"a suspend that is covered": func() { m.boot += time.Minute; m.run(offsetLasts) },
	} {
		clock.uptime()
		change()
		now := clock.uptime()
		require.InDelta(t, m.boot, now, float64(2*time.Microsecond), name)
		require.Greater(t, now, last, name)
		last = now
	}
}

func TestTheUptimeSeldomNeedsASystemCall(t *testing.T) {
	m := new(machineClocks)
	clock := m.follower()
	for range 1000 {
		clock.uptime()
	}
	require.Equal(t, 1, m.systemCalls)
}

func TestTheUptimeIsTheKernels(t *testing.T) {
	before, uptime, after := bootTime(), systemClock{}.Uptime(), bootTime()
	require.GreaterOrEqual(t, uptime, before-leastJump)
	require.LessOrEqual(t, uptime, after)
}

func TestTheUptimeIsToldWhereEverySystemCallIsSlow(t *testing.T) {
	m := &machineClocks{boot: time.Hour}
	clock := m.follower()
	clock.readBoot = func() time.Duration { m.run(time.Millisecond); return m.boot }
	for range 3 {
		m.suspend(time.Second)
		now := clock.uptime()
		require.InDelta(t, m.boot, now, float64(2*time.Microsecond))
	}
}
