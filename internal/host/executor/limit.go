package executor

import (
	"cmp"
	"math"
	"time"
)

const (
	// slack is how long any call may take and still count as quick.
	slack = 500 * time.Millisecond
	// Calls that can time out start with few at once, since a target's queue would put them in doubt. Others may last for hours.
	firstTimed, firstUntimed = 4, 16
	// While no call ends, more are let go after at least shortestStall, and at most longestStall unless calls are usually slower.
	shortestStall, longestStall = time.Second, 5 * time.Second
)

// limit finds how many calls at once a destination takes without queueing them. It has no clock or lock.
//
// It grows with each round until calls take twice their usual time. That may be a queue, or a target that has become slower,
// and only trying tells which: it halves for as long as that makes calls quicker, and undoes the halving that did not.
// See journal/calls-at-once.md.
type limit struct {
	// It begins at first, and goes below that only for fear of the timeout. A stall adds step.
	calls, least, first, most, step int
	fixed                           bool
	timeout                         time.Duration
	shared                          *shared

	crowd crowd
	round round
	// recent is the last round's pace, and usual the best since the limit last stopped halving.
	recent, usual time.Duration
	// While it halves, whole is the limit before, and wholePace the pace at that, once its calls have ended.
	whole     int
	wholePace time.Duration
	// heardAt is when a call last ended, or the present ones began.
	heardAt, begunAt, widenedAt time.Duration
}

// shared is what an action's destinations know together, since they may well share a queue.
type shared struct {
	// heardAt is when a call was last answered, and newest is when the latest of those that are answered began.
	heardAt, newest time.Duration
}

// newLimit gives checks a fixed one.
func (p *Pool) newLimit(named bool) limit {
	given := p.limits
	l := limit{
		first: firstUntimed, step: firstUntimed, most: min(p.each, cmp.Or(given.MaxCalls, p.each)),
		fixed: p.checks || p.executor.Unguarded, timeout: given.Timeout, shared: &p.shared,
	}
	switch {
	case l.fixed:
		l.first = l.most
	case l.timeout > 0 && named:
		l.first, l.step = 1, 1 // There may be hundreds behind one address.
	case l.timeout > 0:
		l.first, l.step = firstTimed, 1
	}
	l.least = min(max(given.MinCalls, 1), l.most)
	l.first = min(max(l.first, l.least), l.most)
	l.calls = l.first
	return l
}

// startOver is for a destination that is back from an outage.
func (l *limit) startOver() { l.calls = min(l.calls, l.first) }

func (l *limit) begin(c *Call, now time.Duration) {
	if l.crowd.calls == 0 {
		l.heardAt = now
	}
	l.crowd = crowd{l.crowd.calls + 1, l.crowd.begun + 1}
	c.beganAt, c.number, l.begunAt = now, l.crowd.begun, now
	l.round.peak = max(l.round.peak, l.crowd.calls)
}

// end learns only from answers. Calls that get none are the breaker's matter.
func (l *limit) end(c *Call, answered bool, now time.Duration) {
	l.crowd.calls, l.heardAt = l.crowd.calls-1, now
	if answered {
		l.shared.heardAt, l.shared.newest = now, max(l.shared.newest, c.beganAt)
	}
	l.round.add(c, answered, now)
	l.review(now)
}

// allowed is how long calls may take: twice the usual, but only half of the way from there to the timeout.
func (l *limit) allowed() time.Duration {
	allowed := max(slack, 2*l.usual)
	if l.timeout > 0 {
		return min(allowed, (l.usual+l.timeout)/2)
	}
	return allowed
}

// review changes the limit if a round is over.
func (l *limit) review(now time.Duration) {
	r := l.round
	if l.fixed || r.seconds == 0 || r.calls > 0 && now-r.heardAt < max(slack, l.recent) {
		return
	}
	l.round = newRound(l.crowd, now)
	switch pace := r.ownPace(); {
	case l.whole == 0:
		l.recent = r.pace()
		if l.usual = min(cmp.Or(l.usual, l.recent), l.recent); l.recent > l.allowed() {
			l.halve(r.peak)
		} else {
			l.grow(r.peak)
		}
	case l.wholePace == 0:
		l.wholePace = max(pace, 1)
	case pace > l.wholePace*7/8:
		l.calls, l.usual, l.recent, l.whole, l.wholePace = l.whole, pace, pace, 0, 0
	case pace > slack:
		l.halve(r.peak)
	default:
		l.whole, l.wholePace = 0, 0
	}
}

// grow goes no further than calls would stay within their timeout if each new one only queued.
func (l *limit) grow(used int) {
	fits := float64(used) * min(float64(l.allowed())/float64(l.recent), 2)
	l.calls = min(max(l.calls, int(math.Ceil(fits-0.5))), l.most)
}

func (l *limit) halve(used int) {
	floor := l.first
	if l.timeout > 0 && l.recent > l.timeout/2 {
		floor = l.least
	}
	l.whole, l.wholePace, l.calls = l.calls, 0, min(l.calls, max(used/2, floor))
}

// heedSilence adds no calls to those that have stopped ending.
func (l *limit) heedSilence(now time.Duration) {
	if now-l.heardAt > max(slack, 2*l.recent) && l.widenedAt < l.heardAt {
		l.calls = min(l.calls, l.crowd.calls)
	}
}

// widenIfStalled lets a few more calls go if none has ended for long. Those under way may be slow by their nature.
func (l *limit) widenIfStalled(now time.Duration) bool {
	stall := max(shortestStall, min(l.timeout/4, longestStall), 2*l.recent)
	// Other destinations' calls that end in their turn, ahead of these, show a queue that all share.
	queued := now-l.shared.heardAt < stall && l.shared.newest < l.begunAt
	if now-max(l.heardAt, l.widenedAt) < stall || queued {
		return false
	}
	l.calls, l.widenedAt = min(l.calls+l.step, l.most), now
	return true
}
