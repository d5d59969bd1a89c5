package host

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/host/executor"
)

// attempt is the one start that a release allows. It is made only by the step
// that writes the release, never from an image, so no reload can repeat it.
type attempt struct {
	of         *incarnation
	commitment *tesselv1.Commitment
	action     *action
	// claimed decides between starting the action and withdrawing it: the first to set it wins.
	claimed atomic.Bool
	call    executor.Call
	lease
	// trial is nil unless its first try is suspected.
	trial *callTrial
	// lapsed means that the performer was told that it had no lease, so its result says nothing of its target.
	lapsed atomic.Bool

	// releaseTook is how long its release took to save. On a tractor, endedAt is when its call ended, or else when that was saved.
	releaseTook, endedAt time.Duration

	// With a provisional cluster, wanted ends when the attempt is withdrawn, even while it is being tried.
	wanted context.Context
	unwant context.CancelFunc

	// These belong to the subject's turn.
	tries int
	// pause comes before the next try of a release that is kept.
	pause time.Duration
	// setback is what its last call said, if that was not carried out.
	setback
	saved  bool
	report *tesselv1.Report
}

// Slot implements executor.Job.
func (at *attempt) Slot() (*executor.Call, time.Duration) { return &at.call, at.releaseTook }

// Withdraw implements executor.Job.
func (at *attempt) Withdraw() { at.of.tell(func() { at.of.withdraw(at) }) }

// Perform implements executor.Job. It starts the action, if the lease holds and it is not withdrawn first.
func (at *attempt) Perform() {
	a, ctx := at.of, at.of.table.host.ctx
	trial := at.takeTrial(ctx)
	if holds, denied := a.awaitLease(ctx, at); !holds || !at.call.Begin() {
		trial.end(false)
		a.tell(func() { a.leaseDenied(at, denied) })
		return
	}
	a.call(at, trial)
}

// takeTrial begins the trial of a first try, if it has one.
func (at *attempt) takeTrial(ctx context.Context) *callTrial {
	trial := at.trial
	at.trial = nil
	trial.begin(ctx) // A shard that cannot save the note grants no lease either.
	return trial
}

// call calls the performer, unless a withdrawal has come first.
func (a *incarnation) call(at *attempt, trial *callTrial) {
	if at.claimed.Swap(true) {
		trial.end(false)
		at.call.Leave()
		return
	}
	h := a.table.host
	h.actions.Add(1)
	leased := kind.WithLease(h.ctx, func(ctx context.Context) error { return a.checkLease(ctx, at) })
	at.call.Do(leased, executor.Performance{Commitment: at.commitment, Call: at.action.Do, Excused: at.lapsed.Load}, func(result kind.Result) {
		trial.end(true)
		a.keepWait(at.commitment, result.RetryAfter)
		h.actions.Add(-1)
		if h.provisional != nil {
			at.endedAt = a.uptime()
		}
		a.tell(func() { a.end(at, result) })
	})
}

// await returns the zero value if ctx ends first.
func await[T any](ctx context.Context, c <-chan T) (value T) {
	select {
	case value = <-c:
	case <-ctx.Done():
	}
	return value
}

// settlement is what a result proves, or nil.
func (h *Host) settlement(result kind.Result, basis tesselv1.Basis) *tesselv1.Settlement {
	s := &tesselv1.Settlement{Basis: basis, By: h.self.Name, Reason: result.Reason, Data: result.Data}
	switch result.Ending {
	case kind.Done:
		s.State = tesselv1.CommitmentState_FULFILLED
	case kind.Failed:
		s.State = tesselv1.CommitmentState_CANCELLED
	default:
		return nil
	}
	if len(s.Data) > limits.RequestBytes {
		s.Reason, s.Data = fmt.Sprintf("the answer of %d bytes is too large to keep. %s", len(s.Data), s.Reason), nil
	}
	s.Reason = refusal.Clip(s.Reason)
	return s
}

func (h *Host) report(c *tesselv1.Commitment, result kind.Result) *tesselv1.Report {
	report := &tesselv1.Report{Commitment: c.Id, Release: c.Release}
	if settled := h.settlement(result, tesselv1.Basis_REPORT); settled != nil {
		report.Outcome = &tesselv1.Report_Settled{Settled: settled}
	} else if result.Ending == kind.NotSent {
		report.Outcome = &tesselv1.Report_Unstarted{Unstarted: true}
	} else {
		report.Outcome = &tesselv1.Report_Unknown{Unknown: refusal.Clip(cmp.Or(result.Reason, "the action's outcome is unknown"))}
	}
	return report
}
