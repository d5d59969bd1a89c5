package env

import (
	"time"

	"golang.org/x/sys/unix"
)

// Go's monotonic clock stops during a suspend, which would stretch a lease.
func (systemClock) Uptime() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &now); err != nil {
		panic("env: CLOCK_BOOTTIME is unavailable: " + err.Error())
	}
	return time.Duration(now.Nano())
}
