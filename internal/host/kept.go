package host

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host/base"
	"github.com/tessel-freight/tessel/internal/host/kinds"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// A tractor keeps a release whose call was not sent, and tries it again itself, since it could not get another offline.
// So a performer can put an action off until its time has come.

// briefWait is over before a tractor can have started again, or been taken over, so it is not worth a write.
const briefWait = time.Second

// moment is longer than it takes to see that a lease holds. The tries that a wait's end lets go within it count as under way together.
const moment = 10 * time.Millisecond

// triesUnsaved is how many tries of a kept release are not worth a setback.
const triesUnsaved = 7

// keptReleaseBackoff spaces the tries of an action whose release is kept.
var keptReleaseBackoff = syncx.Backoff{First: 100 * time.Millisecond, Last: time.Second}

// keepRelease reports whether an attempt whose call was not sent is tried again.
func (a *incarnation) keepRelease(at *attempt, result kind.Result) bool {
	if at.wanted == nil || at.wanted.Err() != nil || at.lateRepeat() != nil {
		return false
	}
	at.tries++
	at.pause = max(keptReleaseBackoff.After(at.tries), result.RetryAfter)
	if result.RetryAfter > briefWait || worthSaving(at.tries, triesUnsaved) {
		a.noteSetback(at.commitment.Id, at.setback)
	}
	at.lapsed.Store(false)
	at.claimed.Store(false)
	a.ready.push(at)
	return true
}

// startOnBoard makes one try, in a goroutine of its own.
func (at *attempt) startOnBoard() {
	pause := at.pause
	at.table.Goroutines.Go(func() { at.performOnBoard(pause) })
}

func (at *attempt) performOnBoard(pause time.Duration) {
	resume := time.After(pause)
	// The site has its last word before any wait, during which the link may go.
	if holds, denied := at.awaitLease(at.wanted); !holds {
		at.forgo(denied)
		return
	}
	base.Await(at.wanted, resume)
	at.awaitEarlierWait()
	at.call.AwaitTarget(at.wanted)
	trial := at.takeProbe(at.wanted)
	if holds, denied := at.awaitLeave(at.wanted); !holds {
		trial.End(false)
		at.forgo(denied)
		return
	}
	at.makeCall(trial)
}

// awaitLeave waits until a try has both its lease and room for its call. If either took a while, its target may have asked for a wait meanwhile.
func (at *attempt) awaitLeave(ctx context.Context) (holds bool, denied *pb.Result) {
	for began := at.uptime(); ; {
		if holds, denied = at.awaitLease(ctx); !holds {
			return false, denied
		}
		if at.uptime() >= began+moment && at.call.AwaitTarget(ctx) {
			began = at.uptime()
		} else if full := at.call.Enter(); full != nil {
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

// earlierWait is the latest that was kept under any of the action's names.
func earlierWait(action *kinds.Action, p base.Uplink, destination string) (until time.Time, found bool) {
	for _, name := range action.Names {
		if end, kept := p.EarlierWait(waitName(name, destination)); kept && end.After(until) {
			until, found = end, true
		}
	}
	return until, found
}

// keepWait makes a target's wait outlast a power cut, for all that is owed to it.
func (at *attempt) keepWait(wait time.Duration) {
	if p := &at.table.Policy; p.Starter != nil && wait > briefWait {
		p.Starter.KeepWait(waitName(at.action.Names[0], at.commitment.Promise.Destination), p.SiteTime().Add(wait))
	}
}

// awaitEarlierWait sits out what is left of a wait from before the tractor started. The site's time is known once an action may start.
func (at *attempt) awaitEarlierWait() {
	p := &at.table.Policy
	if until, found := earlierWait(at.action, p, at.commitment.Promise.Destination); found {
		syncx.Sleep(at.wanted, leftOfWait(until, p.SiteTime()))
	}
}

// EarlierWait implements decide.Host. The doubt that a power cut leaves takes the wait along to the subject's next host.
func (a *incarnation) EarlierWait(promise *tesselv1.Promise) *timestamppb.Timestamp {
	if p := &a.table.Policy; p.Starter != nil {
		action := cmp.Or(a.kind.Actions[promise.Action], &kinds.Action{Names: []string{promise.Action}})
		if until, found := earlierWait(action, p, promise.Destination); found && until.After(p.SiteTime()) {
			return timestamppb.New(until)
		}
	}
	return nil
}

// reportEarlierWaits is for a tractor that has rebooted in a lane. It may be taken over before it records that doubt.
func (a *incarnation) reportEarlierWaits() {
	if !a.onBoard() {
		return
	}
	for _, c := range a.view.Owed(commitment.Released.Has) {
		if until := a.EarlierWait(c.Promise); until != nil && c.Release.Run != a.run {
			a.post(commitment.FromWait(c.Id, until))
		}
	}
}
