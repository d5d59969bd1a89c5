package executor

import (
	"cmp"
	"time"

	"github.com/tessel-freight/tessel/internal/platform/fifo"
)

// While both wait, destinations that have had calls get one turn in triedEvery, and new ones the rest.
const triedEvery = 4

// turns bounds the calls of a pool's named destinations. Those whose last call was answered promptly have a lane
// of their own, so that slow ones do not hold them up.
type turns struct {
	prompt, other lane
	// best is the quickest answer of any destination, and slowBest of any that has also answered slowly.
	// One that is always prompt says nothing of how long the others need.
	best, slowBest time.Duration
}

// lane bounds how many of its destinations have calls at once.
type lane struct {
	window
	// load adds up its destinations' own.
	taken, load int
	// tried and untried wait for a turn, and passed counts those that got one so.
	tried, untried fifo.Queue[*destination]
	passed         uint
	// movedAt is when a call last ended, the line began, or the window was widened for want of either. givenAt is when a turn was last given.
	movedAt, givenAt time.Duration
}

// turn is a destination's part in that. One with no lane needs no turn.
type turn struct {
	// next is the lane that its last call earned, if it has had one.
	lane, next *lane
	state      turnState
	best       time.Duration
}

type turnState uint8

const (
	noTurn turnState = iota
	awaitsTurn
	hasTurn
	// endsTurn takes no more slots.
	endsTurn
)

func (l *lane) hasRoom() bool { return l.taken < int(l.size) }

func (l *lane) hasLine() bool { return l.tried.Len()+l.untried.Len() > 0 }

func (l *lane) give(d *destination) {
	d.turn.state, l.taken, l.givenAt = hasTurn, l.taken+1, d.pool.executor.now()
}

// allows gives a destination a turn, if one is free. That is for one call, unless all the calls leave room in the window.
func (l *lane) allows(d *destination) bool {
	if l == nil {
		return true
	}
	if d.turn.state == noTurn && !l.hasLine() && l.hasRoom() {
		l.give(d)
	}
	if d.turn.state == noTurn {
		if !l.hasLine() {
			l.movedAt = d.pool.executor.now()
		}
		if d.turn.state = awaitsTurn; d.turn.next == nil {
			l.untried.Push(d)
		} else {
			l.tried.Push(d)
		}
	}
	return d.turn.state == hasTurn && (d.used == 0 || !l.hasLine() && l.load < int(l.size))
}

// ended counts a call. Unless that makes room for another destination, its own gives way.
func (t *turns) ended(d *destination, answered bool, took, now time.Duration) {
	own := d.turn.lane
	if own == nil {
		return
	}
	for _, l := range [...]*lane{&t.prompt, &t.other} { // Both may feed one queue.
		if l == own || now-took <= l.givenAt {
			l.movedAt = now
		}
	}
	if d.turn.next = &t.other; answered {
		t.answered(&d.turn, took)
	}
	if own.hasLine() && !own.hasRoom() {
		d.turn.state = endsTurn
	}
}

func (t *turns) answered(of *turn, took time.Duration) {
	l, first := of.lane, of.best == 0
	t.best, of.best = quicker(t.best, took), quicker(of.best, took)
	if took < l.timeout/4 {
		l.best, of.next = t.best, &t.prompt
		l.add(took, l.load)
		return
	}
	t.slowBest = quicker(t.slowBest, of.best)
	l.best = t.slowBest
	before := l.size
	if l.add(took, l.load); first && took-t.best >= (l.timeout-t.best)/4 {
		l.size = min(l.size, before) // It may be slow or have queued.
	}
}

// widenIfStalled keeps destinations that hang from holding up the rest. A queue would move.
func (l *lane) widenIfStalled(now time.Duration) {
	if l != nil && l.hasLine() && now-l.movedAt >= shortestStall {
		l.size, l.movedAt = l.size+firstTurns, now
	}
}

// pass takes back a turn that is not in use, and returns the destination that gets the next, or nil.
func (l *lane) pass(d *destination) *destination {
	if l == nil {
		return nil
	}
	if d.turn.state >= hasTurn && d.used+d.offered == 0 {
		d.turn.state, d.turn.lane, l.taken = noTurn, cmp.Or(d.turn.next, l), l.taken-1
	}
	if !l.hasLine() || !l.hasRoom() {
		return nil
	}
	line := &l.untried
	if l.passed++; line.Len() == 0 || l.tried.Len() > 0 && l.passed%triedEvery == 0 {
		line = &l.tried
	}
	next := line.Pop()
	l.give(next)
	return next
}
