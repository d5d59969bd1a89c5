package transport

import "time"

// Stalls come from a site's machines, and each link sees too few of the long ones to expect them. So only a process that has seen
// none on any link is quicker than leastPatience. journal/a-quicker-detector.md has the figures.
const (
	smoothPatience = 15 * time.Millisecond
	// roughFor is how long one stall counts.
	roughFor = 10 * time.Minute
	// A failover or a return fills the cores for a moment, and says nothing of calm times. So no stall counts for upheavalFor, or returnTime.
	upheavalFor = time.Second
)

// smoothness follows the gaps of all of a process's links.
type smoothness struct{ roughUntil, upheavalUntil, returnUntil time.Duration }

func (s *smoothness) holds(now time.Duration) bool { return now >= s.roughUntil }

// inform comes before a peer's tick.
func (s *smoothness) inform(now time.Duration, peer *suspicion) {
	peer.smooth, peer.upheaval = s.holds(now) && now >= s.returnUntil, now < max(s.upheavalUntil, s.returnUntil)
}

// observe takes one peer's detector before and after a tick.
func (s *smoothness) observe(now time.Duration, before, after *suspicion) {
	stalled := after.gap == 0 && before.gap+briskTick/2 > smoothPatience && after.settling == 0
	// An alarm that was false counts, though it began an upheaval itself.
	if stalled && (before.suspect || now >= max(s.upheavalUntil, s.returnUntil)) {
		s.roughUntil = now + roughFor
	}
	if after.suspect {
		s.upheavalUntil = now + upheavalFor
	}
}

// noteReturn says that a server, this one included, is back after a silence.
func (s *smoothness) noteReturn(now time.Duration) { s.returnUntil = now + returnTime }
