package actor

import (
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/host/calls"
	"github.com/tessel-freight/tessel/internal/platform/env"
)

// A server releases a commitment once its terms are met. A tractor may have no link by then,
// so it takes the release ahead, and its attempt waits. An action that starts offline needs no such thing.

// termsAdmit reports whether a commitment's terms let it be released now. If time may change that, it arranges to look again.
func (a *Subject) termsAdmit(c *tesselv1.Commitment) bool {
	promise := c.Promise
	if !commitment.HasTerms(promise) {
		return true
	}
	now := env.BoundsOf(a.shard.Clock)
	waits := func(c *tesselv1.Commitment) bool { return commitment.AwaitsTerms(c, now.Earliest) }
	switch ahead := a.onBoard() && !promise.StartsOffline; {
	case promise.Undated != nil && promise.EarliestStart != nil && (ahead || !a.timeInDoubt()): // After the reading, which a link may have moved on.
		a.lookAgainIn(calls.Recheck)
	case commitment.TooLate(promise, now.Latest), commitment.Timed(promise) && now == env.Unbounded:
		a.lookAgainIn(calls.Recheck) // The bounds may narrow.
	case !waits(c):
		return true
	case !ahead && commitment.AwaitsPrior(c):
	case !ahead:
		a.lookAgainAt(promise.EarliestStart.AsTime(), now)
	case a.shard.Policy.Starter != nil && commitment.TooEarly(promise, now.Earliest.Add(a.shard.Lease())):
		// It could not start without a link in between, and a crash would put it in doubt.
		a.lookAgainAt(promise.EarliestStart.AsTime().Add(-a.shard.Lease()), now)
	case !a.view.OwesAtLeast(limits.ReleasedAhead, func(c *tesselv1.Commitment) bool { return commitment.Released.Has(c) && waits(c) }):
		return true
	default:
		a.lookAgainIn(calls.Recheck)
	}
	return false
}

// siteAdmits reports whether a release would be saved soon, and no earlier run may still start an action.
func (a *Subject) siteAdmits(c *tesselv1.Commitment) bool {
	if c.Promise.StartsOffline {
		return !a.shard.EndingHalts.Load()
	}
	return !a.quiet() && a.shard.Policy.MayRelease()
}

// expiryCause is the cause of the steps that stepExpiry takes.
type expiryCause struct{}

// stepExpiry calls off the commitments that could still start, though their latest starts have surely come.
func (a *Subject) stepExpiry() bool {
	p, now := &a.shard.Policy, env.BoundsOf(a.shard.Clock)
	var expired []*tesselv1.Commitment
	for _, c := range a.view.Owed(func(c *tesselv1.Commitment) bool { return c.Promise.LatestStart != nil && !c.CancelRequested }) {
		switch {
		case !commitment.TooLate(c.Promise, now.Earliest):
			a.lookAgainAt(c.Promise.LatestStart.AsTime(), now)
		case !commitment.Due(c) && !a.awaitsStart(c):
		case !p.MayExpire(c):
			a.lookAgainIn(calls.Recheck)
		case len(expired) < stepReleases:
			expired = append(expired, c)
		}
	}
	if expired == nil {
		return false
	}
	f := a.draftTimely(expiryCause{})
	for _, c := range expired {
		a.draft.Expire(c)
	}
	a.propose(f)
	return true
}

// awaitsStart reports whether this host has a commitment's release, and no call under way.
func (a *Subject) awaitsStart(c *tesselv1.Commitment) bool {
	for at := range a.attempts.all() {
		if at.Commitment.Id == c.Id && !at.Claimed() {
			return true
		}
	}
	return false
}

// disownEarlierReleases lets a tractor that has rebooted in a lane repeat the actions that start offline.
func (a *Subject) disownEarlierReleases() (some bool) {
	if !a.onBoard() {
		return false
	}
	for _, c := range a.view.Owed(commitment.Released.Has) {
		if c.Promise.StartsOffline && c.Release.Run != a.run {
			a.draft.Disown(c)
			some = true
		}
	}
	return some
}

// giveUpForlorn settles one commitment that no repeat will. Its check, its stop, and any notice of it that has come, go first.
func (a *Subject) giveUpForlorn() (done bool) {
	for _, c := range a.view.Owed(commitment.Forlorn) {
		action := a.Kind.Actions[c.Promise.Action]
		unchecked := action == nil || action.Checks && a.retries[c.Id].fruitless == 0
		called := a.attempts.has(c.Id) || a.ended.find(func(at *attempt) bool { return at.Commitment.Id == c.Id }) != nil
		switch {
		case unchecked || a.awaitsFirstStop(c) || a.awaitsNotice(c):
		case called || slices.ContainsFunc(a.findings, func(f *finding) bool { return f.commitment == c.Id }), !a.mayEnd(c):
			a.lookAgainIn(calls.Recheck)
		default:
			a.draft.GiveUp(c)
			return true
		}
	}
	return false
}
