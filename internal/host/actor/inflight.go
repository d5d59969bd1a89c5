package actor

import (
	"cmp"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/host/calls"
	"github.com/tessel-freight/tessel/internal/host/decide"
	"github.com/tessel-freight/tessel/internal/host/permit"
	"github.com/tessel-freight/tessel/internal/platform/prefetch"
)

// InFlight is a step from when it is decided until its result is dealt with.
type InFlight struct {
	// work and view are what its subject had at the time.
	work *work
	view *decide.View
	next *InFlight
	// cause identifies the step's input across reloads.
	cause   any
	request *Request
	// outcomes are the attempts whose ends it records, and releases those that it allows.
	outcomes, releases attemptList
	changes            []change
	oneChange          [1]change
	finding            *finding
	// grant is one that it records.
	grant *Grant
	// round is its proposal's, and leaseMS as in pb.Step, if it releases anything.
	round   *calls.Round
	leaseMS uint32
	// doubts counts the commitments that it puts in doubt.
	doubts uint32
	result *pb.Result
	// mailed and nextMailed belong to its subject's mail.
	mailed     *pb.Result
	nextMailed *InFlight

	// These are what it needs of its entry. receipt is nil if that answers no request.
	position, epoch, run                       uint64
	bytes                                      int32
	endsEpoch, endsEcho, vetoed, handlerFailed bool
	// These are as in decide.Draft.
	worthSparing decide.Handler
	cancels      []string
	// answers says that it takes a message.
	answers bool
	receipt *tesselv1.Receipt
}

// change is what a step keeps of its changes to one commitment, since its draft reuses them.
type change struct {
	id string
	// number is as in decide.NumberOf. It is set with opened or settled, of which one at most is.
	number  uint64
	opened  *tesselv1.Promise
	settled *tesselv1.Settlement
}

func (f *InFlight) keep(changes []*tesselv1.CommitmentChange) {
	f.changes = f.oneChange[:0]
	for i, c := range changes {
		if c.GetDoubt() != "" {
			f.doubts++
		}
		kept := change{id: c.Id, opened: c.GetOpen(), settled: c.GetSettle()}
		if f.handlerFailed = f.handlerFailed || c.HandlerFailure != ""; kept.opened != nil || kept.settled != nil {
			kept.number = decide.NumberOf(c.Id)
		} else if i > 0 && changes[i-1].Id == c.Id || i+1 < len(changes) && changes[i+1].Id == c.Id && changes[i+1].GetSettle() != nil {
			continue
		}
		f.changes = append(f.changes, kept)
	}
}

func (f *InFlight) changesCommitment(id string) bool {
	return slices.ContainsFunc(f.changes, func(c change) bool { return c.id == id })
}

// inFlightList is a subject's steps in flight, in the order of their steps.
type inFlightList struct {
	list[InFlight, *InFlight]
	count, bytes int32
}

// Len is the number of steps in flight.
func (l *inFlightList) Len() int { return int(l.count) }

func (l *inFlightList) push(f *InFlight) {
	l.list.push(f)
	l.count, l.bytes = l.count+1, l.bytes+f.bytes
}

func (l *inFlightList) pop() *InFlight {
	f := l.list.pop()
	l.count, l.bytes = l.count-1, l.bytes-f.bytes
	return f
}

// rejections is what a subject keeps of the steps that its shard did not accept.
type rejections struct {
	// redo holds their requests, which go ahead of the waiting ones.
	redo requestList
	// broken means that a step was rejected, so the verdicts on those behind it say little.
	broken bool
	// refusals is keyed by the cause of a step that the shard refused.
	refusals map[any]refusals
	// putOff has, by their causes, the results of steps that had to follow the inbox.
	putOff map[any]*pb.Result
	// Tasks share one cause, so putOffTask names a commitment that theirs was for.
	putOffTask string
	// Until outboxFullUntil, steps that send are not tried. Those that take a message have more room, and so a time of their own.
	outboxFullUntil, answersFullUntil time.Duration
}

func (a *Subject) inFlightFull() bool {
	return a.inFlight.Len() >= maxInFlight || a.inFlight.bytes >= maxInFlightBytes
}

// inFlightFor returns an empty step. A request or an attempt has one step under way at most, so that is part of its record.
func inFlightFor(cause any) (f *InFlight) {
	switch cause := cause.(type) {
	case *Request:
		f = &cause.step
	case *attempt:
		f = &cause.step
	default:
		return new(InFlight)
	}
	if f.cause != nil { // It was drafted, and was not proposed.
		*f = InFlight{}
	}
	return f
}

// draftStep begins the draft of a step. If the shard has refused this cause's step
// for good, the draft has a veto. The subject's own work may have lost a
// race, so it gets a second try first.
func (a *Subject) draftStep(cause any) *InFlight {
	a.beginDeciding()
	f := inFlightFor(cause)
	f.work, f.view, f.cause, a.scratch.drafted = a.work, a.view, cause, f
	a.startDraft()
	if len(a.refusals) == 0 {
		return f
	}
	if refused, found := a.refusals[cause]; found {
		a.draft.Skip(refused.lost)
		a.draft.BarRetirement(refused.cannotRetire)
		a.draft.EndWith(refused.lastRulings)
		if _, isRequest := cause.(*Request); refused.final() && (isRequest || refused.count >= vetoAfter) {
			a.draft.Veto(refused.why)
			a.draft.Blame(refused.blamed)
			a.draft.Spare(refused.spared)
			f.vetoed = true
		}
	}
	return f
}

// propose seals the draft and submits it.
func (a *Subject) propose(f *InFlight) { a.proposeFrom(nil, f) }

// proposeFrom is propose for a request that may have a place among like ones.
func (a *Subject) proposeFrom(place *permit.Place, f *InFlight) {
	a.endDeciding()
	a.draft.Seal()
	step := a.draft.Step()
	a.noteReleases(f, step.Released)
	place.SetComputing(false)
	a.submit(f, step)
	place.SetComputing(true)
	if a.view.Spoiled() || step.Entry.Retires != nil {
		a.discard()
	} else if step.Entry.HandOver == nil {
		a.grow(step)
	}
}

func (a *Subject) submit(f *InFlight, step *decide.Step) {
	entry := &step.Entry
	f.keep(entry.Commitments)
	f.endsEcho, a.scratch.drafted = entry.EndsEcho != nil, nil
	f.worthSparing, f.cancels = a.draft.WorthSparing(), a.draft.Cancels()
	a.noteChanges(f, entry.Commitments)
	a.dropQuestions(f)
	f.position, f.epoch, f.run, f.bytes, f.endsEpoch = entry.Position, entry.Epoch, entry.Run, int32(len(step.Raw)), entry.HandOver != nil || entry.Retires != nil
	// A refusal from the inbox may only clear the copy of a request that ran on a tractor, so repeats must ask for the first result.
	if f.request != nil && (entry.Takes == 0 || entry.Request.Refusal == nil) {
		f.receipt = entry.Receipt()
		prefetch.Beyond(f.receipt)
	}
	if last := a.inFlight.last; last != nil && last.view == f.view && last.position+1 != f.position {
		a.violated("entry %d was decided after entry %d", f.position, last.position)
	}
	a.inFlight.push(f)
	if step.Command.GetStep().Validity = a.validity(f); a.mayStrandMail(f, entry) {
		a.submitIfNoMail(f, step.Command.CloneVT())
	} else {
		a.submitStep(&step.Command, f)
	}
}

// Acknowledge is a short turn on the goroutine that brought a result. For most steps all
// that is left is to answer and to start their actions, which runs no handler.
// Anything more gets a turn of its own.
func (a *Subject) Acknowledge(s *Scratch) Ending {
	a.enter(s)
	a.acknowledge()
	settled := a.view != nil && !a.fenced && !a.tasksDue && !a.woken && !a.moreItems && a.wakesRead == a.wakes
	if settled && a.leaving == nil && !a.before(a.quietUntil) {
		a.launch()
	}
	return a.rest(!settled || !a.ready.empty() || a.busyBesideCalls())
}

// acknowledge deals with the results that have come, in the order of their steps.
func (a *Subject) acknowledge() {
	for a.inFlight.Len() > 0 {
		result := a.inFlight.first.result
		if result == nil {
			return
		}
		f := a.inFlight.pop()
		var spent any
		if result.Verdict == pb.Verdict_ACCEPTED {
			spent = f.cause
			a.accepted(f, result)
		} else {
			a.rejected(f, result)
		}
		*f = InFlight{} // Its record may live on, and have another step.
		a.scratch.recycle(spent)
	}
	if a.broken {
		a.broken = false
		a.requeue()
	}
}

func (a *Subject) accepted(f *InFlight, result *pb.Result) {
	a.scratch.Counts.StepsSaved++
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
	a.countSettling(&a.scratch.Counts.Settling, f.changes)
	a.countByKind(f)
	a.releasesSaved(f, result)
	if a.stops != nil {
		a.stopsSaved(f)
	}
	if a.shard.Policy.Provisional && f.handlerFailed {
		a.tasksDue = true // So that stepCatchUp sees it.
	}
	if f.endsEpoch {
		a.emit(Pin{a.ID, false})
		a.fence()
	}
	if f.request != nil {
		a.finish(f.request, f.receipt)
	}
}

// hold notes that the subject's run holds an epoch.
func (a *Subject) hold(epoch uint64) {
	a.epoch, a.tasksDue = epoch, true
	if !a.fenced {
		a.setHeld(true)
	}
}

// quietFor returns the end of a quiet time that starts now.
func (a *Subject) quietFor(ms uint64) time.Duration {
	if ms == 0 {
		return 0
	}
	return a.uptime() + time.Duration(ms)*time.Millisecond
}

func (a *Subject) rejected(f *InFlight, result *pb.Result) {
	a.undo(f)
	a.holdCancelled(f.cause, f.cancels)
	if result.Verdict == pb.Verdict_RUN_ENDED || !a.broken {
		a.judge(f, result)
	}
	if a.fenced {
		a.scratch.Counts.FencedWrites++
	}
	a.broken = true
	a.discard()
	if f.request != nil {
		a.requestRejected(f.request, result)
	}
}

// judge acts on the verdict that broke the chain of steps in flight.
func (a *Subject) judge(f *InFlight, result *pb.Result) {
	if a.heedFence(f.run, result) || a.notePutOff(f, result) || result.Verdict == pb.Verdict_DUPLICATE && f.cause == any(f.request) {
		return
	}
	why := cmp.Or(result.Refusal, refusal.New(refusal.Internal, "the shard answered %s", result.Verdict))
	if rulings := result.UnrecordedRulings; rulings != nil {
		a.amendRefusals(f.cause, func(r *refusals) { r.lastRulings = rulings })
		return
	}
	if result.Verdict == pb.Verdict_REFUSED && !mayBeSaved(result) {
		a.amendRefusals(f.cause, func(r *refusals) { r.note(a.ID, f, why) })
		if why.Retryable() && !a.outboxFullFor(f.answers) {
			if a.outboxFullUntil = a.uptime() + outboxWait; f.answers {
				a.answersFullUntil = a.outboxFullUntil
			}
			return
		}
		a.shard.Log.Warn("the shard refused a step", "subject", a.ID, "position", f.position, "reason", why)
	}
	a.fail(why)
}

// mayBeSaved holds for a repeated step that its shard could not compare with the journal.
func mayBeSaved(result *pb.Result) bool {
	return result.Verdict == pb.Verdict_REFUSED && refusal.Is(result.Refusal, refusal.Unknown)
}

// heedFence reports whether a result says that run has lost the subject, and acts on it.
func (a *Subject) heedFence(run uint64, result *pb.Result) bool {
	if result.Verdict == pb.Verdict_RUN_ENDED {
		a.shard.EndRun(run)
	} else if result.Verdict != pb.Verdict_FENCED {
		return false
	}
	a.fence()
	return true
}

// stepBegin begins the epoch of a woken subject that had no other step to take.
func (a *Subject) stepBegin() bool {
	if !a.woken {
		return false
	}
	if a.woken = false; !a.view.Begins() || a.saved == 0 {
		return false
	}
	a.propose(a.draftStep(nil))
	return true
}

func (a *Subject) submitStep(c *pb.Command, f *InFlight) {
	releases := !f.releases.empty()
	if releases {
		f.leaseMS = a.shard.Calls.LongerLease()
		c.GetStep().LeaseMs = f.leaseMS
	}
	command := a.scratch.encode(c)
	large := len(command) >= permit.LargeStepBytes && f.request != nil
	if large {
		a.shard.Large.Sent(permit.LikenessOf(a.Kind, f.request.send), int64(len(command)))
	}
	a.scratch.Steps = append(a.scratch.Steps, Step{By: a.mailbox, InFlight: f, Command: command, Releases: releases, Large: large})
}

// Run is the one that decided the step.
func (f *InFlight) Run() uint64 { return f.run }

// SetRound comes as the step is proposed.
func (f *InFlight) SetRound(r *calls.Round) { f.round = r }

// SetResult is for whoever has its subject's turn, and then calls Acknowledge.
func (f *InFlight) SetResult(result *pb.Result) { f.result = result }

// notePin hears from the epoch's first step as well as from the image, since a pin can be set between the two.
func (a *Subject) notePin(pinned bool) {
	if pinned {
		a.emit(Pin{a.ID, true})
	}
}
