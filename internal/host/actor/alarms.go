package actor

import (
	"cmp"
	"strings"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/host/calls"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/shard"
)

// A tractor fires its subject's timers and deadlines itself, once the site's clock has surely come to them.

const (
	// inboxGrace lets the shard's own item come first over a good link, which saves the step that would clear it.
	inboxGrace = 25 * time.Millisecond
	// longestAlarm bounds what is lost to a clock that is set, or a machine that is suspended.
	longestAlarm = time.Minute
)

// alarm is a timer as it was set, or else a commitment's deadline or the time for its report. It is the cause of the step that handles it.
type alarm struct {
	subject, name string
	setAt         uint64
	report        bool
}

func (a *Subject) onBoard() bool { return a.shard.Policy.OnBoard(a.ID) }

// stepAlarm takes a step that only time calls for, or arranges a turn for the next.
func (a *Subject) stepAlarm() bool {
	if a.view.Timed() && a.stepExpiry() {
		return true
	} else if !a.onBoard() {
		return a.stepDating()
	}
	return a.stepDue() || a.stepCatchUp()
}

// stepDating moves the timers and the commitments' times that a tractor set with its time in doubt, once the time is known.
func (a *Subject) stepDating() bool {
	set := a.view.UndatedTimer()
	if set == nil && !a.view.OwesUndated() || a.timeInDoubt() {
		return false
	}
	if set == nil {
		f := a.draftTimely(datingCause{})
		a.draft.DateCommitments()
		a.propose(f)
		return true
	}
	f := a.draftTimely(alarm{subject: a.ID, name: set.Timer.Name, setAt: set.SetAt})
	a.draft.Date(set)
	a.propose(f)
	return true
}

// datingCause is the cause of a step that dates commitments.
type datingCause struct{}

func (a *Subject) timeInDoubt() bool { return a.shard.Policy.Undated() != nil }

// Age implements decide.Host.
func (a *Subject) Age(then *tesselv1.Uptime) time.Duration {
	age, _ := a.shard.Policy.Age(then)
	return age
}

func (a *Subject) stepDue() bool {
	p, now := &a.shard.Policy, env.BoundsOf(a.shard.Clock)
	if a.stepDating() { // After the reading, which a link may have moved on.
		return true
	}
	next, due, found := a.nextAlarm(now)
	if !found {
		return false
	}
	if p.Provisional && p.Linked() {
		due = due.Add(inboxGrace)
	}
	if now.Earliest.Before(due) {
		a.lookAgainAt(due, now)
		return false
	}
	f := a.draftTimely(next)
	switch {
	case next.report:
		a.draft.MissReport(a.view.Commitment(next.name))
	case next.setAt == 0:
		a.draft.MissDeadline(a.view.Commitment(next.name))
	case !a.draft.Fire(a.view.Timer(next.name)):
		a.endDeciding()
		if a.leaveToInbox(next); a.view.Spoiled() {
			a.discard()
		}
		return true
	}
	a.propose(f)
	return true
}

// draftTimely reads the clock anew. The turn's reading may be from before the time that the step is for.
func (a *Subject) draftTimely(cause any) *InFlight {
	a.scratch.Now = time.Time{}
	return a.draftStep(cause)
}

// nextAlarm has the order in which the shard would fire them, but passes over those that are due and must wait.
func (a *Subject) nextAlarm(now env.Bounds) (next alarm, due time.Time, found bool) {
	consider := func(other alarm, at time.Time) {
		if !found || cmp.Or(at.Compare(due), cmp.Compare(min(other.setAt, 1), min(next.setAt, 1)), strings.Compare(other.name, next.name)) < 0 {
			if _, failed := a.shard.failedTimers.Load(other); !failed {
				next, due, found = other, at, true
			}
		}
	}
	for set := range a.view.Timers() {
		switch at := set.Timer.Due.AsTime(); {
		case !shard.Fires(set.Timer):
		case now.Earliest.Before(at), !a.timerWaits(set):
			consider(alarm{subject: a.ID, name: set.Timer.Name, setAt: set.SetAt}, at)
		}
	}
	for _, c := range a.view.Owed(func(c *tesselv1.Commitment) bool { return c.Promise.Deadline != nil && !c.Overdue }) {
		consider(alarm{subject: a.ID, name: c.Id}, c.Promise.Deadline.AsTime())
	}
	misdated := a.misdated
	a.misdated = nil
	// The report on any other action may be waiting at the site.
	for _, c := range a.view.Owed(func(c *tesselv1.Commitment) bool {
		return c.Promise.OnBoard && commitment.Accepted.Has(c) && !a.newsWaits(c.Id)
	}) {
		consider(alarm{subject: a.ID, name: c.Id, report: true}, a.reportDue(c, now, misdated))
	}
	return next, due, found
}

// acceptanceID tells one acceptance of a commitment from the next.
type acceptanceID struct {
	commitment string
	reportBy   int64
}

// reportDue goes by the uptime for an acceptance that is undated, or is dated in the future, since the site's clocks were ahead then or are behind now.
// earlier is a.misdated as the last look left it.
func (a *Subject) reportDue(c *tesselv1.Commitment, now env.Bounds, earlier map[acceptanceID]time.Duration) time.Time {
	p, due, longest := &a.shard.Policy, c.Acceptance.ReportBy.AsTime(), commitment.LongestSilence(c)
	if heard := c.Acceptance.Undated; heard != nil {
		if age, known := p.Age(heard); known {
			return now.Earliest.Add(time.Duration(c.ReportWithinMs)*time.Millisecond - age)
		}
	}
	id := acceptanceID{c.Id, commitment.ReportBy(c)}
	if !p.Provisional || earlier[id] == 0 && due.Sub(p.SiteTime()) <= longest {
		return due
	}
	if a.misdated == nil {
		a.misdated = map[acceptanceID]time.Duration{}
	}
	a.misdated[id] = cmp.Or(earlier[id], a.uptime()+longest)
	if timed := now.Earliest.Add(a.misdated[id] - a.uptime()); timed.Before(due) {
		return timed
	}
	return due
}

// timerWaits reports whether one that is due may not fire yet, and if so arranges to look again.
func (a *Subject) timerWaits(set *tesselv1.SetTimer) bool {
	switch {
	case set.SetAt > a.saved: // A timer that keeps setting itself in the past must leave room for requests.
		a.lookAgainIn(calls.Moment)
	case a.shard.Policy.SpoolFull():
		a.lookAgainIn(calls.Recheck)
	default:
		return false
	}
	return true
}

// leaveToInbox is for a timer whose handler has failed. The shard parks it, and spaces its tries.
func (a *Subject) leaveToInbox(timer alarm) {
	failed := &a.shard.failedTimers
	for key := range failed.Range {
		if old := key.(alarm); old.subject == a.ID && a.view.Timer(old.name).GetSetAt() != old.setAt {
			failed.Delete(old)
		}
	}
	failed.Store(timer, nil)
	a.forgetRefusals(timer)
}

// lookAgainAt makes sure of a turn, with its tasks, once the site's clock has come to a time.
func (a *Subject) lookAgainAt(at time.Time, now env.Bounds) {
	wait := at.Sub(now.Earliest)
	a.shard.Policy.AwaitsTime(wait)
	a.lookAgainIn(wait)
}

// lookAgainIn keeps the subject in memory if nothing else would bring it back in time. A shard's leader wakes it for an earliest or latest start,
// but by its own clock, which may be a little ahead.
func (a *Subject) lookAgainIn(wait time.Duration) {
	at := a.uptime() + min(max(wait, time.Millisecond), longestAlarm)
	if a.setAlarm(at); a.shard.Policy.Provisional || wait < a.shard.Memory.Idle && !a.shard.OverBudget() {
		a.firstCheckAt = max(a.firstCheckAt, at+longestAlarm)
	} else if wait <= calls.Recheck {
		a.firstCheckAt = max(a.firstCheckAt, at+calls.Recheck)
	}
}
