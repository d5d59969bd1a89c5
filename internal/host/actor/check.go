package actor

import (
	"cmp"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host/calls"
	"github.com/tessel-freight/tessel/internal/host/crashguard"
	"github.com/tessel-freight/tessel/internal/host/executor"
	"github.com/tessel-freight/tessel/internal/host/kinds"
)

// repeatsBeforeCheck is how many repeats may end unknown before each is followed by a check.
const repeatsBeforeCheck = 8

// checksUnsaved is how many checks may decide nothing before that is worth a setback.
const checksUnsaved = 2

// startChecks asks the outside system about each commitment in doubt whose time has come, unless that is to be repeated.
func (a *Subject) startChecks() {
	if a.epoch == 0 {
		return
	}
	type dueCheck struct {
		c     *tesselv1.Commitment
		since time.Duration
	}
	var due []dueCheck
	for _, c := range a.view.Owed(commitment.InDoubt.Has) {
		action := a.Kind.Actions[c.Promise.Action]
		// One that lost its key after a restore must not ask about, or close, the key of another.
		if action == nil || c.AwaitingKey || a.checking[c.Id] || a.awaitsNotice(c) {
			continue
		}
		repeats := a.repeats(c, action)
		if !repeats && !action.Checks {
			a.noteWithheld(c, action)
		}
		// A closed key makes a check safe at any time. The quiet time only spares an earlier run, and not past the deadline.
		if !repeats && !action.Checks || a.quiet() && (repeats || !c.Overdue) && !c.Promise.StartsOffline {
			continue
		}
		if r := a.retries[c.Id]; !r.inDoubt {
			r.inDoubt, r.failures, r.at = true, int(c.Repeats+c.FreshKeys), max(r.at, a.uptime())
			a.setRetry(c.Id, r)
			// A late report may save the question. A check that follows a repeat has had its wait, before the repeat.
			// A halt that a crash has cut short must not wait.
			inherited := c.Release.GetEpoch() != a.epoch
			if cutShort := repeats && inherited && c.Promise.StartsOffline; !cutShort && (repeats || inherited || c.Repeats == 0) {
				a.delay(c.Id)
			}
			a.firstCheckAt = max(a.firstCheckAt, a.retries[c.Id].at)
		}
		if !repeats && !a.rests(c, crashguard.CheckCall) && !a.delayed(c.Id) {
			due = append(due, dueCheck{c, a.retries[c.Id].at})
		}
	}
	// The longest wait goes first, or the oldest doubts could take every slot while their checks are slow.
	slices.SortStableFunc(due, func(x, y dueCheck) int { return cmp.Compare(x.since, y.since) })
	for _, next := range due {
		c := next.c
		action, ownEpoch := a.Kind.Actions[c.Promise.Action], c.Release.GetEpoch() == a.epoch
		call, taken := a.permits.Take(action.CheckPool, a.mailbox, c, 0)
		if !taken {
			continue
		}
		if a.checking == nil {
			a.checking = map[string]bool{}
		}
		a.checking[c.Id] = true
		check := &calls.Check{Owner: a.mailbox, Commitment: c, Action: action, Permit: call, OwnEpoch: ownEpoch, Probe: a.probeOfCall(c, crashguard.CheckCall)}
		if a.retries[c.Id].fruitless > 0 && !a.shard.Policy.Provisional {
			check.Hold = &pb.Confirm{Run: a.run, Subject: a.ID}
		}
		a.emit(check)
	}
}

// repeats reports whether a commitment that may have run is to be sent again. Both its promise and this host's code must allow that.
func (a *Subject) repeats(c *tesselv1.Commitment, action *kinds.Action) bool {
	r := a.retries[c.Id]
	checkDue := r.unasked && (checksAfter(action, c, c.Repeats) || r.refused && action.Checks && c.EchoMs == 0)
	// A server checks what only a tractor may repeat. A harmless one waits instead, since the tractor would take a closed key for a refusal.
	awaitsRepeat := a.shard.Policy.MayStart(c) || c.Promise.Repeat == tesselv1.Repeat_HARMLESS
	return commitment.MayRepeat(c) && !wasTakenOn(c) && action.Repeat == c.Promise.Repeat && awaitsRepeat && !checkDue && a.whyNoRepeat(c, action) == ""
}

// checksAfter reports whether a check follows a commitment's nth repeat. One that was restored could not go on under a fresh key.
func checksAfter(action *kinds.Action, c *tesselv1.Commitment, n uint32) bool {
	return action.Checks && n >= repeatsBeforeCheck && c.EchoMs == 0
}

// refusedAfterCheck reports whether what refused a call may be a key that a check has closed.
// Rejected steps may have checked it, and so may an earlier holder whose code allows no repeat.
func (a *Subject) refusedAfterCheck(at *attempt, result kind.Result) bool {
	c := at.Commitment
	inherited := c.Repeats > 0 && !a.failed[c.Id].fromFirst
	return result.Ending == kind.Failed && (c.Repeats > repeatsBeforeCheck || inherited || c.FreshKeys < c.SuspectKeys) && checksAfter(at.Action, c, repeatsBeforeCheck)
}

// MayHaveClosedKey implements decide.Host. A check can follow a doubt that is never saved,
// so recording the doubt says nothing of this host's earlier checks, or of a holder's since the release.
func (a *Subject) MayHaveClosedKey(c *tesselv1.Commitment) bool {
	action, r := a.Kind.Actions[c.Promise.Action], a.retries[c.Id]
	heldBetween := a.draft.Step().Entry.Epoch > c.Release.GetEpoch()+1
	return action == nil || action.Checks && (!r.unasked || r.askedKey == c.IdempotencyKey || a.checking[c.Id] || heldBetween)
}

func (a *Subject) checked(check *calls.Check) {
	c, result := check.Commitment, check.Result
	if check.Denial != nil && a.run == check.Hold.Run {
		a.heedFence(a.run, check.Denial)
	}
	if result != nil {
		result = a.weighCheck(c, check.Action, *result)
	}
	a.free(&check.Permit)
	delete(a.checking, c.Id)
	found := a.evidenceIn(c, result)
	if a.epoch == 0 {
		a.passOn(found)
		return
	}
	r, known := a.retries[c.Id]
	if known && result != nil {
		r.unasked, r.askedKey, r.fruitless = r.unasked && !r.inDoubt, c.IdempotencyKey, r.fruitless+1
		a.setRetry(c.Id, r)
	}
	if r.inDoubt {
		a.delay(c.Id)
	} else {
		a.tasksDue = true // It has left doubt, and its release may have waited for this.
	}
	if found != nil {
		a.addFinding(c.Id, found)
	} else if result != nil && worthSaving(r.fruitless, checksUnsaved) {
		a.noteSetback(c.Id, setback{failure: executor.Reason(kind.Result{Reason: "its check: " + executor.Reason(*result)})})
	}
}

// evidenceIn returns nil for a check that decided nothing.
func (a *Subject) evidenceIn(c *tesselv1.Commitment, result *kind.Result) evidence {
	if result == nil {
		return nil
	}
	asked := checkedCall{id: c.Id, key: c.IdempotencyKey}
	if c.EchoMs == 0 {
		asked.release = c.Release
	}
	if ending := a.shard.Calls.Settlement(*result, tesselv1.Basis_LOOKUP); ending != nil {
		return foundEnded{asked, ending}
	}
	if calls.Accepts(c, *result) {
		var report calls.Report
		a.shard.Calls.FillReport(&report, c, *result)
		return foundAtWork{asked, report.GetAccepted()}
	}
	return nil
}
