package executor

import (
	"cmp"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/internal/platform/fifo"
)

// A destination's limit misses two queues: one that it shares with many others, and one that only a few of its calls join.
// Each has a window, if calls can time out. See journal/bugs/two-queues-that-no-limit-saw.md.
const (
	firstTurns, firstLaggards = 32, 2
	// A call lags once it has lasted lagFactor times as long as quick ones do.
	lagFactor = 2
)

// window bounds what may be in one queue. It grows while answers take under a quarter of the way from their best time
// to the timeout, since they show a queue a round late. It shrinks from half of the way.
type window struct {
	size, least   float64
	best, timeout time.Duration
}

// add counts an answer that came while so much of the window was wanted.
func (w *window) add(took time.Duration, wanted int) {
	w.best = min(cmp.Or(w.best, took), took)
	switch wait, room := took-w.best, w.timeout-w.best; {
	case wait < room/32:
		w.grow(1, wanted)
	case wait < room/4:
		w.grow(0.5, wanted)
	case wait >= room/2:
		w.size = max(min(w.size, float64(wanted))-1, w.least)
	}
}

func (w *window) grow(by float64, wanted int) {
	if 2*float64(wanted) > w.size {
		w.size += by
	}
}

// laggards are a destination's calls that quick ones overtake.
type laggards struct {
	window
	// began has the calls under way, oldest first.
	began []time.Duration
	// quick is the average time of the quick calls, and slowAt is when another was last answered.
	quick, slowAt time.Duration
	// count is as of the last quick answer.
	count int
}

func (l *laggards) join(c *Call) {
	if l.timeout > 0 {
		l.began = append(l.began, c.beganAt)
	}
}

func (l *laggards) part(c *Call) {
	if i, found := slices.BinarySearch(l.began, c.beganAt); found {
		l.began = slices.Delete(l.began, i, i+1)
	}
}

// answered reports whether an answer shows that laggards fill the window.
func (l *laggards) answered(took, now time.Duration) (full bool) {
	switch {
	case l.timeout == 0:
		return false
	case took >= slack/2:
		if l.slowAt = now; l.size == l.least && len(l.began) == 0 {
			l.best = took // It is slow even alone.
		}
		l.add(took, l.count)
		return false
	case took > lagFactor*l.quick:
		l.grow(float64(took)/float64(slack/2), l.count) // A brief lag says little of longer ones.
	}
	l.quick += (took - l.quick) / fewestSamples
	l.count, _ = slices.BinarySearch(l.began, now-lagFactor*max(took, l.quick))
	return l.count >= int(l.size)
}

// untried reports whether laggards half fill a window that no slow answer has tested.
func (l *laggards) untried() bool { return l.slowAt == 0 && 2*l.count >= int(l.size) }

// failed lets calls that hang fill no window. A queue would have given slow answers too.
func (l *laggards) failed(took, now time.Duration) {
	if took >= slack/2 && l.slowAt < now-took {
		l.grow(1, l.count)
	}
}

// turns bounds how many of a pool's named destinations have calls at once.
type turns struct {
	window
	taken int
	line  fifo.Queue[*destination]
	// movedAt is when a call last ended, the line began, or the window was widened for want of either.
	movedAt time.Duration
}

// turn is a destination's part in that.
type turn uint8

const (
	needsNoTurn turn = iota
	noTurn
	awaitsTurn
	hasTurn
	// endsTurn takes no more slots.
	endsTurn
)

func (t *turns) hasRoom() bool { return t.taken < int(t.size) }

// allows gives a destination a turn, if one is free. That is for one call, unless all the calls leave room in the window.
func (t *turns) allows(d *destination) bool {
	if d.turn == noTurn && t.line.Len() == 0 && t.hasRoom() {
		d.turn, t.taken = hasTurn, t.taken+1
	}
	if d.turn == noTurn {
		if t.line.Len() == 0 {
			t.movedAt = d.pool.executor.now()
		}
		d.turn = awaitsTurn
		t.line.Push(d)
	}
	return d.turn == needsNoTurn || d.turn == hasTurn && (d.used == 0 || t.line.Len() == 0 && d.pool.load < int(t.size))
}

// ended counts a call. Unless that makes room for another destination, its own gives way.
func (t *turns) ended(d *destination, answered bool, took, now time.Duration) {
	if d.turn == needsNoTurn {
		return
	}
	if t.movedAt = now; answered {
		t.add(took, d.pool.load)
	}
	if t.line.Len() > 0 && !t.hasRoom() {
		d.turn = endsTurn
	}
}

// widenIfStalled keeps destinations that hang from holding up the rest. A queue would move.
func (t *turns) widenIfStalled(now time.Duration) {
	if t.line.Len() > 0 && now-t.movedAt >= shortestStall {
		t.size, t.movedAt = t.size+firstTurns, now
	}
}

// pass takes back a turn that is not in use, and returns the destination that gets the next, or nil.
func (t *turns) pass(d *destination) *destination {
	if d.turn >= hasTurn && d.used+d.offered == 0 {
		d.turn, t.taken = noTurn, t.taken-1
	}
	if t.line.Len() == 0 || !t.hasRoom() {
		return nil
	}
	next := t.line.Pop()
	next.turn, t.taken = hasTurn, t.taken+1
	return next
}
