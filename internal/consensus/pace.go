package consensus

import (
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/wal"
)

// roundGap is the least time between a busy server's rounds of proposals. A
// round costs three flushes and some thirty wake-ups, however little it holds.
const roundGap = time.Millisecond

// pacer says when the next round of proposals may be pulled.
//
// That is never before the last round is flushed: nothing proposed sooner could
// start its own flush sooner. If more work has come by then, the server is busy,
// and lets it gather for the rest of the gap. Otherwise the next work goes at
// once, so a caller who waits for each answer never waits for the gap.
type pacer struct {
	// closed tells Notify that the loop will look without being woken.
	closed atomic.Bool
	timer  *time.Timer

	began time.Time
	// end is the end of the last round's records.
	end       wal.Position
	gathering bool
}

// begin notes a round whose records end at a position.
func (p *pacer) begin(end wal.Position) {
	p.began, p.end = time.Now(), end
	p.closed.Store(true)
}

// open reports whether a round may begin. busy says whether any work waits.
func (p *pacer) open(flushed wal.Position, busy func() bool) bool {
	switch {
	case !p.closed.Load():
		return true
	case flushed < p.end:
		return false
	}
	if left := roundGap - time.Since(p.began); left > 0 && (p.gathering || busy()) {
		if !p.gathering {
			p.gathering = true
			p.timer.Reset(left)
		}
		return false
	}
	p.timer.Stop()
	p.gathering = false
	p.closed.Store(false)
	return true
}
