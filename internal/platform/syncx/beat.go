package syncx

import "time"

// ToBeat returns the time until the wall clock next shows a multiple of period, which is at most that.
// Frequent tasks wait so long, and then one waking serves them all, and often other servers' heartbeats too.
func ToBeat(period time.Duration) time.Duration {
	now := time.Now()
	return period - now.Sub(now.Truncate(period))
}
