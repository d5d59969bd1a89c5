package host

import (
	"context"
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// A server releases a commitment once its terms are met. A tractor may have no link by then,
// so it takes the release ahead, and its attempt waits. An action that starts offline needs no such thing.

// termsAdmit reports whether a commitment's terms let it be released now. If time may change that, it arranges to look again.
func (a *incarnation) termsAdmit(c *tesselv1.Commitment) bool {
	promise, h := c.Promise, a.table.host
	if !commitment.HasTerms(promise) {
		return true
	}
	now := env.BoundsOf(h.Clock)
	waits := func(c *tesselv1.Commitment) bool { return commitment.AwaitsTerms(c, now.Earliest) }
	switch ahead := a.onBoard() && !promise.StartsOffline; {
	case promise.Undated != nil && promise.EarliestStart != nil && (ahead || !a.timeInDoubt()): // After the reading, which a link may have moved on.
		a.lookAgainIn(recheck)
	case commitment.TooLate(promise, now.Latest), commitment.Timed(promise) && now == env.Unbounded:
		a.lookAgainIn(recheck) // The bounds may narrow.
	case !waits(c):
		return true
	case !ahead && commitment.AwaitsPrior(c):
	case !ahead:
		a.lookAgainAt(promise.EarliestStart.AsTime(), now)
	case h.Policy.Starter != nil && commitment.TooEarly(promise, now.Earliest.Add(h.Lease())):
		// It could not start without a link in between, and a crash would put it in doubt.
		a.lookAgainAt(promise.EarliestStart.AsTime().Add(-h.Lease()), now)
	case !a.view.OwesAtLeast(limits.ReleasedAhead, func(c *tesselv1.Commitment) bool { return commitment.Released.Has(c) && waits(c) }):
		return true
	default:
		a.lookAgainIn(recheck)
	}
	return false
}

// siteAdmits reports whether a release would be saved soon, and no earlier run may still start an action.
func (a *incarnation) siteAdmits(c *tesselv1.Commitment) bool {
	if c.Promise.StartsOffline {
		return !a.table.endingHalts.Load()
	}
	return !a.quiet() && a.table.Policy.MayRelease()
}

// inTime is checked with each lease.
func (at *attempt) inTime() bool {
	promise := at.commitment.Promise
	return promise.LatestStart == nil || !commitment.TooLate(promise, env.BoundsOf(at.table.Clock).Latest)
}

// untilTooLate bounds a wait within a call, since a commitment does not expire while its call is under way.
func (at *attempt) untilTooLate(ctx context.Context) (context.Context, context.CancelFunc) {
	latest := at.commitment.Promise.LatestStart
	if latest == nil || !at.claimed.Load() {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, latest.AsTime().Sub(env.BoundsOf(at.table.Clock).Latest))
}

// awaitTerms reports whether those of an attempt on board are met. If not it waits a while, and the lease must then be checked again.
func (at *attempt) awaitTerms(ctx context.Context) bool {
	h, c := at.table.host, at.commitment
	switch now := env.BoundsOf(h.Clock); {
	case commitment.AwaitsPrior(c) && !at.priorFulfilled:
		at.priorFulfilled = h.Policy.Starter.AwaitPrior(ctx, c.Id)
	case commitment.TooEarly(c.Promise, now.Earliest):
		wait := c.Promise.EarliestStart.AsTime().Sub(now.Earliest)
		h.Policy.AwaitsTime(wait)
		syncx.Sleep(ctx, min(max(wait, moment), recheck))
	case commitment.TooLate(c.Promise, now.Latest):
		syncx.Sleep(ctx, recheck) // The bounds may narrow. If not, its expiry ends ctx.
	default:
		return true
	}
	return false
}

// expiryCause is the cause of the steps that stepExpiry takes.
type expiryCause struct{}

// stepExpiry calls off the commitments that could still start, though their latest starts have surely come.
func (a *incarnation) stepExpiry() bool {
	p, now := &a.table.Policy, env.BoundsOf(a.table.Clock)
	var expired []*tesselv1.Commitment
	for _, c := range a.view.Owed(func(c *tesselv1.Commitment) bool { return c.Promise.LatestStart != nil && !c.CancelRequested }) {
		switch {
		case !commitment.TooLate(c.Promise, now.Earliest):
			a.lookAgainAt(c.Promise.LatestStart.AsTime(), now)
		case !commitment.Due(c) && !a.awaitsStart(c):
		case !p.MayExpire(c):
			a.lookAgainIn(recheck)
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
	a.takeOff(f)
	return true
}

// awaitsStart reports whether this host has a commitment's release, and no call under way.
func (a *incarnation) awaitsStart(c *tesselv1.Commitment) bool {
	for at := range a.attempts.all() {
		if at.commitment.Id == c.Id && !at.claimed.Load() {
			return true
		}
	}
	return false
}

// disownEarlierReleases lets a tractor that has rebooted in a lane repeat the actions that start offline.
func (a *incarnation) disownEarlierReleases() (some bool) {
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

// giveUpForlorn settles one commitment that no repeat will. Its check, and any word of it that has come, go first.
func (a *incarnation) giveUpForlorn() (done bool) {
	for _, c := range a.view.Owed(commitment.Forlorn) {
		action := a.kind.Actions[c.Promise.Action]
		unchecked := action == nil || action.Checks && a.retries[c.Id].fruitless == 0
		called := a.attempts.has(c.Id) || a.ended.find(func(at *attempt) bool { return at.commitment.Id == c.Id }) != nil
		switch {
		case unchecked || a.awaitsWord(c):
		case called || slices.ContainsFunc(a.findings, func(f *finding) bool { return f.commitment == c.Id }), !a.mayEnd(c):
			a.lookAgainIn(recheck)
		default:
			a.draft.GiveUp(c)
			return true
		}
	}
	return false
}
