package executor

import (
	"cmp"
	"time"

	"github.com/tessel-freight/tessel/internal/core/kind"
)

// These hold where the application has declared nothing. See journal/stated-bounds.md.
const (
	// A target's calls time out, so a queue puts them in doubt. A performer's may last for hours.
	targetFloor, performerFloor = 4, 16
	// targetCalls is for all of a target's destinations together, since they may share a gateway.
	targetCalls = 64
	// A target's call is quick if it takes under one part in timeoutParts of its timeout, so twice as many could not come near that.
	timeoutParts   = 16
	performerQuick = 1500 * time.Millisecond
	// A performer's calls are often uneven, so one may take as long as a target's by default while the latest averagedCalls are quick on average.
	performerTail, averagedCalls = time.Minute / timeoutParts, 8
	// When none of a performer's calls has ended for stall, performerFloor more may begin.
	stall = time.Second
)

// limit is how many calls at once a destination gets. It doubles after a round of calls that were all quick, and halves
// when one is not. It has no clock or lock.
type limit struct {
	// calls stays from floor to most. Only a backlog after an outage goes lower, down to least, and only probes and halts higher, up to declared.
	calls, least, floor, most, declared int
	quick, average                      time.Duration
	untimed                             bool

	// A round is the calls up to this number, from when they fill the limit until all have ended. It is 0 if there is none.
	round uint64
	// draining means that the round takes in no more, since a call has ended.
	draining bool
	// The calls up to halvedAt began under a higher limit.
	halvedAt uint64
	// movedAt is when a call last began or ended.
	movedAt time.Duration
}

// totalCalls bounds a target's destinations together. It is 0 if only the host's own limit does.
func totalCalls(given kind.Limits) int {
	if given.TotalCalls > 0 || given.MinCalls > 0 || given.Timeout == 0 {
		return given.TotalCalls
	}
	return max(targetCalls, 2*given.MaxCalls)
}

// newLimit gives checks a fixed one.
func (p *Pool) newLimit(named bool) limit {
	given := p.limits
	l := limit{floor: performerFloor, declared: min(p.each, cmp.Or(given.MaxCalls, p.each)), quick: performerQuick, untimed: given.Timeout == 0}
	l.most = l.declared
	switch {
	case p.checks || p.executor.Unguarded:
		l.floor = l.most
	case !l.untimed:
		l.floor, l.quick = targetFloor, given.Timeout/timeoutParts
		l.most = min(l.most, p.most, cmp.Or(given.MaxCalls, given.TotalCalls, max(targetCalls, given.MinCalls)))
		if total := totalCalls(given); total > 0 && named {
			l.most = min(l.most, max(total/2, given.MinCalls, 1)) // One that hangs must leave room for the rest.
		}
	}
	l.least = min(max(given.MinCalls, 1), l.most)
	l.floor = min(max(l.floor, l.least), l.most)
	l.calls = l.floor
	return l
}

// began counts the latest call. A limit grows only while it is in use, or a host that has been idle would open with a burst.
func (l *limit) began(all *crowd, othersWait bool, now time.Duration) {
	if l.movedAt = now; !l.draining && (all.calls >= l.calls || othersWait && 2*all.calls > l.calls) {
		l.round = all.begun
	}
}

// ended counts a call that has left the crowd. There may be no room to grow.
func (l *limit) ended(c *Call, all *crowd, result kind.Result, room bool, now time.Duration) {
	took := now - c.beganAt
	l.average += (took - l.average) / averagedCalls
	excused := l.untimed && took <= performerTail && l.average <= l.quick
	switch l.movedAt = now; {
	case result.Ending == kind.Unknown || took > l.quick && !excused:
		if l.round = 0; c.number > l.halvedAt {
			l.calls, l.halvedAt = max(l.calls/2, l.floor), all.begun
		}
	case l.round != 0 && (all.oldest == nil || all.oldest.number > l.round):
		if l.round = 0; room {
			l.calls = min(2*l.calls, l.most)
		}
	}
	l.draining = l.round != 0
}

// widenIfStalled keeps a performer's calls that are long by their nature, or hang, from holding up the rest for as long.
func (l *limit) widenIfStalled(running int, now time.Duration) bool {
	if !l.untimed || now-l.movedAt < stall {
		return false
	}
	l.calls, l.movedAt = min(max(l.calls, running)+performerFloor, l.most), now
	return true
}

// crowd lists a destination's calls under way, in the order in which they began.
type crowd struct {
	calls          int
	begun          uint64
	oldest, newest *Call
}

func (all *crowd) add(c *Call) {
	all.calls, all.begun = all.calls+1, all.begun+1
	if c.number, c.older, all.newest = all.begun, all.newest, c; c.older == nil {
		all.oldest = c
	} else {
		c.older.newer = c
	}
}

func (all *crowd) remove(c *Call) {
	if all.calls--; c.older == nil {
		all.oldest = c.newer
	} else {
		c.older.newer = c.newer
	}
	if c.newer == nil {
		all.newest = c.older
	} else {
		c.newer.older = c.older
	}
	c.older, c.newer = nil, nil
}
