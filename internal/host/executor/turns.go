package executor

import (
	"cmp"
	"time"

	"github.com/tessel-freight/tessel/internal/platform/fifo"
)

const (
	// While both wait, destinations that are known to be slow or have just had a turn get one in triedEvery, and newcomers the rest.
	triedEvery = 4
	// So few calls make no queue worth the name.
	fewCalls = 8
	// So long a lead of prompt answers is no luck.
	promptCrowd = 12
	// mostSpare bounds the turns beyond a window that may pass those who have waited longer.
	mostSpare = 4
)

// turns bounds the calls of a pool's named destinations. Those whose last call was answered promptly have a lane
// of their own, so that slow ones do not hold them up.
type turns struct {
	prompt, other lane
	// best is the quickest answer of any destination, and slowBest of any that has also answered slowly.
	// One that is always prompt says nothing of how long the others need.
	best, slowBest time.Duration
	// unloaded is the average time of the last calls that began among few. Quicker answers were luck, or refusals.
	unloaded time.Duration
	calls    int
	// crowdAt is when prompt answers last showed that a line is not of destinations that are slow by nature.
	crowdAt time.Duration
	// promptLead is by how many the latest prompt answers outnumber twice the slow ones.
	promptLead int
}

// lane bounds how many of its destinations have calls at once.
type lane struct {
	window
	// load adds up its destinations' own.
	taken, load int
	// tried and newcomers wait for a turn, and passed counts those that got one so.
	tried, newcomers fifo.Queue[*destination]
	passed           uint
	// movedAt is when a call last ended, the line began, or the window was widened for want of either. givenAt is when a turn was last given.
	movedAt, givenAt time.Duration
	// latestWaits says that the last newcomer to come has had no turn. spare offers it one beyond the window, since the line stands still.
	latestWaits, spare bool
	spared             int
	// queueTime is the last answer's, if the line has had a prompt crowd since it began at lineAt.
	lineAt, queueTime time.Duration
}

// turn is a destination's part in that. One with no lane needs no turn.
type turn struct {
	// next is the lane that its last call earned, if it has had one.
	lane, next *lane
	state      turnState
	best       time.Duration
	// again says that it had more to do when its last turn ended.
	again bool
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

func (l *lane) hasLine() bool { return l.tried.Len()+l.newcomers.Len() > 0 }

func (l *lane) give(d *destination) {
	d.turn.state, l.taken, l.givenAt = hasTurn, l.taken+1, d.pool.executor.now()
	d.moved = true // Or a watch that is due now would take the turn back before its subject could use it.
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
			now := d.pool.executor.now()
			l.movedAt, l.lineAt, l.queueTime = now, now, 0
		}
		if d.turn.state = awaitsTurn; d.turn.next == nil || l == &d.pool.turns.prompt && !d.turn.again {
			l.newcomers.Push(d)
			l.latestWaits = true
		} else {
			l.tried.Push(d)
		}
	}
	return d.turn.state == hasTurn && (d.used == 0 || !l.hasLine() && l.load < int(l.size))
}

// ended counts a call. Unless that makes room for another destination, its own gives way.
func (t *turns) ended(c *Call, answered bool, now time.Duration) {
	d, took := c.seat.at, now-c.beganAt
	own := d.turn.lane
	if own == nil {
		return
	}
	for _, l := range [...]*lane{&t.prompt, &t.other} { // Both may feed one queue.
		if l == own || now-took <= l.givenAt {
			l.movedAt = now
		}
	}
	if d.turn.next = &t.other; took < own.timeout/4 {
		d.turn.next = &t.prompt
	}
	if answered {
		t.learnUnloaded(c, took, now)
		t.answered(&d.turn, took)
		if t.crowdAt > own.lineAt {
			own.queueTime = took
		}
	}
	if own.hasLine() && !own.hasRoom() {
		d.turn.state = endsTurn
	}
}

// learnUnloaded forgets earlier calls if a crowd that waits is answered promptly. Their time would hide its queue.
func (t *turns) learnUnloaded(c *Call, took, now time.Duration) {
	if c.amongFew && c.beganAt >= t.crowdAt {
		t.unloaded += (took - t.unloaded) / (fewCalls / 2)
	}
	if l := c.seat.at.turn.lane; took >= l.timeout/4 {
		t.promptLead = max(t.promptLead-2, 0)
	} else if l.hasLine() && took < l.timeout/10 {
		t.promptLead += 2 // A slow gateway gives each host only a few prompt answers.
	} else if l.hasLine() {
		t.promptLead++
	}
	if t.promptLead >= promptCrowd {
		t.unloaded, t.crowdAt, t.promptLead = 0, now, 0
	}
}

func (t *turns) answered(of *turn, took time.Duration) {
	l, first := of.lane, of.best == 0
	t.best, of.best = quicker(t.best, took), quicker(of.best, took)
	if took < l.timeout/4 {
		l.best = min(t.best, slack) // A longer one may hold a wait behind other hosts' calls.
		l.add(took, l.load)
		return
	}
	t.slowBest = quicker(t.slowBest, of.best)
	l.best = max(t.slowBest, t.unloaded)
	before, best := l.size, max(t.best, t.unloaded)
	if l.add(took, l.load); first && took-best >= (l.timeout-best)/4 {
		l.size = min(l.size, before) // It may be slow or have queued.
	}
}

// widenIfStalled keeps destinations that hang from holding up the rest. A queue would move, though other hosts' calls may fill a long stretch of it.
func (l *lane) widenIfStalled(now time.Duration) {
	if l == nil || !l.hasLine() {
		return
	}
	if now-l.movedAt >= max(shortestStall, l.queueTime/2) {
		l.size, l.lent, l.movedAt, l.queueTime = l.size+firstTurns, l.lent+firstTurns, now, 0
	}
	l.spare = l.latestWaits && l.spared < mostSpare && now-l.givenAt >= slack/2
}

// pass takes back a turn that is not in use, and returns the destination that gets the next, or nil.
func (l *lane) pass(d *destination) *destination {
	if l == nil {
		return nil
	}
	if d.turn.state >= hasTurn && d.used+d.offered == 0 {
		d.turn.state, d.turn.lane, l.taken = noTurn, cmp.Or(d.turn.next, l), l.taken-1
		d.turn.again = d.queue.Len() > 0
	}
	if !l.hasLine() || !l.hasRoom() && !l.spare {
		return nil
	}
	next := l.pop()
	l.give(next)
	return next
}

// pop lets the latest newcomer go first, or it would wait for a call to each of a crowd that came before it.
// It gets at most every other turn within the window, so the crowd moves too.
func (l *lane) pop() *destination {
	if l.spare {
		l.spared++
	} else {
		l.passed++
	}
	if l.spare || l.latestWaits && l.passed%2 == 1 {
		l.spare, l.latestWaits = false, false
		return l.newcomers.PopNewest()
	}
	if l.spared = 0; l.newcomers.Len() == 0 || l.tried.Len() > 0 && l.passed%triedEvery == 0 {
		return l.tried.Pop()
	}
	l.latestWaits = l.latestWaits && l.newcomers.Len() > 1
	return l.newcomers.Pop()
}
