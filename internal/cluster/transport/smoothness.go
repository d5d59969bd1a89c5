package transport

import "time"

// Stalls come from a site's machines, and each link sees too few of the long ones to expect them. So only a process that has seen
// none on any link is quicker than leastPatience. journal/a-quicker-detector.md has the figures.
const (
	smoothPatience = 15 * time.Millisecond
	// roughFor is how long one stall counts.
	roughFor = 10 * time.Minute
	// A failover or a return fills the cores for a moment, and says nothing of calm times. So no stall counts for upheavalFor.
	upheavalFor = time.Second
)

// smoothness follows the gaps of all of a process's links.
type smoothness struct{ roughUntil, upheavalUntil time.Duration }

func (s *smoothness) holds(now time.Duration) bool { return now >= s.roughUntil }

// observe takes one peer's detector before and after a tick.
func (s *smoothness) observe(now time.Duration, before, after *suspicion, silent bool) {
	stalled := after.gap == 0 && before.gap+briskTick/2 > smoothPatience && after.settling == 0
	// An alarm that was false counts, though it began an upheaval itself.
	if stalled && (before.suspect || now >= s.upheavalUntil) {
		s.roughUntil = now + roughFor
	}
	if returned := !silent && after.settling > settleTime-briskTick*4; after.suspect || returned {
		s.upheavalUntil = now + upheavalFor
	}
}
