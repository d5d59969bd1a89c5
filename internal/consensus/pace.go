package consensus

import (
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/wal"
)

// The gap between a busy server's rounds of proposals. A round costs three flushes
// and dozens of wake-ups, however little it holds. Slow flushes say that the disk
// or the cores are short, and then fewer rounds get steps saved sooner.
const (
	minGap        = time.Millisecond
	maxGap        = 4 * time.Millisecond
	flushesPerGap = 2
)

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
	end wal.Position
	// gatherUntil is set while the work for the next round gathers.
	gatherUntil time.Time
	// flushTime is a moving average of how long a round takes to be flushed.
	flushTime time.Duration
}

// begin notes a round whose records end at a position.
func (p *pacer) begin(end wal.Position) {
	p.began, p.end = time.Now(), end
	p.closed.Store(true)
}

// open reports whether a round may begin. busy says whether any work waits.
func (p *pacer) open(flushed, end wal.Position, busy func() bool) bool {
	switch {
	case !p.closed.Load():
		return true
	case flushed < p.end:
		return false
	}
	now := time.Now()
	if p.gatherUntil.IsZero() {
		p.flushTime += (min(now.Sub(p.began), maxGap) - p.flushTime) / 16
		next := p.began.Add(min(max(flushesPerGap*p.flushTime, minGap), maxGap))
		if now.Before(next) && busy() {
			p.gatherUntil = next
			p.timer.Reset(next.Sub(now))
		}
	}
	// Joining a flush for other leaders brings the servers into step, so that they share their flushes and frames.
	join := end > flushed && now.Sub(p.began) >= p.gatherUntil.Sub(now)
	if now.Before(p.gatherUntil) && !join {
		return false
	}
	p.timer.Stop()
	p.gatherUntil = time.Time{}
	p.closed.Store(false)
	return true
}
