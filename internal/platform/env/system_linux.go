package env

import (
	"crypto/rand"
	"os"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Go's monotonic clock stops during a suspend, which would stretch a lease.
func (systemClock) Uptime() time.Duration {
	var now unix.Timespec
	// A raw call, for the reason given at socket.
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&now)), 0); errno != 0 {
		panic("env: CLOCK_BOOTTIME is unavailable: " + errno.Error())
	}
	return time.Duration(now.Nano())
}

const bootIDFile = "/proc/sys/kernel/random/boot_id"

// machine is the kernel's id for this boot: anything on disk could be cloned.
func machine() string {
	id, err := os.ReadFile(bootIDFile)
	if err != nil {
		return rand.Text()
	}
	return strings.TrimSpace(string(id))
}
