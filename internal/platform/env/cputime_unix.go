//go:build unix

package env

import (
	"syscall"
	"time"

	"github.com/tessel-freight/tessel/internal/platform/threads"
)

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for a wrong argument.
	return time.Duration(usage.Utime.Nano()+usage.Stime.Nano()) / time.Duration(threads.Most())
}
