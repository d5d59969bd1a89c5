package wait

import (
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// alarm is a kernel timer that Go's poller watches. Nobody reads it: it only
// wakes the poller, which then runs the timers that are due.
type alarm struct {
	file *os.File
	fd   uintptr
}

// newAlarm returns one that does nothing if the kernel refuses.
func newAlarm() alarm {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return alarm{}
	}
	return alarm{os.NewFile(uintptr(fd), "alarm"), uintptr(fd)}
}

func (a alarm) set(d time.Duration) {
	if a.file != nil {
		spec := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}
		// A raw call, since announcing it would wake the runtime's monitor thread.
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, a.fd, 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0)
	}
}

func (a alarm) close() {
	if a.file != nil {
		_ = a.file.Close() // It holds no data.
	}
}
