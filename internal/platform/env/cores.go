package env

import (
	"runtime/metrics"

	"github.com/tessel-freight/tessel/internal/platform/threads"
)

// Cores says how many goroutines can run at once, and how many more are ready to and wait for a core.
type Cores func() (count, waiting int)

func cores() (count, waiting int) {
	samples := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}, {Name: "/sched/goroutines/running:goroutines"}}
	metrics.Read(samples)
	count = threads.Most()
	// Go takes those on spare threads for running, though they wait in the kernel.
	return count, int(samples[0].Value.Uint64()) + max(int(samples[1].Value.Uint64())-count, 0)
}

// Full reports whether as many goroutines wait as can run. It is false for a nil Cores.
func (c Cores) Full() bool {
	if c == nil {
		return false
	}
	count, waiting := c()
	return waiting >= count
}
