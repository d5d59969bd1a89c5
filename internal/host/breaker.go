package host

import (
	"cmp"
	"time"

	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/platform/pace"
)

const (
	// strikesToOpen is how many calls must fail in a row.
	strikesToOpen = 3
	// A commitment that has failed before may be at fault itself. So for this long after any success, its failures are no strikes.
	recentSuccess = 10 * time.Second
	// longestRetryAfter bounds the wait that a target can ask for.
	longestRetryAfter = 10 * time.Minute
	// firstWindow is how many calls follow a probe that succeeds.
	firstWindow = 2
	// Below this window, commitments that have not failed before go first.
	waryWindow = 32
	// gentleGrowth is what a success adds to a window that is past its threshold, and what a slow save takes from it.
	gentleGrowth = 1.0 / 8
	// However slow saves are, a backlog may go at leastRate calls a second. That grows by rateStep
	// for each second in which its queue does not shrink at a pace that would end it in longestBacklog.
	leastRate, rateStep = 200, 50
	longestBacklog      = 5 * time.Minute
)

// breaker decides how many calls of one action a host may have under way. It has no clock or lock.
//
// While it is open that is one probe at a time. Then a window grows with each success, as in TCP: it
// doubles up to half the size at which the target last failed, and grows gently from there. It
// shrinks while saves are slower than they were, so that a backlog does not crowd out callers.
type breaker struct {
	most, window, threshold float64
	// backlog holds from an opening until the window is whole and nothing waits.
	backlog bool
	// era changes as it opens or closes, so that calls from before say nothing.
	era int

	strikes     int
	succeededAt time.Duration
	// saves times the releases, and spacing is the average time between successes.
	saves   pace.Gauge
	spacing time.Duration
	floor   floor

	open, probeDue bool
	// untriedMayProbe means that since the last success only commitments that had failed before have failed.
	untriedMayProbe bool
	failedProbes    int
	reason          string
	since           time.Time
}

// floor is the rate below which a backlog does not yield to callers, so that it cannot starve.
type floor struct {
	rate float64
	// waiting is how many subjects waited at reviewedAt, and peak the most that have.
	waiting, peak int
	reviewedAt    time.Duration
}

func (f *floor) review(waiting int, now time.Duration) {
	span := now - f.reviewedAt
	if span < time.Second {
		return
	}
	if gained := float64(f.waiting - waiting); gained > float64(f.peak)*span.Seconds()/longestBacklog.Seconds() {
		f.rate = max(f.rate-rateStep, leastRate)
	} else {
		f.rate += rateStep
	}
	f.waiting, f.peak, f.reviewedAt = waiting, max(f.peak, waiting), now
}

// ticket is a breaker's leave for one call.
type ticket struct {
	era            int
	probe, retried bool
}

func newBreaker(most int) breaker {
	return breaker{most: float64(most), window: float64(most), threshold: float64(most)}
}

func (b *breaker) hasRoom(used int, retried bool) bool {
	if b.open {
		return b.probeDue || b.untriedMayProbe && !retried
	}
	return used < int(b.window)
}

// gathered is how many free slots wait for one more before a subject of a backlog is called.
// Each call costs an entry, which then releases several commitments.
func (b *breaker) gathered() int {
	if !b.backlog {
		return 0
	}
	return int(b.window) / 8
}

func (b *breaker) wary() bool { return b.open || b.window < waryWindow }

func (b *breaker) issue(retried bool) ticket {
	if b.open {
		b.probeDue, b.untriedMayProbe = false, b.untriedMayProbe && retried
	}
	return ticket{era: b.era, probe: b.open, retried: retried}
}

// failed counts a call that its target did not answer for good. It returns the wait for the next probe, or 0 if that stays as it is.
func (b *breaker) failed(t ticket, result kind.Result, now time.Duration) (gap time.Duration) {
	if t.era != b.era {
		return 0
	}
	b.untriedMayProbe = b.untriedMayProbe && t.retried && result.RetryAfter <= 0
	if b.open {
		b.failedProbes++
	} else {
		if !t.retried || b.succeededAt == 0 || now-b.succeededAt > recentSuccess {
			b.strikes++
		}
		if b.strikes < strikesToOpen && result.RetryAfter <= 0 {
			return 0
		}
		b.open, b.backlog, b.era, b.failedProbes, b.threshold = true, true, b.era+1, 0, b.window/2
	}
	b.probeDue, b.reason = false, cmp.Or(result.Reason, "the outcome is unknown")
	return max(actionBackoff.After(b.failedProbes+1), min(result.RetryAfter, longestRetryAfter))
}

// answered counts a call that its target carried out or refused for good, while some subjects wait for a slot.
func (b *breaker) answered(t ticket, waiting int, now time.Duration) {
	if t.era != b.era {
		return
	}
	b.spacing += (min(now-b.succeededAt, time.Second) - b.spacing) / 32
	b.strikes, b.untriedMayProbe, b.succeededAt = 0, true, now
	b.floor.review(waiting, now)
	switch {
	case b.open:
		b.open, b.era, b.window = false, b.era+1, min(firstWindow, b.most)
		b.spacing, b.floor = 0, floor{leastRate, waiting, waiting, now}
	case !b.backlog:
	case b.saves.Slow() && b.spacing.Seconds()*b.floor.rate < 1:
		b.window = max(b.window-gentleGrowth, 1)
		b.threshold = min(b.threshold, b.window)
	case b.window < b.threshold:
		b.window = min(b.window+1, b.most)
	default:
		b.window = min(b.window+gentleGrowth, b.most)
	}
}
