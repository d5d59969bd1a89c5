package tessel

import (
	"fmt"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/subject"
)

// OnBoard adds to the action's definition that only a tractor may start it.
// While a server runs the subject its commitments wait, and those in doubt are
// still checked. So a server's performer needs only a Check.
func (a *ActionType[S, A]) OnBoard() *ActionType[S, A] {
	if a.kind.inUse.Load() {
		a.kind.must(fmt.Errorf("%s can be marked as on board only before the kind is first used", a.schema))
	}
	a.onBoard = true
	return a
}

// OnBoard reports whether a tractor is deciding. A server does while the subject is docked or taken over.
func (d *Decision) OnBoard() bool { return d.in.OnBoard }

// TimeInDoubt reports that [Decision.Now] may be behind by any amount: the tractor has rebooted, and has had no link since.
// A timer that is set then keeps its wait, but a deadline or a time to start may have passed when the link comes.
func (d *Decision) TimeInDoubt() bool { return d.in.TimeInDoubt }

// ScheduleWhenSilent is [CommandType.Schedule] for a timer that also waits until
// the site does not hear the tractor of another subject. That takes about 3 s of
// silence, and says nothing of whether the tractor is at work. A zero due means now.
func (c *CommandType[C, R]) ScheduleWhenSilent(d *Decision, timer, tractor string, due time.Time, command C) {
	c.scheduleWhen(d, timer, &tesselv1.TractorPresence{Subject: tractor, Silent: true}, due, command)
}

// ScheduleWhenHeard is [CommandType.ScheduleWhenSilent] for a tractor that is linked to its site.
func (c *CommandType[C, R]) ScheduleWhenHeard(d *Decision, timer, tractor string, due time.Time, command C) {
	c.scheduleWhen(d, timer, &tesselv1.TractorPresence{Subject: tractor}, due, command)
}

func (c *CommandType[C, R]) scheduleWhen(d *Decision, timer string, when *tesselv1.TractorPresence, due time.Time, command C) {
	id, err := subject.Parse(when.Subject)
	if err == nil && id.Site != d.Site() {
		err = fmt.Errorf("a timer cannot wait for the tractor of %s, which is in another site", when.Subject)
	}
	if due.IsZero() {
		due = d.Now()
	}
	if d.check(err) {
		c.schedule(d, &tesselv1.Timer{Name: timer, When: when}, due, command)
	}
}
