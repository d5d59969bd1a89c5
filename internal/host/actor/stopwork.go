package actor

import (
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/host/calls"
	"github.com/tessel-freight/tessel/internal/host/crashguard"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// This file tells outside systems to give up cancelled work. Nothing here need outlast the subject's stay in memory: its record says that a stop is due.

// stopBackoff also bounds the wait that an outside system can ask for.
var stopBackoff = syncx.Backoff{First: 100 * time.Millisecond, Last: 5 * time.Second}

// stopsUnsaved is how many tries may go unanswered before that is worth a step.
const stopsUnsaved = 1

// stopTries is a subject's work on one commitment's stop.
type stopTries struct {
	// None goes until the cancel is saved, at this position of this generation's view.
	cancelledAt uint64
	generation  uint32
	// underWay may be nil.
	underWay *calls.Stop
	// last is nil until a try has ended, and unsaved says that it is a failure that is worth a step.
	last    *tesselv1.Stop
	unsaved bool
	count   int
	nextAt  time.Duration
}

type (
	// SendStop asks for a StopEnded.
	SendStop struct {
		To   Mailbox
		Stop *calls.Stop
	}
	// StopEnded brings a try that has ended.
	StopEnded struct {
		isEvent
		Stop *calls.Stop
	}
)

// stopDue takes nil too.
func (a *Subject) stopDue(c *tesselv1.Commitment) bool {
	return commitment.StopDue(c) && a.Kind.Actions[c.Promise.Action].Stops()
}

// startStops sends each that is due, and whose time has come.
func (a *Subject) startStops() {
	if !a.Kind.HasStops || a.epoch == 0 {
		return
	}
	for id := range a.stops {
		if !a.stopDue(a.view.Commitment(id)) && !a.changing(id) {
			a.forgetStop(id)
		}
	}
	for _, c := range a.view.Owed(a.stopDue) {
		if tries := a.triesOfStop(c.Id); a.maySendStop(c, tries) {
			tries.underWay = a.shard.Calls.NewStop(c, a.Kind.Actions[c.Promise.Action], a.saved, a.probeOfCall(c, crashguard.StopCall))
			a.stopsUnderWay++
			a.emit(SendStop{a.mailbox, tries.underWay})
		}
	}
}

func (a *Subject) triesOfStop(id string) *stopTries {
	tries, known := a.stops[id]
	if !known {
		if tries = new(stopTries); a.stops == nil {
			a.stops = map[string]*stopTries{}
		}
		a.stops[id] = tries
	}
	if !known || tries.generation != a.generation {
		tries.cancelledAt, tries.generation = 0, a.generation
		for f := a.inFlight.first; f != nil; f = f.next {
			if f.changesCommitment(id) {
				tries.cancelledAt = f.position
			}
		}
	}
	return tries
}

// maySendStop arranges to look again if only time stands in the way.
func (a *Subject) maySendStop(c *tesselv1.Commitment, tries *stopTries) bool {
	switch {
	case tries.underWay != nil || a.saved < tries.cancelledAt:
		return false
	case !commitment.StopSuffices(tries.last, c):
		tries.last, tries.count = nil, 0
	case commitment.Answered(tries.last):
		return false
	case a.before(tries.nextAt):
		a.lookAgainIn(tries.nextAt - a.uptime())
		return false
	}
	return !a.rests(c, crashguard.StopCall)
}

func (a *Subject) stopEnded(stop *calls.Stop) {
	c := stop.Commitment
	tries := a.stops[c.Id]
	if tries == nil || tries.underWay != stop {
		return
	}
	a.stopsUnderWay, a.tasksDue = a.stopsUnderWay-1, true
	tries.underWay, tries.last, tries.count = nil, stop.Record, tries.count+1
	tries.nextAt = a.uptime() + min(max(stopBackoff.After(tries.count), stop.RetryAfter), stopBackoff.Last)
	if commitment.Answered(stop.Record) {
		a.shard.Executor.ForgetStop(c.Id)
	} else {
		tries.unsaved = tries.unsaved || worthSaving(tries.count, stopsUnsaved)
		a.Kind.Actions[c.Promise.Action].CallPool.NoteUnansweredStop(c, stop.Record.Reason)
	}
}

// draftStops records answers, and some failures. A tractor that is offline keeps those in memory, where they cannot fill its disk.
func (a *Subject) draftStops() {
	if a.stops == nil {
		return
	}
	for _, c := range a.view.Owed(a.stopDue) {
		switch tries := a.stops[c.Id]; {
		case len(a.draft.Step().Entry.Commitments) >= stepReleases:
			return
		case tries == nil || !commitment.StopSuffices(tries.last, c):
		case commitment.Answered(tries.last) && a.Format() < commitment.RecordsStops:
			a.lookAgainIn(longestAlarm) // Until the upgrade is finished, only this memory spares the outside system a repeat.
		case commitment.Answered(tries.last) && a.shard.Policy.SpoolFull():
			a.lookAgainIn(calls.Recheck)
		case commitment.Answered(tries.last), tries.unsaved && a.Format() >= commitment.RecordsStops && a.shard.Policy.MayRelease():
			tries.unsaved = false
			a.draft.Stop(c.Id, tries.last)
		}
	}
}

// stopsSaved follows each accepted step of a subject that has some.
func (a *Subject) stopsSaved(f *InFlight) {
	for _, changed := range f.changes {
		a.tasksDue = a.tasksDue || a.stops[changed.id] != nil
	}
}

// awaitsFirstStop reports whether a commitment has a stop that this host has yet to try.
func (a *Subject) awaitsFirstStop(c *tesselv1.Commitment) bool {
	return a.stopDue(c) && (a.stops[c.Id] == nil || a.stops[c.Id].last == nil)
}

func (a *Subject) forgetStop(id string) {
	a.shard.Executor.ForgetStop(id)
	if stop := a.stops[id].underWay; stop != nil {
		stop.Withdraw()
		a.stopsUnderWay--
	}
	if delete(a.stops, id); len(a.stops) == 0 {
		a.stops = nil
	}
}

func (a *Subject) forgetStops() {
	for id := range a.stops {
		a.forgetStop(id)
	}
}
