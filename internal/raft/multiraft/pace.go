package multiraft

import (
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/raft/wal"
)

// The gap between a busy server's rounds of proposals. A round costs three flushes
// and dozens of wake-ups, however little it holds. Slow flushes say that the disk
// or the cores are short, and then fewer rounds get steps saved sooner.
const (
	minGap = 400 * time.Microsecond
	maxGap = 4 * time.Millisecond
	// The gap is this many times what a round's flush takes beyond quickFlush.
	gapPerDelay = 3
	quickFlush  = 400 * time.Microsecond
	// pacedRounds is how long one crowded round marks the server as busy.
	pacedRounds = 16
	// maxHold is the longest that a round waits for the flush of the last one. That may be queued
	// behind another flush, so on a very slow disk a proposal would otherwise wait for three.
	maxHold = 20 * time.Millisecond
)

// pacer says when the next round of proposals may be pulled.
//
// That is not before the last round is flushed, or has had maxHold. If rounds have
// been crowded of late, the server is busy, and lets work gather for the rest of the
// gap. Otherwise it goes at once, so a caller who waits for each answer never waits for the gap.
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
	// toPace is how many more rounds count as busy.
	toPace int
	// toKeepStep is how many more it keeps in step with other servers.
	toKeepStep int
	// alone says that the site is too small or too large for that to pay.
	alone bool
	beat  beat
}

func (p *pacer) gap() time.Duration {
	return min(max(gapPerDelay*(p.flushTime-quickFlush), minGap), maxGap)
}

func (p *pacer) busy() bool { return p.toPace > 0 }

// keepsStep is true for a busy server that proposes for several groups, in a site of middling size.
func (p *pacer) keepsStep() bool { return p.toKeepStep > 0 }

// called reports whether a round is due because other servers have begun theirs.
func (p *pacer) called() bool { return p.keepsStep() && p.beat.called() }

// begin notes a round whose records end at a position. It is crowded if it has
// several groups, or has one while an earlier round is unfinished.
func (p *pacer) begin(end wal.Position, groups int, overlaps bool) {
	if p.toPace = max(p.toPace-1, 0); groups > 1 || groups > 0 && overlaps {
		p.toPace = pacedRounds
	}
	if p.toKeepStep = max(p.toKeepStep-1, 0); groups > 1 && !p.alone {
		p.toKeepStep = pacedRounds
	}
	p.began, p.end = time.Now(), end
	p.closed.Store(true)
}

// open reports whether a round may begin.
func (p *pacer) open(flushed wal.Position) bool {
	switch {
	case !p.closed.Load():
		return true
	case flushed < p.end && time.Since(p.began) < maxHold:
		return false
	}
	now := time.Now()
	if p.gatherUntil.IsZero() {
		p.flushTime += (min(now.Sub(p.began), maxGap) - p.flushTime) / 16
		next := p.began.Add(p.gap())
		if now.Before(next) && p.busy() {
			p.gatherUntil = next
			p.timer.Reset(next.Sub(now))
		}
	}
	if now.Before(p.gatherUntil) && !p.called() {
		return false
	}
	p.timer.Stop()
	p.gatherUntil = time.Time{}
	p.closed.Store(false)
	return true
}
