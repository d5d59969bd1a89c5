package env

import (
	"crypto/rand"
	"os"
	"strings"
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

// machine is the kernel's id for this boot: anything on disk could be cloned.
func machine() string {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return rand.Text()
	}
	return strings.TrimSpace(string(id))
}
