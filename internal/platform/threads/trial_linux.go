// Package threads tries ways to keep a quiet process on one thread. X names those to use.
package threads

import (
	"context"
	"os"
	"runtime"
	"strconv"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Trial returns the microseconds that X gives a name.
func Trial(name string) time.Duration {
	for part := range strings.SplitSeq(os.Getenv("X"), ",") {
		if value, ok := strings.CutPrefix(part, name+"="); ok {
			n, _ := strconv.Atoi(value)
			return time.Duration(n) * time.Microsecond
		}
	}
	return 0
}

func trialSleep(d time.Duration) {
	span := unix.NsecToTimespec(int64(d))
	unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&span)), 0, 0)
}

// Try starts them.
func Try() {
	if Trial("one") > 0 {
		runtime.GOMAXPROCS(1)
	} else if Trial("all") == 0 {
		go Follow(context.Background())
	}
	nap := Trial("nap")
	if nap == 0 {
		return
	}
	fd, _ := unix.Eventfd(0, unix.EFD_NONBLOCK)
	raw, _ := os.NewFile(uintptr(fd), "nap").SyscallConn()
	one, rung := uint64(1), false
	ring := func(fd uintptr) bool {
		if rung = !rung; rung {
			unix.RawSyscall(unix.SYS_WRITE, fd, uintptr(unsafe.Pointer(&one)), 8)
		}
		return !rung
	}
	for {
		for withheld.Load() == 0 {
			time.Sleep(10 * time.Millisecond)
		}
		_ = raw.Read(ring)
		began := time.Now()
		if runtime.Gosched(); time.Since(began) < 3*time.Microsecond {
			trialSleep(nap)
		}
	}
}
