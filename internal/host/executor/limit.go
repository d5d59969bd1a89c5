package executor

import (
	"math"
	"time"
)

const (
	// slack is how long any call may take and still count as quick.
	slack = 500 * time.Millisecond
	// Calls that can time out start with few at once, since a target's queue would put them in doubt. Others may last for hours.
	firstTimed, firstUntimed = 4, 16
	// The averages are over at least this many calls.
	fewestSamples = 8
	// While no call ends, more are let go after at least shortestStall, and at most longestStall unless calls are usually slower.
	shortestStall, longestStall = time.Second, 5 * time.Second
)

// limit finds how many calls at once a destination takes without queueing them. It has no clock or lock.
//
// By Little's law, n calls at once that each take t show a rate of n/t. The limit is what that rate would finish in
// the time allowed, which is twice a call's usual time, or the slack. So it doubles while more calls take no longer, and
// stops where they queue, whichever host's calls make that queue. See journal/calls-at-once.md.
type limit struct {
	calls, first, step, most int
	fixed                    bool
	timeout                  time.Duration

	samples int
	// recent is the average time of a call, and beside the average number under way.
	recent time.Duration
	beside float64
	// usual is the time of a call that does not queue, and best is the lowest that it has been.
	usual, best time.Duration
	// heardAt is when a call last ended, or the present ones began.
	heardAt, widenedAt time.Duration
}

func newLimit(most int, timeout time.Duration, fixed bool) limit {
	l := limit{first: min(firstUntimed, most), step: firstUntimed, most: most, fixed: fixed, timeout: timeout}
	if fixed {
		l.first = most
	} else if timeout > 0 {
		l.first, l.step = min(firstTimed, most), 1
	}
	l.calls = l.first
	return l
}

// startOver is for a destination that is back from an outage.
func (l *limit) startOver() { l.calls = min(l.calls, l.first) }

func (l *limit) allowed() time.Duration {
	allowed := max(slack, 2*l.usual)
	if l.timeout > 0 {
		return min(allowed, (l.best+l.timeout)/2)
	}
	return allowed
}

// add counts a call that was answered, and had so many under way as it began.
func (l *limit) add(took time.Duration, beside int) {
	if l.fixed {
		return
	}
	l.samples++
	weight := min(l.samples, max(fewestSamples, beside))
	l.recent += (took - l.recent) / time.Duration(weight)
	l.beside += (float64(beside) - l.beside) / float64(weight)
	if l.samples <= fewestSamples || l.recent < l.best {
		l.best = l.recent
	}
	switch {
	case beside <= l.first:
		l.usual = l.recent // The target may have become slower.
	case l.recent > l.usual*7/4:
		l.usual = l.best // Or it was only busy with another host's calls, whose queue this one must not outbid.
	}
	allowed := l.allowed()
	fits := int(min(math.Ceil(l.beside*float64(allowed)/float64(max(l.recent, 1))), float64(l.most)))
	switch {
	case l.recent > allowed:
		l.calls = max(min(l.calls, fits-1), 1)
	case fits > l.calls:
		l.calls++
	default:
		l.calls = min(l.calls, max(fits, l.first))
	}
}

// failed counts a call that was not answered.
func (l *limit) failed(took time.Duration) {
	if !l.fixed && took > l.allowed() {
		l.calls = max(l.calls/2, 1)
	}
}

// heedSilence adds no calls to those that have stopped ending.
func (l *limit) heedSilence(running int, now time.Duration) {
	if now-l.heardAt > l.allowed() && l.widenedAt < l.heardAt {
		l.calls = min(l.calls, running)
	}
}

// widenIfStalled lets a few more calls go if none has ended for long. Those under way may be slow by their nature.
func (l *limit) widenIfStalled(now time.Duration) bool {
	if l.calls == l.most || now-max(l.heardAt, l.widenedAt) < max(shortestStall, min(l.timeout/4, longestStall), l.allowed()) {
		return false
	}
	l.calls, l.widenedAt = min(l.calls+l.step, l.most), now
	return true
}
