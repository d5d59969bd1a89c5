package env

import (
	"runtime/metrics"

	"github.com/tessel-freight/tessel/internal/platform/threads"
)

// Cores says how many goroutines can run at once, and how many more are ready to and wait for a core.
type Cores func() (count, waiting int)

func cores() (count, waiting int) {
	samples := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(samples)
	return threads.Most(), int(samples[0].Value.Uint64())
}

// Full reports whether as many goroutines wait as can run. It is false for a nil Cores.
func (c Cores) Full() bool {
	if c == nil {
		return false
	}
	count, waiting := c()
	return waiting >= count
}
