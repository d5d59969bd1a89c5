package decide

import (
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/shard"
)

// A timer that is set while a tractor's time is in doubt may be meant as "in ten minutes", and a link must not cut that short.
// See journal/bugs/a-timer-set-after-a-reboot-fired-at-the-link.md.

// hold puts a timer that the step sets in the view. Before an upgrade is finished, only this copy can be marked.
func (d *Draft) hold(timer *tesselv1.Timer) {
	set := shard.HeldAs(&d.step.Entry, timer)
	shard.MarkUndated(set, &d.step.Entry, d.undated)
	d.view.putTimer(set)
}

// UndatedTimer is the one with the first name, or nil.
func (v *View) UndatedTimer() (first *tesselv1.SetTimer) {
	if v.undatedTimers == 0 {
		return nil
	}
	for name, set := range v.timers {
		if set.Undated != nil && (first == nil || name < first.Timer.Name) {
			first = set
		}
	}
	return first
}

// Date sets an undated timer again, for when its wait has surely passed.
func (d *Draft) Date(set *tesselv1.SetTimer) {
	age, timer := d.host.Age(set.Undated), set.Timer.CloneVT()
	due := timestamppb.New(time.UnixMilli(d.now.Add(-age).UnixMilli() + set.WaitMs + 1))
	if due.IsValid() && due.AsTime().After(timer.Due.AsTime()) {
		timer.Due = due
	}
	d.echo(shard.EchoIn(set))
	d.step.Entry.Timers = []*tesselv1.Timer{timer}
	d.hold(timer)
}

// OwesUndated reports whether an unsettled commitment has times that may be early.
func (v *View) OwesUndated() bool { return v.owed.terms.undated > 0 }

// DateCommitments moves the times of some such commitments to when their waits have surely passed.
func (d *Draft) DateCommitments() {
	for _, c := range d.view.oldest(releasedAlong, commitment.IsUndated) {
		d.bytes += changeBytes
		d.take(commitment.Date(c, d.now.Add(-d.host.Age(c.Promise.Undated.Made))))
	}
}

// isLate reports whether a commitment's deadline has passed. One that is undated goes by its age once the time is known.
func (d *Draft) isLate(p *tesselv1.Promise) bool {
	now := d.host.SiteTime(d.now)
	if p.Undated != nil && d.undated == nil && p.Deadline.AsTime().UnixMilli() > p.Undated.MadeUnixMs {
		now = time.UnixMilli(p.Undated.MadeUnixMs).Add(d.host.Age(p.Undated.Made))
	}
	return now.After(p.Deadline.AsTime())
}
