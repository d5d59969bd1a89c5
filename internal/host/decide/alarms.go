package decide

import (
	"iter"
	"maps"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
)

// Timers yields those that are set, in no order.
func (v *View) Timers() iter.Seq[*tesselv1.SetTimer] { return maps.Values(v.timers) }

// Timer returns nil for one that is not set.
func (v *View) Timer(name string) *tesselv1.SetTimer { return v.timers[name] }

// Fire decides a timer that has not come through the inbox. Only an item can be parked, so if
// the handler fails it returns false, and the draft must not be sealed. The view may then be spoiled.
func (d *Draft) Fire(set *tesselv1.SetTimer) bool {
	d.timerFired(&tesselv1.FiredTimer{Name: set.Timer.Name, SetAt: set.SetAt}, nil)
	cause := d.step.Entry.Cause
	if cause != nil {
		cause.SetAt = set.SetAt
	}
	return cause != nil
}

// MissDeadline is the same for a commitment's deadline, but its step stands in any case.
func (d *Draft) MissDeadline(c *tesselv1.Commitment) { d.take(commitment.OnDeadline(c)) }

// MissReport is MissDeadline for the report on a long action.
func (d *Draft) MissReport(c *tesselv1.Commitment) {
	d.take(commitment.OnSilence(c, commitment.ReportBy(c)))
}

// CatchUp is MissDeadline for a handler that was put off. c may be settled.
func (d *Draft) CatchUp(c *tesselv1.Commitment) { d.notify(c, commitment.OnPutOff(c)) }
