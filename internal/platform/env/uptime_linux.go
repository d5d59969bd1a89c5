package env

import (
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Go's monotonic clock stops during a suspend, which would stretch a lease. CLOCK_BOOTTIME does not, but Go has
// only a system call for it. The two differ by the time suspended, which also shows as a jump of the wall clock.
// So the difference is read again only after a jump, or when it is old.
const (
	// leastJump is the most of a suspend that can go unseen, for offsetLasts.
	leastJump = 100 * time.Microsecond
	// offsetLasts bounds the harm of a wall clock that is set back by just the length of a suspend.
	offsetLasts = 10 * time.Millisecond
	// calibrationTries ends the search for a quick reading where there is none, as under a debugger.
	calibrationTries = 3
)

var (
	started = time.Now()
	booted  = bootClock{read: func() (wall, monotonic time.Duration) {
		now := time.Now()
		return time.Duration(now.UnixNano()), now.Sub(started)
	}, readBoot: bootTime}
)

func (systemClock) Uptime() time.Duration { return booted.uptime() }

// bootClock follows CLOCK_BOOTTIME by cheaper clocks. It never goes back.
type bootClock struct {
	read     func() (wall, monotonic time.Duration)
	readBoot func() time.Duration

	mu     sync.Mutex
	offset atomic.Pointer[bootOffset]
}

// bootOffset is how far two clocks were ahead of the monotonic one, at one of its readings.
type bootOffset struct{ at, wall, boot time.Duration }

func (c *bootClock) uptime() time.Duration {
	wall, now := c.read()
	if now < 0 { // The fake time of a test.
		return c.readBoot()
	}
	if o := c.offset.Load(); o != nil && now-o.at < offsetLasts && (wall-now-o.wall).Abs() < leastJump {
		return now + o.boot
	}
	return c.calibrate()
}

func (c *bootClock) calibrate() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	for tries := 1; ; tries++ {
		wallBefore, before := c.read()
		boot := c.readBoot()
		wall, now := c.read()
		o := &bootOffset{at: now, wall: wall - now, boot: boot - now}
		// The thread may have been held up, or the machine suspended, between the readings.
		if now-before >= leastJump || (wall-wallBefore).Abs() >= leastJump {
			if tries < calibrationTries {
				continue
			}
			o.at -= offsetLasts // It is as good as one slow system call, and serves no other.
		}
		if last := c.offset.Load(); last != nil {
			o.boot = max(o.boot, last.boot)
		}
		c.offset.Store(o)
		return now + o.boot
	}
}

func bootTime() time.Duration {
	var now unix.Timespec
	// A raw call, for the reason given at socket.
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&now)), 0); errno != 0 {
		panic("env: CLOCK_BOOTTIME is unavailable: " + errno.Error())
	}
	return time.Duration(now.Nano())
}
