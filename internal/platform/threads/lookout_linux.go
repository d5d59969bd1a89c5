package threads

import (
	"context"
	"math"
	"runtime/metrics"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// The lookout looks every lookEvery, and every lookAgain while it finds the thread at work.
	lookEvery, lookAgain = 4 * time.Millisecond, time.Millisecond
	// One thread is too few once it has had no rest for so many more looks.
	restlessLooks = 3
	// Another thread's sleep passes for a rest, so it is also too few if it is found at work so many times in a row.
	busyLooks = 8
	// reviewEvery is how often the lookout reads the heap's size.
	reviewEvery = 100 * time.Millisecond
)

// lookout watches the one thread that does a quiet process's work.
type lookout struct {
	samples []metrics.Sample
	heap    *heap
}

func newLookout() *lookout {
	return &lookout{
		samples: []metrics.Sample{{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/not-in-go:goroutines"}},
		heap:    newHeap(),
	}
}

// keep holds a processor until the process needs its threads, and reports whether that is for a collection.
func (l *lookout) keep(ctx context.Context) (collect bool) {
	var (
		busy, restless int
		sleeps         int64
		reviewed       = time.Now()
		// Some goroutines stay in system calls, and hold no processor. They are the fewest that were seen of late.
		parked, fewest uint64 = math.MaxUint64, math.MaxUint64
	)
	for ctx.Err() == nil && hurried.Load() == 0 {
		metrics.Read(l.samples)
		running, inCalls := l.samples[0].Value.Uint64(), l.samples[1].Value.Uint64()
		parked, fewest = min(parked, inCalls), min(fewest, inCalls)
		if time.Since(reviewed) >= reviewEvery {
			if reviewed, parked, fewest = time.Now(), fewest, inCalls; l.heap.nearCollection() {
				return true
			}
		}
		if running <= 1 && inCalls == parked {
			busy = 0
			hold(lookEvery)
			continue
		}
		before := sleeps
		sleeps = readUsage().sleeps
		if busy, restless = busy+1, restless+1; busy == 1 || sleeps > before+1 { // One is the lookout's own.
			restless = 0
		}
		if restless >= restlessLooks || busy >= busyLooks {
			break
		}
		hold(lookAgain)
	}
	return false
}

// As in linux/futex.h.
const futexWaitPrivate, futexWakePrivate = 128, 129

// hold sleeps without telling Go's scheduler, which so has no spare processor to wake a thread for.
// Hurry ends it, and so does the signal with which Go stops a goroutine.
func hold(span time.Duration) {
	timeout := unix.NsecToTimespec(int64(span))
	_, _, _ = unix.RawSyscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&hurried)), futexWaitPrivate, 0, uintptr(unsafe.Pointer(&timeout)), 0, 0)
}

func wakeLookout() {
	_, _, _ = unix.RawSyscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&hurried)), futexWakePrivate, 1)
}

// usage adds up all the process's threads.
type usage struct {
	cpu    time.Duration
	sleeps int64
}

func readUsage() usage {
	var used unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &used)                                           // It fails only for a wrong argument.
	return usage{time.Duration(used.Utime.Nano() + used.Stime.Nano()), int64(used.Nvcsw)} //nolint:unconvert // It has 32 bits on some machines.
}
