package actor

import (
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host/crashguard"
	"github.com/tessel-freight/tessel/internal/host/executor"
)

// This file follows a release from the step that writes it to the step or
// report that ends it. The subject stays in memory all that time.

// MayRelease implements decide.Host. A release takes its slot first, so that
// nothing queues up released, where a crash would put it in doubt.
func (a *Subject) MayRelease(c *tesselv1.Commitment) bool {
	if c.AwaitingKey && !a.releasesEarly(c) {
		return false
	}
	action := a.Kind.Actions[c.Promise.Action]
	mayHaveRun := commitment.MayHaveRun(c)
	if !a.shard.Policy.MayStart(c) {
		a.noteAshore(c)
	} else if action == nil {
		a.noteUnperformed(c, "this host has no target or performer for it")
	}
	if action == nil || mayHaveRun && !a.repeats(c, action) || a.rests(c, crashguard.DoCall) || a.delayed(c.Id) {
		return false
	}
	if !mayHaveRun && a.keyIsBarred(c, action) {
		return false
	}
	if a.checking[c.Id] && (mayHaveRun || c.Promise.Key != "") {
		return false // The check could close the key under the call.
	}
	if a.awaitsNotice(c) || !a.siteAdmits(c) || !a.shard.Policy.MayStart(c) || !a.termsAdmit(c) || a.askedToWait(c) {
		return false
	}
	if len(a.draft.Step().Released) == stepReleases {
		a.tasksDue = true
		return false
	}
	call, taken := a.permits.Take(action.CallPool, a.mailbox, c, a.failed[c.Id].count)
	if taken {
		at := a.scratch.newAttempt()
		at.Shard, at.Owner, at.Ticket, at.Action, at.Permit = a.shard.Calls, a.mailbox, at, action, call
		a.scratch.drafted.releases.push(at)
		a.scratch.Counts.Attempts++
	}
	return taken
}

func (a *Subject) noteReleases(f *InFlight, released []*tesselv1.Commitment) {
	for i, at := 0, f.releases.first; at != nil; i, at = i+1, at.next {
		c := released[i]
		a.attempts.add(at)
		at.Released(c, a.probeOfCall(c, crashguard.DoCall))
	}
}

// noteChanges acts on what a step that is about to be submitted does to commitments.
func (a *Subject) noteChanges(f *InFlight, changes []*tesselv1.CommitmentChange) {
	for _, change := range changes {
		switch change.Change.(type) {
		case *tesselv1.CommitmentChange_Doubt:
			r := a.retries[change.Id]
			a.setRetry(change.Id, retry{unasked: true, askedKey: r.askedKey, refused: r.refused})
			a.tasksDue = true
			a.withdrawFrom(change.Id)
		case *tesselv1.CommitmentChange_CancelRequested:
			delete(a.retries, change.Id)
			a.tasksDue = true
			a.withdrawFrom(change.Id)
		case *tesselv1.CommitmentChange_Overdue:
			a.tasksDue = a.tasksDue || a.quiet()
		case *tesselv1.CommitmentChange_KeyGranted:
			if f.grant == nil {
				a.noteVerdict(change)
			}
		case *tesselv1.CommitmentChange_HandBack, *tesselv1.CommitmentChange_FreshKey:
			a.noteVerdict(change)
			if a.retries[change.Id].inDoubt {
				a.setRetry(change.Id, retry{at: a.uptime()}) // Its wait for a probe counts from now.
			}
			a.tasksDue = true
		case *tesselv1.CommitmentChange_Accept:
			a.forgetTries(change.Id)
			a.tasksDue = a.tasksDue || a.Kind.HasStops && a.stopDue(a.view.Commitment(change.Id))
			if change.Token != nil {
				a.withdrawFrom(change.Id) // News of an earlier call can overtake a repeat.
			}
		case *tesselv1.CommitmentChange_Settle:
			a.forgetTries(change.Id)
			byLastCall := !f.outcomes.empty() && f.outcomes.first.Commitment.Id == change.Id
			if change.GetSettle().Basis != tesselv1.Basis_UNSTARTED && !byLastCall {
				a.withdrawFrom(change.Id) // A ruling, or the success of an earlier call, can overtake a release.
			}
		}
	}
}

func (a *Subject) withdrawFrom(id string) {
	for at := range a.attempts.all() {
		if at.Commitment.Id == id {
			at.Overtake()
			a.withdraw(at)
		}
	}
}

// releasesSaved acts on what an accepted step releases and ends.
func (a *Subject) releasesSaved(f *InFlight, result *pb.Result) {
	if a.shard.Policy.Starter == nil && a.view == f.view {
		a.noticeSaved(f)
	} else {
		a.giveUpChanged(f.changes)
	}
	a.answerGrant(&f.grant, true)
	for at := f.releases.pop(); at != nil; at = f.releases.pop() {
		a.scratch.Counts.Releases++
		at.saved = true
		at.Saved(f.round, f.leaseMS, result.CancelWaits)
		switch {
		case at.Claimed():
			a.record(at, kind.Result{Ending: kind.NotSent})
		case at.awaitsKey():
			at.AwaitKey()
		default:
			a.ready.push(at)
		}
	}
	for at := f.outcomes.pop(); at != nil; at = f.outcomes.pop() {
		a.answerGrant(&at.grant, false) // A hand-over records none.
		a.scratch.Counts.Releases--
	}
}

// undo takes back what a step that is not saved would have released and ended.
func (a *Subject) undo(f *InFlight) {
	a.answerGrant(&f.grant, false)
	a.giveUpChanged(f.changes)
	for at := range f.releases.drain() {
		a.drop(at)
	}
	a.ended.extend(f.outcomes.take())
	if f.finding != nil {
		a.findings = append(a.findings, f.finding)
	}
}

// launch starts the attempts whose releases are saved.
func (a *Subject) launch() {
	for at := a.ready.pop(); at != nil; at = a.ready.pop() {
		switch {
		case !at.saved:
			a.violated("the call of %s would start before its release is saved", at.Commitment.Id)
		case at.awaitsKey():
			a.violated("the call of %s would start before its key is granted", at.Commitment.Id)
		case a.quiet() && !at.Commitment.Promise.StartsOffline:
			a.withdraw(at) // Only the result of the epoch's first step told of the quiet time.
		default:
			a.scratch.Calls = append(a.scratch.Calls, &at.Call)
		}
	}
}

// withdraw makes sure that an attempt never starts, unless it already has.
func (a *Subject) withdraw(at *attempt) {
	if at.Claim() && at.saved {
		a.ready.extract(func(other *attempt) bool { return other == at })
		a.record(at, kind.Result{Ending: kind.NotSent})
	}
}

func (a *Subject) withdrawAll() {
	for at := range a.attempts.all() {
		a.withdraw(at)
	}
}

// end takes the result of an action that was started.
func (a *Subject) end(at *attempt, result kind.Result) {
	c, unsent := at.Commitment, result.Ending == kind.NotSent
	tried := !unsent || !at.Lapsed()
	if result.RetryAfter > 0 && !a.shard.Executor.Unguarded {
		at.notBefore = timestamppb.New(a.SiteTime(a.shard.Clock.Now()).Add(result.RetryAfter))
	}
	if unsent && tried {
		at.failure = executor.Reason(result)
	}
	if result.Unreadable {
		a.noteUnperformed(c, result.Reason)
	}
	ownEpoch := c.Release.Epoch == a.epoch
	if ownEpoch && tried && (unsent || result.Ending == kind.Unknown) {
		a.noteFailedCall(c)
	}
	if unsent && a.keepRelease(at, result) {
		return
	}
	switch {
	case !ownEpoch:
	case unsent && at.Permit.HeldBack():
		a.setRetry(c.Id, retry{failures: 1, at: a.uptime()}) // The breaker spaces its tries.
	case unsent:
		a.delay(c.Id)
	case result.Ending == kind.Failed && c.Repeats > 0 && a.current(at):
		r := a.retries[c.Id]
		r.refused = true
		a.setRetry(c.Id, r)
	}
	if a.refusedAfterCheck(at, result) {
		result = kind.Result{Reason: "a repeat was refused, perhaps because a check has closed its key: " + result.Reason}
	}
	a.record(at, result)
}

// record sends an attempt's outcome on its way: by a step while the epoch of
// its release lasts, and by a report after it.
func (a *Subject) record(at *attempt, result kind.Result) {
	a.drop(at)
	at.wakes = a.wakes
	a.shard.Calls.FillReport(&at.report, at.Commitment, result)
	if at.report.NotBefore = at.notBefore; at.report.GetUnstarted() {
		at.report.Failure = at.failure
	}
	if at.Commitment.Release.Epoch == a.epoch {
		a.ended.push(at)
	} else {
		a.postOutcome(at)
	}
}

func (a *Subject) drop(at *attempt) {
	at.Unwant()
	at.StopAwaitingKey()
	a.attempts.remove(at)
	a.scratch.Counts.Attempts--
	a.free(&at.Permit)
}

// current reports whether the view shows an attempt's release as still open. A call can end while there is no view.
func (a *Subject) current(at *attempt) bool {
	if a.view == nil {
		return false
	}
	return commitment.Under(a.view.Commitment(at.Commitment.Id), at.Commitment.Release)
}

// outcomeReady reports whether an attempt that has ended need wait for nothing.
func (a *Subject) outcomeReady(at *attempt) bool {
	switch c := at.Commitment; {
	case !a.current(at):
		return !a.changing(c.Id) // If the step that overtook the release were lost, the release would look like an orphan.
	case c.ReportWithinMs > 0 && at.report.GetAccepted() == nil && (a.behindNoticeOf(c.Id, at.wakes) || a.hasFinding(c.Id)):
		return a.shard.EndingActions.Load() // The outside system may have reported during the call.
	default:
		return !a.stillPutOff(at)
	}
}

func (a *Subject) stepOutcome() bool {
	at := a.ended.find(a.outcomeReady)
	if at == nil || !a.mayTakeOutcome(at) {
		return false
	}
	if a.ended.remove(at); !a.current(at) {
		a.postOutcome(at)
		return true
	}
	f := a.draftStep(at)
	f.outcomes.push(at)
	a.spareHandler(at)
	a.draftGrant(f, &at.grant)
	a.draft.Report(a.view.Commitment(at.Commitment.Id), &at.report.Report)
	if at.Permit.Kept() {
		a.draft.ReleaseWaiting(at.Commitment.Promise)
	}
	a.propose(f)
	return true
}

// postOutcome sends an attempt's report to the inbox.
func (a *Subject) postOutcome(at *attempt) {
	a.answerGrant(&at.grant, false)
	a.emit(PostReport{a.ID, &at.report.Report})
}

// post sends a report that ends no attempt.
func (a *Subject) post(report *tesselv1.Report) {
	a.scratch.Counts.Releases++
	a.emit(PostReport{a.ID, report})
}

// findOrphans finds the releases of this epoch that have no attempt. They come
// from a late copy of a step that was first rejected, and were never started.
// A stale image shows false ones, so an orphan is only ever handed back by a
// step, which the shard then rejects, and never by a report.
func (a *Subject) findOrphans() {
	attempted := map[string]bool{}
	note := func(at *attempt) {
		if a.current(at) {
			attempted[at.Commitment.Id] = true
		}
	}
	for at := range a.attempts.all() {
		note(at)
	}
	for at := a.ended.first; at != nil; at = at.next {
		note(at)
	}
	for _, c := range a.view.Owed(commitment.Released.Has) {
		if c.Release.Epoch == a.epoch && !attempted[c.Id] {
			a.orphans = append(a.orphans, c)
		}
	}
}

func (a *Subject) handBackOrphans() {
	for _, orphan := range a.orphans {
		if c := a.view.Commitment(orphan.Id); commitment.Under(c, orphan.Release) {
			a.draft.HandBack(c.Id)
		}
	}
	a.orphans = nil
}

func (a *Subject) leaseDenied(at *attempt, result *pb.Result) {
	release := at.Commitment.Release
	if result != nil && release.Epoch == a.epoch && !a.heedFence(release.Run, result) {
		a.delay(at.Commitment.Id)
	}
	a.withdraw(at)
}
