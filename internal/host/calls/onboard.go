package calls

import (
	"context"
	"time"

	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host/base"
	"github.com/tessel-freight/tessel/internal/host/kinds"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// A tractor keeps a release whose call was not sent, and tries it again itself, since it could not get another offline.
// So a performer can put an action off until its time has come.

// BriefWait is over before a tractor can have started again, or been taken over, so it is not worth a write.
const BriefWait = time.Second

// Moment is longer than it takes to see that a lease holds. The tries that a wait's end lets go within it count as under way together.
const Moment = 10 * time.Millisecond

// Recheck is how soon to look again at what no event announces.
const Recheck = time.Second

func (at *Call) performOnBoard(pause time.Duration) {
	resume := time.After(pause)
	// The site has its last word before any wait, during which the link may go.
	if holds, denied := at.awaitLease(at.kept.wanted); !holds {
		at.Owner.Forgone(at, denied)
		return
	}
	base.Await(at.kept.wanted, resume)
	at.awaitEarlierWait()
	at.Permit.AwaitTarget(at.kept.wanted)
	probe := at.takeProbe(at.kept.wanted)
	if holds, denied := at.awaitLeave(at.kept.wanted); !holds {
		probe.End(false)
		at.Owner.Forgone(at, denied)
		return
	}
	at.makeCall(probe)
}

// awaitLeave waits until a try has both its lease and room for its call. If either took a while, its target may have asked for a wait meanwhile.
func (at *Call) awaitLeave(ctx context.Context) (holds bool, denied *pb.Result) {
	for began := at.uptime(); ; {
		if holds, denied = at.awaitLease(ctx); !holds {
			return false, denied
		}
		if at.uptime() >= began+Moment && at.Permit.AwaitTarget(ctx) {
			began = at.uptime()
		} else if full := at.Permit.Enter(); full != nil {
			base.Await(ctx, full)
		} else {
			return true, nil
		}
	}
}

// waitName names a destination in a tractor's file of waits.
func waitName(action, destination string) string {
	if destination == "" {
		return action
	}
	return action + "\n" + destination
}

// EarlierWait is the latest that was kept under any of the action's names.
func EarlierWait(action *kinds.Action, p base.Uplink, destination string) (until time.Time, found bool) {
	for _, name := range action.Names {
		if end, kept := p.EarlierWait(waitName(name, destination)); kept && end.After(until) {
			until, found = end, true
		}
	}
	return until, found
}

// keepWait makes a target's wait outlast a power cut, for all that is owed to it.
func (at *Call) keepWait(wait time.Duration) {
	if p := &at.Shard.Policy; p.Starter != nil && wait > BriefWait {
		p.Starter.KeepWait(waitName(at.Action.Names[0], at.Commitment.Promise.Destination), p.SiteTime().Add(wait))
	}
}

// awaitEarlierWait sits out what is left of a wait from before the tractor started. The site's time is known once an action may start.
func (at *Call) awaitEarlierWait() {
	p := &at.Shard.Policy
	if until, found := EarlierWait(at.Action, p, at.Commitment.Promise.Destination); found {
		syncx.Sleep(at.kept.wanted, LeftOfWait(until, p.SiteTime()))
	}
}

// inTime is checked with each lease.
func (at *Call) inTime() bool {
	promise := at.Commitment.Promise
	return promise.LatestStart == nil || !commitment.TooLate(promise, env.BoundsOf(at.Shard.Clock).Latest)
}

// untilTooLate bounds a wait within a call, since a commitment does not expire while its call is under way.
func (at *Call) untilTooLate(ctx context.Context) (context.Context, context.CancelFunc) {
	latest := at.Commitment.Promise.LatestStart
	if latest == nil || !at.claimed.Load() {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, latest.AsTime().Sub(env.BoundsOf(at.Shard.Clock).Latest))
}

// awaitTerms reports whether those of a call on board are met. If not it waits a while, and the lease must then be checked again.
func (at *Call) awaitTerms(ctx context.Context) bool {
	c := at.Commitment
	switch now := env.BoundsOf(at.Shard.Clock); {
	case commitment.AwaitsPrior(c) && !at.priorFulfilled:
		at.priorFulfilled = at.Shard.Policy.Starter.AwaitPrior(ctx, c.Id)
	case commitment.TooEarly(c.Promise, now.Earliest):
		wait := c.Promise.EarliestStart.AsTime().Sub(now.Earliest)
		at.Shard.Policy.AwaitsTime(wait)
		syncx.Sleep(ctx, min(max(wait, Moment), Recheck))
	case commitment.TooLate(c.Promise, now.Latest):
		syncx.Sleep(ctx, Recheck) // The bounds may narrow. If not, its expiry ends ctx.
	default:
		return true
	}
	return false
}

// LeftOfWait is 0 for one that is too far off to be meant.
func LeftOfWait(until, now time.Time) time.Duration {
	if left := until.Sub(now); left <= commitment.FarthestWait {
		return left
	}
	return 0
}
