package executor

import "time"

const (
	// A host lags while a subject has waited lagTime for a destination that has room to spare.
	lagTime = 100 * time.Millisecond
	// That must last for burstTime, so that a burst or a failover is no overload. A break as long begins the count anew.
	burstTime = time.Second
)

// lag follows whether a destination's work waits for this host and its site. See journal/commitments-under-overload.md.
type lag struct {
	since, last        time.Duration
	lagged, overloaded bool
}

// Overloaded reports whether the action's commitments come faster than the site can settle them. A backlog that waits for its target does not count.
func (p *Pool) Overloaded() bool { return p.overloaded.Load() > 0 }

func (d *destination) lags(now time.Duration) bool {
	targetHasRoom := !d.catchUp.on && d.limit.calls >= destinationCalls/2 && d.crowd.calls < d.used/4 && !d.isHeld()
	return targetHasRoom && d.queue.Len() > 0 && now-d.queue.First().queuedAt > lagTime
}

func (d *destination) watchLag(now time.Duration) {
	lags := d.lags(now)
	if lags {
		if d.lag.last == 0 || !d.lag.lagged && now-d.lag.last > burstTime {
			d.lag.since = now
		}
		d.lag.last = now
	}
	d.lag.lagged = lags
	if d.lag.overloaded {
		d.pool.overloaded.Add(-1)
	}
	if d.lag.overloaded = lags && now-d.lag.since >= burstTime; d.lag.overloaded {
		d.pool.overloaded.Add(1)
	}
}
