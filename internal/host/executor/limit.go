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
	// The averages are over at least this many calls.
	fewestSamples = 8
	// Uneven calls need more: unevenSamples for each unit of their variance over their mean's square, up to mostSamples.
	unevenSamples, unevenFrom, mostSamples = 100, 20, 1000
	// The usual time is first taken over firstRounds, since the quickest calls end first.
	firstRounds = 1.5
	// measuredRounds outlasts another host's rise to a queue and its fall.
	measuredRounds = 10
	// No other host's queue makes calls take mostExcess times what is allowed.
	mostExcess = 3
	// While no call ends, more are let go after at least shortestStall, and at most longestStall unless calls are usually slower.
	shortestStall, longestStall = time.Second, 5 * time.Second
)

// limit finds how many calls at once a destination takes without queueing them. It has no clock or lock.
//
// By Little's law, n calls at once that each take t show a rate of n/t. The limit is what that rate would finish in
// the time allowed, which is twice a call's usual time, or the slack. So it doubles while more calls take no longer, and
// stops where they queue, whichever host's calls make that queue. See journal/calls-at-once.md.
type limit struct {
	// It begins at first, and goes below that only for fear of the timeout. A stall adds step.
	calls, least, first, most, step int
	fixed                           bool
	timeout                         time.Duration
	shared                          *shared
	laggards                        laggards

	learned
	// heardAt is when a call last ended, or the present ones began, and begunAt when any call last did.
	heardAt, begunAt, widenedAt time.Duration
}

// learned is what a destination's answers have shown of it.
type learned struct {
	samples int
	// age counts the first rounds. In a round, each of the calls under way ends once.
	age float64
	// Until it is settled, the usual time is the recent one.
	settled bool
	// uneven means that its calls were so while few were under way, and so not because of a queue.
	uneven bool
	quick  quickShare
	// recent is the average time of a call, and beside the average number under way.
	recent time.Duration
	beside float64
	// inTurn is recent for the calls that no later one overtook. A queue delays those too, and calls that are slow by their nature do not.
	inTurn time.Duration
	// spent is the time under way for each call that ends. Unlike recent, it does not rise when only the slow ones are left.
	spent, spentUntil time.Duration
	// newest is when the latest of those began.
	newest time.Duration
	// variance, in seconds squared, is taken from one call to the next, so that a queue which grows does not count.
	variance float64
	last     time.Duration
	// usual is the time of a call that does not queue, or 0 while that is being measured.
	usual time.Duration
	// firstUsual is what that was as it settled.
	firstUsual time.Duration
	// Unless usual is confirmed by two measurements, it may hold a wait behind other hosts' calls. doubted is the one before.
	confirmed bool
	doubted   time.Duration
	// A measurement has lasted so many rounds of calls, and lowest is its result so far.
	rounds float64
	lowest time.Duration
}

// shared is what an action's destinations know together, since they may well share a queue.
type shared struct {
	// best is the lowest that any one's recent time has been.
	best time.Duration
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
	l.laggards.window = window{size: firstLaggards, least: 1, timeout: l.timeout}
	return l
}

// startOver is for a destination that is back from an outage.
func (l *limit) startOver() { l.calls = min(l.calls, l.first) }

// allowed does not double a usual time that has risen. That may hold other hosts' queue, and each would double the last.
func (l *limit) allowed() time.Duration {
	wait := min(l.usual, max(l.firstUsual, l.usual/2))
	return min(max(slack, l.usual+wait), l.ceiling())
}

// ceiling keeps calls well within their timeout.
func (l *limit) ceiling() time.Duration {
	if l.timeout == 0 {
		return math.MaxInt64
	}
	return (l.shared.best + l.timeout) / 2
}

// add counts a call that was answered, and had so many under way on average.
func (l *limit) add(c *Call, all *crowd, beside float64) {
	if l.fixed {
		return
	}
	began, now, took := c.beganAt, all.at, all.at-c.beganAt
	if l.changed(beside) {
		l.learned, l.shared.best = learned{spentUntil: all.total - took}, 0
	}
	l.quick.add(c.number, all.begun, took, now)
	l.shared.heardAt, l.shared.newest = now, max(l.shared.newest, began)
	if l.samples++; l.samples > 1 {
		change := (took - l.last).Seconds()
		l.variance += (change*change/2 - l.variance) / min(float64(l.samples-1), unevenSamples)
	}
	samples, round, mean := float64(l.samples), max(fewestSamples, beside), max(l.recent, slack).Seconds()
	needed := min(unevenSamples*l.variance/(mean*mean), mostSamples)
	weight := min(samples, round)
	if l.uneven || !l.settled {
		weight = min(samples, max(round, needed))
	}
	l.recent, l.last = l.recent+time.Duration(float64(took-l.recent)/weight), took
	l.spent, l.spentUntil = l.spent+time.Duration(float64(all.total-l.spentUntil-l.spent)/weight), all.total
	l.beside += (beside - l.beside) / min(samples, round)
	if began >= l.newest {
		l.inTurn, l.newest = l.inTurn+time.Duration(float64(took-l.inTurn)/min(samples, round)), began
	}
	l.learn(beside, needed)
	allowed := l.allowed()
	growth := min(float64(allowed)/float64(max(l.pace(), 1)), float64(l.ceiling())/float64(max(l.recent, 1)))
	if l.quick.most && l.recent > slack/2 {
		growth = 2
	}
	fits := int(min(math.Ceil(l.beside*growth), float64(l.most)))
	switch {
	case l.pace() > l.ceiling():
		l.calls = max(min(l.calls, fits-1), l.least)
	case growth < 1:
		l.calls = min(l.calls, max(fits-1, l.first))
	case took > l.ceiling(), l.age < firstRounds && l.recent > slack/2, l.laggards.untried():
	case fits > l.calls:
		l.calls++
	default:
		l.calls = min(l.calls, max(fits, l.first))
	}
	l.uneven = l.uneven || now < l.laggards.excusedUntil
	if full := l.laggards.answered(took, now); full && l.quick.quick > l.quick.all/5 { // Fewer quick ones hide nothing.
		l.calls = max(min(l.calls, int(l.laggards.size)), l.least)
	}
}

// pace is how long calls take, less what no queue explains. Some queues are unfair, so the order of answers excuses half at most.
func (l *limit) pace() time.Duration {
	switch {
	case l.quick.most:
		return min(l.recent, slack)
	case l.uneven:
		return min(l.recent, max(l.inTurn, min(l.recent, l.spent)/2))
	}
	return l.recent
}

// learn keeps the usual time. Calls that take longer bring the limit down to the first. If they then stay slow, the target has become so.
// A host that took others' queue for the usual time would outbid them, and they it. So one that then meets a queue measures again.
func (l *limit) learn(beside, needed float64) {
	if l.shared.best = min(cmp.Or(l.shared.best, l.recent), l.recent); !l.settled {
		l.usual, l.firstUsual, l.lowest, l.age = l.recent, l.recent, l.recent, l.age+1/beside
		l.settled, l.uneven = l.age >= firstRounds && float64(l.samples) >= needed, needed > unevenFrom
		return
	}
	l.usual = min(l.usual, l.recent)
	if !l.confirmed && l.usual > slack/2 && l.pace() > l.usual*7/4 {
		l.doubted, l.usual = l.usual, 0
	}
	if l.pace() <= l.allowed() || beside > float64(l.first)+0.5 {
		l.rounds, l.lowest = 0, math.MaxInt64
		return
	}
	if l.rounds, l.lowest = l.rounds+1/beside, min(l.lowest, l.recent); l.rounds >= measuredRounds {
		l.usual, l.confirmed, l.doubted = l.lowest, (l.lowest-l.doubted).Abs() < l.doubted/4, 0
		l.uneven = l.uneven || l.confirmed && needed > unevenFrom
		l.rounds, l.lowest = 0, math.MaxInt64 // Or a queue that creeps up would at last pass for a changed target.
	}
}

// changed reports whether even few calls are slower than a queue of other hosts' calls would make them.
func (l *limit) changed(beside float64) bool {
	return beside <= float64(l.first)+0.5 && l.pace() > mostExcess*max(slack, 2*l.usual, 2*l.doubted)
}

// resting reports whether all that is under way is the slow tail of calls that were mostly quick. Its silence says nothing of a new call.
func (l *limit) resting() bool { return l.quick.most && l.begunAt < l.quick.at }

// heedSilence adds no calls to those that have stopped ending.
func (l *limit) heedSilence(running int, now time.Duration) {
	if now-l.heardAt > max(slack, 2*l.recent) && l.widenedAt < l.heardAt && !l.resting() {
		l.calls = min(l.calls, running)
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

// crowd follows how many calls are under way, so that each can tell the average during its own time.
type crowd struct {
	calls int
	begun uint64
	// total adds up their times until at. It may wrap around, since only differences count.
	total, at time.Duration
}

func (c *crowd) add(calls int, now time.Duration) (total time.Duration) {
	if now > c.at {
		c.total, c.at = c.total+time.Duration(c.calls)*(now-c.at), now
	}
	c.calls += calls
	return c.total
}

// quickShare tells whether most calls end well within the slack, however long the rest take. It counts calls as they begin, since the slow ones end late and together.
type quickShare struct {
	most bool
	// quick and all fade over about quickSamples calls. through is the number of the latest call that was quick, and at is when one last was.
	quick, all float64
	through    uint64
	at         time.Duration
}

// Quick answers have ceased only if slowInARow calls have begun since the last. Otherwise slow ones that filled
// the limit would shrink it, and so keep out the calls that could show better.
const quickSamples, slowInARow = 256, 4

func (q *quickShare) add(number, latest uint64, took, now time.Duration) {
	if took < slack/2 {
		begun := float64(max(number, q.through) - q.through)
		fade := quickSamples / (quickSamples + begun)
		q.quick, q.all, q.through, q.at = (q.quick+1)*fade, (q.all+begun)*fade, max(number, q.through), now
	}
	q.most = (now-q.at < 2*slack || latest-q.through < slowInARow) && q.quick > q.all*2/3
}
