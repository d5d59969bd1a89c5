package standby

import "time"

// This file decides when a server is too busy to follow. A step costs a standby about a microsecond, but one that has
// missed a step costs hundreds at a takeover, when the cores are needed most. See journal/a-failover-at-the-peak.md.

const (
	// A host is swamped once it has been overfull for swampAfter longer than not. It remembers up to twice that.
	swampAfter = 3 * time.Second
	// For upheavalLasts after a fence, a backlog is the failover's and no sign of a lasting excess.
	upheavalLasts = 30 * time.Second
	// Past swampedRate commands a second, after a burst of swampedBurst, a swamped host follows none.
	swampedRate, swampedBurst = 100_000, 300_000
)

// swamp has no clock or lock.
type swamp struct {
	lookedAt, fencedAt time.Time
	overfullFor        time.Duration
	// spent is the part of the burst that is used up.
	spent float64
}

// admits reports whether some commands are to be followed.
func (s *swamp) admits(now time.Time, commands int, overfull bool) bool {
	passed := min(now.Sub(s.lookedAt), time.Second)
	if s.lookedAt = now; overfull && now.Sub(s.fencedAt) >= upheavalLasts {
		s.overfullFor = min(s.overfullFor+passed, 2*swampAfter)
	} else {
		s.overfullFor = max(s.overfullFor-passed, 0)
	}
	// What is turned down is charged too, so that a lasting excess stops all following.
	s.spent = min(max(s.spent-swampedRate*passed.Seconds(), 0)+float64(commands), swampedBurst+swampedRate/10)
	return s.overfullFor < swampAfter || s.spent <= swampedBurst
}
