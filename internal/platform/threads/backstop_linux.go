package threads

import (
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// Backstop stands behind a timer that must not be late. While Go collects, every idle processor marks, and looks
// at the network but not at timers, which then fire up to 20 ms late. This one is a file. Its zero value is ready.
type Backstop struct {
	// Late rings when the time is up. It is nil until Set has taken effect.
	Late syncx.Bell
	file *os.File
	fd   int
}

// Set replaces the time at which it rings. It does nothing unless Follow runs.
func (b *Backstop) Set(after time.Duration) {
	if following.Load() && (b.file != nil || b.open()) {
		_ = unix.TimerfdSettime(b.fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(after))}, nil) // The timer is enough.
	}
}

func (b *Backstop) open() bool {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return false
	}
	b.fd, b.file, b.Late = fd, os.NewFile(uintptr(fd), "backstop"), syncx.NewBell()
	go func() {
		for count := make([]byte, 8); ; b.Late.Ring() {
			if _, err := b.file.Read(count); err != nil {
				return
			}
		}
	}()
	return true
}

// Close follows the last Set.
func (b *Backstop) Close() {
	if b.file != nil {
		_ = b.file.Close() // Nothing was written.
	}
}
