package shard

import "github.com/tessel-freight/tessel/api/tesselv1"

// A tractor fires its own timers, in steps that take no item. Such a step uses the timer up, so an item
// that the shard has made for it meanwhile is as stale as that of a timer which was replaced.

// fired is the timer that a step handles or parks, or nil.
func (d *draft) fired() *tesselv1.FiredTimer {
	if cause := d.entry.Cause; cause.GetSetAt() != 0 {
		return &tesselv1.FiredTimer{Name: cause.Timer, SetAt: cause.SetAt}
	}
	return d.taken.GetTimer()
}

// checkFiring trusts a tractor with the time, since a leader's clock that is a little behind must not cost it its steps.
func (sc *timerStore) checkFiring(d *draft) *tesselv1.Refusal {
	cause := d.entry.Cause
	if cause.GetSetAt() == 0 {
		return nil
	}
	switch set := sc.editTimer(d, cause.Timer).before; {
	case d.taken != nil:
		return invalid("a step that fires a timer on board takes no item")
	case set.GetSetAt() != cause.SetAt:
		return wrongState("timer %q has fired, or was cancelled or replaced", cause.Timer)
	case set.Timer.Question.GetUnanswered():
		return wrongState("timer %q is that of an unanswered question, and never fires", cause.Timer)
	case set.Timer.When != nil:
		return wrongState("timer %q waits for a tractor's presence, so only the site fires it", cause.Timer)
	case !d.byTractor && set.Timer.Due.AsTime().UnixMilli() > sc.wallUnixMS:
		return wrongState("timer %q is not due", cause.Timer)
	}
	return nil
}

// HeldAs is SetBy for a holder's own copy. An echo with no date is spent there too, and does not run out, since no item may come to bear it.
func HeldAs(entry *tesselv1.Entry, timer *tesselv1.Timer) *tesselv1.SetTimer {
	set := SetBy(entry, timer)
	if entry.EchoMs > 0 && timer.Due != nil {
		set.EchoMs = max(set.EchoMs, spentMS)
	}
	return set
}
