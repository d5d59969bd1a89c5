package loadgen

import (
	"time"

	"golang.org/x/sys/unix"
)

// nap sleeps for about span. An idle Go program's timers fire up to a
// millisecond late, which an open loop would count against the store.
func nap(span time.Duration) {
	length := unix.NsecToTimespec(int64(span))
	_ = unix.Nanosleep(&length, nil) // The caller looks at the clock again.
}
