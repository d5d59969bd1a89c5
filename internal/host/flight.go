package host

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/host/decide"
)

// flight is a step from when it is decided until its result is dealt with.
type flight struct {
	// work and view are what its subject had at the time.
	work *work
	view *decide.View
	next *flight
	// cause identifies the step's input across reloads.
	cause   any
	request *request
	// outcomes are the attempts whose ends it records, and releases those that it allows.
	outcomes, releases attemptList
	changes            []*tesselv1.CommitmentChange
	finding            *finding
	// round is its proposal's, if it releases anything.
	round  *round
	result atomic.Pointer[pb.Result]

	// These are what it needs of its entry. receipt is nil if that answers no request.
	position, epoch, run        uint64
	bytes                       int32
	endsEpoch, endsEcho, vetoed bool
	// These are as in decide.Draft.
	worthSparing decide.Handler
	cancels      []string
	// answers says that it takes a message.
	answers bool
	receipt *tesselv1.Receipt
}

// flightList is a subject's flights, in the order of their steps.
type flightList struct {
	list[flight, *flight]
	count, bytes int32
}

// Len is the number of flights.
func (l *flightList) Len() int { return int(l.count) }

func (l *flightList) push(f *flight) {
	l.list.push(f)
	l.count, l.bytes = l.count+1, l.bytes+f.bytes
}

func (l *flightList) pop() *flight {
	f := l.list.pop()
	l.count, l.bytes = l.count-1, l.bytes-f.bytes
	return f
}

// setbacks is what a subject keeps of the steps that its shard did not accept.
type setbacks struct {
	// redo holds their requests, which go ahead of the waiting ones.
	redo requestList
	// broken means that a flight was rejected, so the verdicts on those behind it say little.
	broken bool
	// refusals is keyed by the cause of a step that the shard refused.
	refusals map[any]refusals
	// putOff has, by their causes, the results of steps that had to follow the inbox.
	putOff map[any]*pb.Result
	// Chores share one cause, so putOffChore names a commitment that theirs was for.
	putOffChore string
	// Until outboxFullUntil, steps that send are not tried. Those that take a message have more room, and so a time of their own.
	outboxFullUntil, answersFullUntil time.Duration
}

func (a *incarnation) flightsFull() bool {
	return a.inFlight.Len() >= maxFlights || a.inFlight.bytes >= maxFlightBytes
}

// flightFor returns an empty flight. A request, a grant or an attempt has one step under way at most, so that is part of its record.
func flightFor(cause any) (f *flight) {
	switch cause := cause.(type) {
	case *request:
		f = &cause.flight
	case *attempt:
		f = &cause.flight
	case *grant:
		f = &cause.flight
	default:
		return new(flight)
	}
	if f.cause != nil { // It was drafted, and did not take off.
		*f = flight{}
	}
	return f
}

// draftStep begins the draft of a step. If the shard has refused this cause's step
// for good, the draft has a veto. The subject's own work may have lost a
// race, so it gets a second try first.
func (a *incarnation) draftStep(cause any) *flight {
	a.beginDeciding()
	f := flightFor(cause)
	f.work, f.view, f.cause, a.kit.drafted = a.work, a.view, cause, f
	a.startDraft()
	if refused, found := a.refusals[cause]; found {
		a.draft.Skip(refused.lost)
		a.draft.BarRetirement(refused.cannotRetire)
		a.draft.EndWith(refused.lastRulings)
		if _, isRequest := cause.(*request); refused.final() && (isRequest || refused.count >= vetoAfter) {
			a.draft.Veto(refused.why)
			a.draft.Blame(refused.blamed)
			a.draft.Spare(refused.spared)
			f.vetoed = true
		}
	}
	return f
}

// takeOff seals the draft and submits it.
func (a *incarnation) takeOff(f *flight) { a.takeOffFrom(nil, f) }

// takeOffFrom is takeOff for a request that may have a place among like ones.
func (a *incarnation) takeOffFrom(place *corePlace, f *flight) {
	a.endDeciding()
	a.draft.Seal()
	step := a.draft.Step()
	a.noteReleases(f, step.Released)
	place.setComputing(false)
	a.submit(f, step)
	place.setComputing(true)
	if a.view.Spoiled() || step.Entry.Retires != nil {
		a.discard()
	} else if step.Entry.HandOver == nil {
		a.grow(step)
	}
}

func (a *incarnation) submit(f *flight, step *decide.Step) {
	entry := &step.Entry
	f.changes, f.endsEcho, a.kit.drafted = entry.Commitments, entry.EndsEcho != nil, nil
	f.worthSparing, f.cancels = a.draft.WorthSparing(), a.draft.Cancels()
	a.noteChanges(f)
	a.dropQuestions(f)
	f.position, f.epoch, f.run, f.bytes, f.endsEpoch = entry.Position, entry.Epoch, entry.Run, int32(len(step.Raw)), entry.HandOver != nil || entry.Retires != nil
	// A refusal from the inbox may only clear the copy of a request that ran on a tractor, so repeats must ask for the first result.
	if f.request != nil && (entry.Takes == 0 || entry.Request.Refusal == nil) {
		f.receipt = entry.Receipt()
	}
	a.inFlight.push(f)
	if step.Command.GetStep().Validity = a.validity(f); a.mayStrandMail(f, entry) {
		a.submitIfNoMail(f, step.Command.CloneVT())
	} else {
		a.table.submitStep(&step.Command, a, f)
	}
}

// landAlone is a short turn on the goroutine that brought a result. For most steps all
// that is left is to answer and to start their actions, which runs no handler.
// Anything more gets a turn of its own.
func (a *incarnation) landAlone(kit *kit) ending {
	a.kit = kit
	a.land()
	settled := a.view != nil && !a.fenced && !a.choresDue && !a.woken && !a.moreItems && a.wakesRead == a.wakes
	if settled && a.leaving == nil && !a.before(a.quietUntil) {
		a.launch()
	}
	a.kit = nil
	return a.rest(!settled || !a.ready.empty() || a.busyBesideCalls())
}

// land deals with the results that have come, in the order of their steps.
func (a *incarnation) land() {
	for a.inFlight.Len() > 0 {
		result := a.inFlight.first.result.Load()
		if result == nil {
			return
		}
		f := a.inFlight.pop()
		if result.Verdict == pb.Verdict_ACCEPTED {
			a.accepted(f, result)
		} else {
			a.rejected(f, result)
		}
		*f = flight{} // Its record may live on, and take off again.
	}
	if a.broken {
		a.broken = false
		a.requeue()
	}
}

func (a *incarnation) accepted(f *flight, result *pb.Result) {
	a.table.StepsSaved.Add(1)
	if a.saved = f.position; a.failures > 0 {
		a.failures = 0
	}
	if len(a.refusals)+len(a.putOff) > 0 {
		a.forgetRefusals(f.cause)
		delete(a.putOff, f.cause)
	}
	if a.epoch != f.epoch {
		a.hold(f.epoch)
		a.quietUntil = max(a.quietUntil, a.quietFor(result.QuietMs))
		a.notePin(result.Pinned)
	}
	a.countSettling(&a.kit.turnover, f.changes)
	a.releasesSaved(f, result)
	if a.table.Policy.Provisional && slices.ContainsFunc(f.changes, func(c *tesselv1.CommitmentChange) bool { return c.HandlerFailure != "" }) {
		a.choresDue = true // So that stepCatchUp sees it.
	}
	if f.endsEpoch {
		a.table.ending.pinned.Delete(a.id)
		a.fence()
	}
	if f.request != nil {
		a.finish(f.request, f.receipt)
	}
}

// hold notes that the subject's run holds an epoch.
func (a *incarnation) hold(epoch uint64) {
	a.epoch, a.choresDue = epoch, true
	if !a.fenced {
		a.heldBy.Store(a.run)
	}
}

// quietFor returns the end of a quiet time that starts now.
func (a *incarnation) quietFor(ms uint64) time.Duration {
	if ms == 0 {
		return 0
	}
	return a.uptime() + time.Duration(ms)*time.Millisecond
}

func (a *incarnation) rejected(f *flight, result *pb.Result) {
	a.undo(f)
	a.holdCancelled(f.cause, f.cancels)
	if result.Verdict == pb.Verdict_RUN_ENDED || !a.broken {
		a.judge(f, result)
	}
	if a.fenced {
		a.table.host.fencedWrites.Add(1)
	}
	a.broken = true
	a.discard()
	if f.request != nil {
		a.requestRejected(f.request, result)
	}
}

// judge acts on the verdict that broke the chain of flights.
func (a *incarnation) judge(f *flight, result *pb.Result) {
	if a.heedFence(f.run, result) || a.notePutOff(f, result) || result.Verdict == pb.Verdict_DUPLICATE && f.cause == any(f.request) {
		return
	}
	why := cmp.Or(result.Refusal, refusal.New(refusal.Internal, "the shard answered %s", result.Verdict))
	if rulings := result.UnrecordedRulings; rulings != nil {
		a.amendRefusals(f.cause, func(r *refusals) { r.lastRulings = rulings })
		return
	}
	if result.Verdict == pb.Verdict_REFUSED && !mayBeSaved(result) {
		a.amendRefusals(f.cause, func(r *refusals) { r.note(a.id, f, why) })
		if why.Retryable() && !a.outboxFullFor(f.answers) {
			if a.outboxFullUntil = a.uptime() + outboxWait; f.answers {
				a.answersFullUntil = a.outboxFullUntil
			}
			return
		}
		a.table.Log.Warn("the shard refused a step", "subject", a.id, "position", f.position, "reason", why)
	}
	a.fail(why)
}

// mayBeSaved holds for a repeated step that its shard could not compare with the journal.
func mayBeSaved(result *pb.Result) bool {
	return result.Verdict == pb.Verdict_REFUSED && refusal.Is(result.Refusal, refusal.Unknown)
}

// heedFence reports whether a result says that run has lost the subject, and acts on it.
func (a *incarnation) heedFence(run uint64, result *pb.Result) bool {
	if result.Verdict == pb.Verdict_RUN_ENDED {
		a.table.EndRun(run)
	} else if result.Verdict != pb.Verdict_FENCED {
		return false
	}
	a.fence()
	return true
}

// stepBegin begins the epoch of a woken subject that had no other step to take.
func (a *incarnation) stepBegin() bool {
	if !a.woken {
		return false
	}
	if a.woken = false; !a.view.Begins() || a.saved == 0 {
		return false
	}
	a.takeOff(a.draftStep(nil))
	return true
}
