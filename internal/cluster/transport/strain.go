package transport

import "time"

const (
	// A process is strained once it has used strainShare of its cores for a strainWindow, until it has not for strainLasts.
	strainShare  = 0.8
	strainWindow = 200 * time.Millisecond
	strainLasts  = 600 * time.Millisecond
)

// strain tells whether this process's cores are full.
type strain struct {
	// used is the CPU time at the uptime since.
	since, used time.Duration
	until       time.Duration
}

// holds takes Env.CPUTime.
func (s *strain) holds(now time.Duration, cpuTime func() time.Duration) bool {
	if cpuTime != nil && now-s.since >= strainWindow {
		used := cpuTime()
		if float64(used-s.used) >= strainShare*float64(now-s.since) {
			s.until = now + strainLasts
		}
		s.since, s.used = now, used
	}
	return now < s.until
}
