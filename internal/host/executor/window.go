package executor

import (
	"cmp"
	"slices"
	"time"
)

// A destination's limit misses two queues: one that it shares with many others, and one that only a few of its calls join.
// Each has a window, if calls can time out. See journal/bugs/two-queues-that-no-limit-saw.md.
const (
	firstTurns, firstLaggards = 32, 2
	// A call lags once it has lasted lagFactor times as long as quick ones do.
	lagFactor = 2
	// Laggards that have shown that they share no queue have no bound for excusedFor timeouts.
	excusedFor = 6
)

// window bounds what may be in one queue. It grows while answers take under a quarter of the way from their best time
// to the timeout, since they show a queue a round late. It shrinks from half of the way.
type window struct {
	size, least   float64
	best, timeout time.Duration
	// lent is the part of size that no answer has earned. Growth pays that off first.
	lent float64
}

// add counts an answer that came while so much of the window was wanted.
func (w *window) add(took time.Duration, wanted int) {
	w.best = quicker(w.best, took)
	switch wait, room := took-w.best, w.timeout-w.best; {
	case wait < room/32:
		w.grow(1.5, wanted)
	case wait < room/4:
		w.grow(0.5, wanted)
	case wait >= room/2:
		w.size = max(min(w.size, float64(wanted))-1, w.least)
		w.lent = min(w.lent, w.size-w.least)
	}
}

// quicker takes a best time of zero as none yet.
func quicker(best, took time.Duration) time.Duration { return min(cmp.Or(best, took), took) }

func (w *window) grow(by float64, wanted int) {
	if 2*float64(wanted) > w.size {
		paid := min(by, w.lent)
		w.size, w.lent = w.size+by-paid, w.lent-paid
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
	// inTurn has the slow calls that no later slow one overtook, until all earlier calls have ended.
	inTurn       []span
	excusedUntil time.Duration
}

type span struct{ began, ended time.Duration }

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
		l.slowAt = now
		l.excuse(took, now)
		l.add(took, l.count)
		return false
	case took > lagFactor*l.quick:
		l.grow(float64(took)/float64(slack/2), l.count) // A brief lag says little of longer ones.
	}
	l.quick += (took - l.quick) / fewestSamples
	l.count, _ = slices.BinarySearch(l.began, now-lagFactor*max(took, l.quick))
	return l.count >= int(l.size) && now >= l.excusedUntil
}

// excuse takes a slow call's time as the best if no queue explains it.
func (l *laggards) excuse(took, now time.Duration) {
	began := now - took
	if i := slices.IndexFunc(l.inTurn, func(s span) bool { return s.began > began }); i < 0 {
		l.inTurn = append(l.inTurn, span{began, now})
	} else if now-l.inTurn[i].ended > l.timeout/4 {
		l.excusedUntil = now + excusedFor*l.timeout // A queue would have held the later call too.
	}
	l.inTurn = slices.DeleteFunc(l.inTurn, func(s span) bool { return len(l.began) == 0 || s.began <= l.began[0] })
	if alone := l.size == l.least && len(l.began) == 0; alone || now < l.excusedUntil {
		l.best = took
	}
}

// untried reports whether laggards half fill a window that no slow answer has tested.
func (l *laggards) untried() bool { return l.slowAt == 0 && 2*l.count >= int(l.size) }

// failed lets calls that hang fill no window. A queue would have given slow answers too.
func (l *laggards) failed(took, now time.Duration) {
	if took >= slack/2 && l.slowAt < now-took {
		l.grow(1, l.count)
	}
}
