package executor

import "time"

// A call that only computes takes less time than waking a goroutine for it, and several goroutines on one destination fight over its lock.
// So while nearly all calls are that quick, one goroutine makes them in a row. See journal/fewer-visits.md.
const (
	instantCall = 20 * time.Microsecond
	// An instant call scores a point, up to twice enoughInstants, and any other loses slowPenalty.
	enoughInstants, slowPenalty = 256, 16
	// helpAfter is how long calls wait for that goroutine before they get another.
	helpAfter = time.Millisecond
)

// instants is a destination's record of such calls.
type instants struct {
	score int
	// The timer runs help while watching is set, and taken counts the jobs since it was started.
	timer    *time.Timer
	watching bool
	taken    int
}

func (i *instants) usual() bool { return i.score >= enoughInstants }

func (i *instants) count(took time.Duration) {
	if took < instantCall {
		i.score = min(i.score+1, 2*enoughInstants)
	} else {
		i.score = max(i.score-slowPenalty, 0)
	}
}

func (i *instants) needNoHelp() {
	if i.watching {
		i.watching = false
		i.timer.Stop()
	}
}

func (d *destination) helpLater() {
	i := &d.instants
	if i.watching {
		return
	}
	if i.watching, i.taken = true, 0; i.timer == nil {
		i.timer = time.AfterFunc(helpAfter, d.help)
	} else {
		i.timer.Reset(helpAfter)
	}
}

// help adds a goroutine for calls that have waited. If the line has stood still, each call gets its own again.
func (d *destination) help() {
	d.lock()
	defer d.unlock()
	i := &d.instants
	if !i.watching {
		return
	}
	if i.watching = false; i.taken == 0 {
		i.score = 0
	}
	if d.ready.Len() > 0 && !d.starting && d.running < d.calls() {
		d.addGoroutine()
	}
	d.staff()
}
