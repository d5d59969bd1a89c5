// Package calls is the part of a commitment that runs outside its subject's turn: the lease, the call and the check.
// Package executor says when each may go to its destination.
package calls

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host/base"
	"github.com/tessel-freight/tessel/internal/host/crashguard"
	"github.com/tessel-freight/tessel/internal/host/executor"
	"github.com/tessel-freight/tessel/internal/host/kinds"
	"github.com/tessel-freight/tessel/internal/platform/prefetch"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// Shard has what a host knows of its calls for one shard's subjects. It is safe for concurrent use.
type Shard struct {
	*base.Shard
	// Shards is how many the site has.
	Shards uint32
	// Inquire is as in host.Config.
	Inquire func(ctx context.Context, host, subject, commitment string) bool
	// AtWork says whether this host has a call of a commitment under way, or is about to.
	AtWork func(subject, commitment string, done func(bool))

	// Attempts counts the releases from when they are decided until their actions have ended.
	Attempts atomic.Int64
	// Actions counts the calls under way, and Releases the saved releases whose outcomes the shard does not yet have.
	Actions, Releases atomic.Int64
	leases            leaseGauge
	keyWaits          keyWaits
}

// Owner is the way back to a call's subject. Its methods do not block.
type Owner interface {
	// Called takes a call that has its Result.
	Called(*Call)
	// Forgone takes one that got no lease, or no room. denied may be nil.
	Forgone(_ *Call, denied *pb.Result)
	// KeyOverdue takes one that has been in AwaitKey for too long.
	KeyOverdue(*Call)
	// Checked takes a check that has ended.
	Checked(*Check)
}

// Call is the one start that a release allows. It is made only by the step that writes the release, never from an image, so no reload can repeat it.
//
// Its subject has it until Start, and again once its Owner has it back. In between, the subject may only Claim or Overtake it.
type Call struct {
	Shard *Shard
	Owner Owner
	// Ticket is its subject's own.
	Ticket     any
	Commitment *tesselv1.Commitment
	Action     *kinds.Action
	Permit     executor.Call
	// Result is that of its last try.
	Result kind.Result
	// EndedAt is, on a tractor, when its call ended, or else when its release was saved.
	EndedAt time.Duration
	// Tries counts those of a release that is kept.
	Tries int

	// claimed decides between starting the action and withdrawing it: the first to set it wins.
	claimed atomic.Bool
	// overtaken means that a cancel, a ruling or a report has come since. A performer that has yet to send must not.
	overtaken atomic.Bool
	// lapsed means that the performer was told that it had no lease, so its result says nothing of its target.
	lapsed atomic.Bool
	lease
	// probe is nil unless its first try is suspected.
	probe *crashguard.CallProbe
	// releaseTook is how long its release took to save.
	releaseTook time.Duration
	// kept is nil unless the host keeps releases.
	kept        *kept
	keyWait     keyWait
	performance executor.Performance
	// reusable says that its performer has ended it, and has lost the way to it.
	reusable bool
}

// kept is a tractor's part of a call.
type kept struct {
	// wanted ends when the call is withdrawn, even while it is being tried.
	wanted context.Context
	unwant context.CancelFunc
	// pause comes before the next try.
	pause time.Duration
}

// Released takes the commitment as its step leaves it. probe may be nil.
func (at *Call) Released(c *tesselv1.Commitment, probe *crashguard.CallProbe) {
	at.Commitment, at.unconfirmed, at.probe = c, c.Doubt != "" && !c.Promise.StartsOffline, probe
	if at.Shard.Policy.Starter != nil {
		at.kept = new(kept)
		at.kept.wanted, at.kept.unwant = context.WithCancel(at.Shard.Ctx)
		// The site may have saved a cancel while it waited, and a tractor has only the front of its inbox.
		at.unconfirmed = at.unconfirmed || c.OpenedAt != c.Release.Position && !c.Promise.StartsOffline
	}
}

// Saved gives it the lease that its step asked for, and takes the shard's word of whether a cancel waits.
func (at *Call) Saved(round *Round, leaseMS uint32, cancelWaits bool) {
	at.EndedAt, at.unconfirmed = round.asked+round.took, at.unconfirmed || cancelWaits
	at.asked, at.saveTook, at.releaseTook = round.asked, round.took, round.took
	at.length = max(at.Shard.Lease(), time.Duration(leaseMS)*time.Millisecond)
}

// Claim makes sure that the call never starts, and reports false if it has started or was claimed before.
func (at *Call) Claim() bool {
	at.Unwant()
	return !at.claimed.Swap(true)
}

// Claimed reports whether it has started, or never will.
func (at *Call) Claimed() bool { return at.claimed.Load() }

// Unwant ends whatever a kept release waits for.
func (at *Call) Unwant() {
	if at.kept != nil {
		at.kept.unwant()
	}
}

// Overtake tells a performer that has yet to send not to.
func (at *Call) Overtake() { at.overtaken.Store(true) }

// Lapsed reports whether the host itself kept the last try from being sent.
func (at *Call) Lapsed() bool { return at.lapsed.Load() }

// keptBackoff spaces the tries of an action whose release is kept.
var keptBackoff = syncx.Backoff{First: 100 * time.Millisecond, Last: time.Second}

// Again readies a call that was not sent for another Start, and reports false if its release is not kept.
func (at *Call) Again(retryAfter time.Duration) bool {
	if at.kept == nil || at.kept.wanted.Err() != nil || at.lateRepeat() != nil {
		return false
	}
	at.Tries++
	at.kept.pause = max(keptBackoff.After(at.Tries), retryAfter)
	at.lapsed.Store(false)
	at.claimed.Store(false)
	return true
}

// Reusable reports whether nothing outside its subject can refer to a call any more. If so its memory may be zeroed, and given to Reuse.
func (at *Call) Reusable() (_ Bound, is bool) {
	return Bound{at.performance.Call, at.performance.Excused}, at.reusable && !at.keyWait.expired
}

// Bound is a call's methods as functions, which cost allocations to make.
type Bound struct {
	do      func(context.Context, *tesselv1.Commitment) kind.Result
	excused func() bool
}

// Reuse takes what Reusable gave for the same memory.
func (at *Call) Reuse(b Bound) { at.performance.Call, at.performance.Excused = b.do, b.excused }

// Start makes the calls of one host's saved releases, each as soon as it may. It does not wait.
func Start(calls []*Call) {
	if calls[0].kept == nil {
		executor.Start(calls)
		return
	}
	for _, at := range calls {
		pause := at.kept.pause
		at.Shard.Goroutines.Go(func() { at.performOnBoard(pause) })
	}
}

// StartOrLend is as in package executor.
func StartOrLend(calls []*Call) executor.Lent {
	if calls[0].kept == nil {
		return executor.StartOrLend(calls)
	}
	Start(calls)
	return executor.Lent{}
}

// Slot implements executor.Job.
func (at *Call) Slot() (*executor.Call, time.Duration) { return &at.Permit, at.releaseTook }

// Withdraw implements executor.Job.
func (at *Call) Withdraw() { at.Owner.Forgone(at, nil) }

// Prefetch implements executor.Job.
func (at *Call) Prefetch(depth int) {
	switch depth {
	case 0:
		prefetch.Value(at)
	case 1:
		prefetch.Value(at.Commitment)
		at.Permit.Prefetch()
	case 2:
		prefetch.Value(at.Commitment.Promise)
		prefetch.Value(at.Commitment.Release)
	default:
		prefetch.Bytes(at.Commitment.Promise.Data)
	}
}

// Perform implements executor.Job. It starts the action, if the lease holds and it is not withdrawn first.
func (at *Call) Perform() {
	ctx := at.Shard.Ctx
	probe := at.takeProbe(ctx)
	if holds, denied := at.awaitLease(ctx); !holds || !at.Permit.Begin() {
		probe.End(false)
		at.Owner.Forgone(at, denied)
		return
	}
	at.makeCall(probe)
}

// takeProbe begins the probe of a first try, if it has one.
func (at *Call) takeProbe(ctx context.Context) *crashguard.CallProbe {
	probe := at.probe
	at.probe = nil
	probe.Begin(ctx) // A shard that cannot save the note grants no lease either.
	return probe
}

// makeCall calls the performer, unless a withdrawal has come first.
func (at *Call) makeCall(probe *crashguard.CallProbe) {
	if at.claimed.Swap(true) {
		probe.End(false)
		at.Permit.Leave()
		return
	}
	s := at.Shard
	s.Actions.Add(1)
	if at.performance.Call == nil {
		at.performance.Call, at.performance.Excused = at.do, at.lapsed.Load
	}
	ctx := &leased{Context: s.Ctx, call: at}
	at.performance.Commitment = at.Commitment
	at.Permit.Do(ctx, at.performance, func(result kind.Result) {
		ended := result.Ending == kind.Done || result.Ending == kind.Failed
		at.reusable = ended && at.kept == nil && ctx.detach()
		probe.End(true)
		at.keepWait(result.RetryAfter)
		s.Actions.Add(-1)
		if at.kept != nil {
			at.EndedAt = s.Clock.Uptime()
		}
		at.Result = result
		at.Owner.Called(at)
	})
}

// do sends no repeat that has waited too long since its release.
func (at *Call) do(ctx context.Context, c *tesselv1.Commitment) kind.Result {
	if err := at.lateRepeat(); err != nil {
		return kind.Result{Ending: kind.NotSent, Reason: err.Error()}
	}
	return at.Shard.weighLookup(ctx, c, &at.Action.System, at.Action.Do(ctx, c))
}
