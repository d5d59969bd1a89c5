package standby

import "time"

// This file shares out the follower's time, so that one costly kind does not leave the others cold.

const (
	// Following may take one part in followShare of one core, and save up followTimeBurst. Past that, the kind that took most pauses.
	followShare, followTimeBurst = 3, time.Second
	// Each step earns usualFollow more, which is little beside applying it. So a high rate alone pauses no kind.
	usualFollow = 2 * time.Microsecond
	// A step is charged longestFollow at most, so that a freeze does not count.
	longestFollow = 20 * time.Millisecond
	// Loads for standbys take one part in warmingShare of one core, or one in spareWarmingShare while cores are free, and save up warmingBurst.
	warmingShare, spareWarmingShare, warmingBurst = 8, 2, 5 * time.Millisecond
	// A host that runs no steps, as one that has just returned, has no callers to spare. It loads for idleWarming in each pass,
	// unless the replay of its logs needs the cores.
	idleWarming = 40 * time.Millisecond
	// A kind's first pause is short, since a burst may have caused it. Each that soon follows another is twice as long.
	firstPause, longestPause = 2 * time.Second, 10 * time.Second
)

// allowance is one kind's part. It belongs to the follower.
type allowance struct {
	// warming is how long its loads may take now, and spent is about how long following it took in the last second.
	warming, spent time.Duration
	// Its steps are not followed before the uptime pausedUntil.
	pause, pausedUntil time.Duration
	// hung has its decoders that were left behind, by subject.
	hung map[string]<-chan struct{}
}

// allow adds the time that has been earned since the last pass.
func (f *follower) allow() {
	set, now := f.set, f.set.Clock.Uptime()
	passed := now - f.now
	f.now, f.following = now, min(f.following+passed/followShare, followTimeBurst)
	if steps := set.stepsSaved(); steps != f.ownSteps {
		f.ownSteps, f.steppedAt = steps, now
	}
	earned, most := passed/warmingShare, warmingBurst
	if (f.ownSteps == 0 || now-f.steppedAt > time.Second) && !set.Cores.Crowded() {
		earned, most = idleWarming, idleWarming
	} else if set.Cores.Spare() > 0 {
		earned = passed / spareWarmingShare
	}
	var wanting time.Duration
	for _, k := range set.kinds {
		if k.allowance.warming < most {
			wanting++
		}
	}
	for _, k := range set.kinds {
		a := &k.allowance
		a.warming = min(a.warming+earned/max(wanting, 1), most)
		a.spent -= time.Duration(float64(a.spent) * min(passed.Seconds(), 1))
	}
}

// charge counts the time that one of a kind's steps took.
func (f *follower) charge(k *followedKind, took time.Duration) {
	if f.charged < f.freeFor {
		return
	}
	took = min(took, longestFollow)
	k.allowance.spent += took
	if f.following += usualFollow - took; f.following >= 0 {
		return
	}
	for _, other := range f.set.kinds {
		if other.allowance.spent > k.allowance.spent {
			k = other
		}
	}
	a := &k.allowance
	if f.now > a.pausedUntil+longestPause {
		a.pause = 0
	}
	a.pause = min(max(2*a.pause, firstPause), longestPause)
	if a.pause == longestPause {
		f.set.noteCold(&k.standing.costlyUntil)
	}
	// The others begin with a little in hand.
	a.pausedUntil, a.spent, f.following = f.now+a.pause, 0, followTimeBurst/10
}
