package transport

import "time"

// A server at its peak stalls before its links have learned to expect that, and a needless failover would overload the others too.
// Its callers wait longer than this anyway. See journal/leaders-at-the-peak.md.
const (
	overloadedPatience = 80 * time.Millisecond
	// A process is overloaded for overloadLasts after an overloadWindow in which it used overloadShare of its cores, with a backlog at both ends.
	overloadShare  = 0.5
	overloadWindow = 100 * time.Millisecond
	overloadLasts  = time.Second
)

type overload struct {
	// used is the CPU time at the uptime since.
	since, used time.Duration
	backlogged  bool
	until       time.Duration
}

// holds takes Env.CPUTime and Config.Backlogged.
func (o *overload) holds(now time.Duration, cpuTime func() time.Duration, isBacklogged func() bool) bool {
	if cpuTime == nil || isBacklogged == nil || now-o.since < overloadWindow {
		return now < o.until
	}
	var used time.Duration
	backlogged := isBacklogged()
	if backlogged {
		used = cpuTime()
	}
	if backlogged && o.backlogged && float64(used-o.used) >= overloadShare*float64(now-o.since) {
		o.until = now + overloadLasts
	}
	o.since, o.used, o.backlogged = now, used, backlogged
	return now < o.until
}
