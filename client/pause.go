package client

import "time"

// A site can be lost and restored while this process is frozen. A request that then went down one of the old
// links might have run, for all that the client could tell. So each link must first show that it is still alive.

const (
	// longPause without a tick means that the process was frozen.
	longPause = 2 * time.Second
	// drainTicks is ample to read what a server had sent before it died.
	drainTicks = 4
)

// proof is what a link owes after a pause: either of these will do. The zero proof owes nothing.
type proof struct {
	// uptimeMS is a reading of the server's clock from about the end of the pause.
	uptimeMS uint64
	// heardAfter is a tick after which any byte counts, since the server's clock may have stood still too.
	heardAfter int
}

// notePause must come before any use of a link, since that may be the first thing to run after a freeze.
func (c *Client) notePause(now time.Time) {
	// Only the wall clock runs while a machine sleeps.
	gap := max(now.Sub(c.awakeAt), now.Round(0).Sub(c.awakeAt))
	if c.awakeAt = now; gap < longPause {
		return
	}
	for _, s := range c.servers {
		if l := s.link; l != nil && l.routes != nil {
			passed := gap - time.Duration(silentTicks)*tick
			l.owes = proof{max(l.uptimeMS, l.owes.uptimeMS) + uint64(passed.Milliseconds()), c.ticks + drainTicks}
		}
	}
}

func (l *link) unproven() bool { return l.owes != proof{} }

func (l *link) prove() {
	l.owes = proof{}
	l.ready.Ring()
}
