package host

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host/base"
	"github.com/tessel-freight/tessel/internal/host/crashguard"
	"github.com/tessel-freight/tessel/internal/host/executor"
	"github.com/tessel-freight/tessel/internal/host/kinds"
)

// repeatsBeforeCheck is how many repeats may end unknown before each is followed by a check.
const repeatsBeforeCheck = 8

// checksUnsaved is how many checks may decide nothing before that is worth a setback.
const checksUnsaved = 2

// startChecks asks the outside system about each commitment in doubt whose time has come, unless that is to be repeated.
func (a *incarnation) startChecks() {
	if a.epoch == 0 {
		return
	}
	type dueCheck struct {
		c     *tesselv1.Commitment
		since time.Duration
	}
	var due []dueCheck
	for _, c := range a.view.Owed(commitment.InDoubt.Has) {
		action := a.kind.Actions[c.Promise.Action]
		// One that lost its key after a restore must not ask about, or close, the key of another.
		if action == nil || c.AwaitingKey || a.checking[c.Id] || a.awaitsWord(c) {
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
		action, ownEpoch := a.kind.Actions[c.Promise.Action], c.Release.GetEpoch() == a.epoch
		call, taken := a.seats.Take(action.CheckPool, a, c, 0)
		if !taken {
			continue
		}
		if a.checking == nil {
			a.checking = map[string]bool{}
		}
		a.checking[c.Id] = true
		trial := a.probeOfCall(c, crashguard.CheckCall)
		var hold *pb.Confirm
		if a.retries[c.Id].fruitless > 0 && !a.table.Policy.Provisional {
			hold = &pb.Confirm{Run: a.run, Subject: a.id}
		}
		a.table.Goroutines.Go(func() { a.check(&call, action, c, ownEpoch, hold, trial) })
	}
}

// repeats reports whether a commitment that may have run is to be sent again. Both its promise and this host's code must allow that.
func (a *incarnation) repeats(c *tesselv1.Commitment, action *kinds.Action) bool {
	r := a.retries[c.Id]
	checkDue := r.unasked && (checksAfter(action, c, c.Repeats) || r.refused && action.Checks && c.EchoMs == 0)
	// A server checks what only a tractor may repeat. A harmless one waits instead, since the tractor would take a closed key for a refusal.
	awaitsRepeat := a.table.Policy.MayStart(c) || c.Promise.Repeat == tesselv1.Repeat_HARMLESS
	return commitment.MayRepeat(c) && !wasTakenOn(c) && action.Repeat == c.Promise.Repeat && awaitsRepeat && !checkDue && a.whyNoRepeat(c, action) == ""
}

// checksAfter reports whether a check follows a commitment's nth repeat. One that was restored could not go on under a fresh key.
func checksAfter(action *kinds.Action, c *tesselv1.Commitment, n uint32) bool {
	return action.Checks && n >= repeatsBeforeCheck && c.EchoMs == 0
}

// refusedAfterCheck reports whether what refused a call may be a key that a check has closed.
// Rejected steps may have checked it, and so may an earlier holder whose code allows no repeat.
func (at *attempt) refusedAfterCheck(result kind.Result) bool {
	c := at.commitment
	inherited := c.Repeats > 0 && !at.of.failed[c.Id].fromFirst
	return result.Ending == kind.Failed && (c.Repeats > repeatsBeforeCheck || inherited || c.FreshKeys < c.SuspectKeys) && checksAfter(at.action, c, repeatsBeforeCheck)
}

// MayHaveClosedKey implements decide.Host. A check can follow a doubt that is never saved,
// so recording the doubt says nothing of this host's earlier checks, or of a holder's since the release.
func (a *incarnation) MayHaveClosedKey(c *tesselv1.Commitment) bool {
	action, r := a.kind.Actions[c.Promise.Action], a.retries[c.Id]
	heldBetween := a.draft.Step().Entry.Epoch > c.Release.GetEpoch()+1
	return action == nil || action.Checks && (!r.unasked || r.askedKey == c.IdempotencyKey || a.checking[c.Id] || heldBetween)
}

func (a *incarnation) check(call *executor.Call, action *kinds.Action, c *tesselv1.Commitment, ownEpoch bool, hold *pb.Confirm, trial *crashguard.CallProbe) {
	h := a.table.host
	noted := trial.Begin(h.Ctx)
	ctx, cancel := context.WithTimeout(h.Ctx, checkTimeout)
	defer cancel()
	ask := &pb.AskAtWork{Subject: a.id, Commitment: c.Id, Run: c.Release.GetRun(), Repeated: c.Repeats > 0}
	if !noted || !a.stillHolds(ctx, hold) || (!ownEpoch || ask.Repeated) && h.StillAtWork(ctx, ask) {
		trial.End(false)
		a.tell(func() { a.checked(call, c, nil) })
		return
	}
	check := func(ctx context.Context, c *tesselv1.Commitment) kind.Result {
		return h.weighLookup(ctx, c, &action.System, action.Check(ctx, c))
	}
	call.Do(ctx, executor.Performance{Commitment: c, Call: check}, func(result kind.Result) {
		trial.End(true)
		a.tell(func() { a.checked(call, c, a.weighCheck(c, action, result)) })
	})
}

// stillHolds is true for nil. A check writes no step, so a host that was taken over would otherwise go on with them for ever.
func (a *incarnation) stillHolds(ctx context.Context, hold *pb.Confirm) bool {
	if hold == nil {
		return true
	}
	result := a.table.Confirm(ctx, hold)
	if result != nil && result.Verdict != pb.Verdict_ACCEPTED {
		a.tell(func() {
			if a.run == hold.Run {
				a.heedFence(hold.Run, result)
			}
		})
	}
	return result != nil && result.Verdict == pb.Verdict_ACCEPTED
}

// AnyHost asks Config.Inquire about all other hosts at once.
const AnyHost = ""

// StillAtWork reports whether a host that had a release is heard, and has not ended its call. A check could then close a key that is in use.
func (h *Host) StillAtWork(ctx context.Context, ask *pb.AskAtWork) bool {
	here := make(chan bool, 1)
	h.AtWork(ask.Subject, ask.Commitment, func(atWork bool) { here <- atWork })
	switch shard := h.table(ask.Subject).Number; {
	case base.Await(ctx, here):
		return true
	case ask.Run == 0:
		return false
	case h.Policy.Provisional:
		// A tractor hears others only through its site, and so hears none while it is offline.
		answer, _ := h.Cluster.Query(ctx, shard, &pb.Query{Query: &pb.Query_AtWork{AtWork: ask}})
		return answer.GetAtWork() || ctx.Err() != nil
	case h.inquire == nil:
		return false
	case ask.Repeated:
		return h.inquire(ctx, AnyHost, ask.Subject, ask.Commitment) || ctx.Err() != nil
	default:
		answer, err := h.Cluster.Query(ctx, shard, &pb.Query{Relaxed: true, Query: &pb.Query_Run{Run: ask.Run}})
		other := answer.GetRun().GetHost()
		return err != nil || other != nil && other.Name != h.Self.Name && h.inquire(ctx, other.Name, ask.Subject, ask.Commitment)
	}
}

// AtWork says whether this host has a call of a commitment under way, or is about to. done must not block.
func (h *Host) AtWork(subject, commitment string, done func(bool)) {
	awake := h.table(subject).visitIfAwake(subject, func(a *incarnation) {
		done(a.attempts.has(commitment))
	})
	if !awake {
		done(false)
	}
}

// checked takes a check's result, which is nil if nothing was asked.
func (a *incarnation) checked(call *executor.Call, c *tesselv1.Commitment, result *kind.Result) {
	a.free(call)
	delete(a.checking, c.Id)
	found := a.table.host.evidenceIn(c, result)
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
		a.choresDue = true // It has left doubt, and its release may have waited for this.
	}
	if found != nil {
		a.addFinding(c.Id, found)
	} else if result != nil && worthSaving(r.fruitless, checksUnsaved) {
		a.noteSetback(c.Id, setback{failure: executor.Reason(kind.Result{Reason: "its check: " + executor.Reason(*result)})})
	}
}

// evidenceIn returns nil for a check that decided nothing.
func (h *Host) evidenceIn(c *tesselv1.Commitment, result *kind.Result) evidence {
	if result == nil {
		return nil
	}
	asked := checkedCall{id: c.Id, key: c.IdempotencyKey}
	if c.EchoMs == 0 {
		asked.release = c.Release
	}
	if ending := h.settlement(*result, tesselv1.Basis_LOOKUP); ending != nil {
		return foundEnded{asked, ending}
	}
	if accepts(c, *result) {
		return foundAtWork{asked, h.report(c, *result).GetAccepted()}
	}
	return nil
}
