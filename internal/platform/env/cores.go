package env

import "runtime/metrics"

// Cores says how many goroutines can run at once, and how many more are ready to and wait for a core.
type Cores func() (count, waiting int)

func cores() (count, waiting int) {
	samples := []metrics.Sample{{Name: "/sched/gomaxprocs:threads"}, {Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(samples)
	return int(samples[0].Value.Uint64()), int(samples[1].Value.Uint64())
}
