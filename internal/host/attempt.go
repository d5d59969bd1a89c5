package host

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// attempt is the one start that a release allows. It is made only by the step
// that writes the release, never from an image, so no reload can repeat it.
type attempt struct {
	of         *incarnation
	commitment *tesselv1.Commitment
	action     *action
	// claimed decides between starting the action and withdrawing it: the first to set it wins.
	claimed atomic.Bool
	ticket  ticket
	lease
	// trial is nil unless its first try is suspected.
	trial *callTrial
	// lapsed means that the performer was told that it had no lease, so its result says nothing of its target.
	lapsed atomic.Bool

	// savedAt is when its release was known to be saved, and took is from then until its call ended.
	savedAt, took time.Duration

	// With a provisional cluster, wanted ends when the attempt is withdrawn, even while it is being tried.
	wanted context.Context
	unwant context.CancelFunc

	// These belong to the subject's turn.
	tries int
	// pause comes before the next try of a release that is kept.
	pause time.Duration
	// notBefore is when its target allows the next call, if it has said.
	notBefore *timestamppb.Timestamp
	// observed means that its breaker has heard how the call ended.
	saved, observed bool
	report          *tesselv1.Report
}

// perform starts the action, if the lease holds and it is not withdrawn first.
func (a *incarnation) perform(at *attempt, pause time.Duration) {
	h := a.table.host
	ctx := cmp.Or(at.wanted, h.ctx)
	if pause > 0 {
		await(ctx, time.After(pause))
	}
	if h.provisional != nil {
		a.awaitTarget(at)
	}
	trial := at.trial
	at.trial = nil
	trial.begin(ctx) // A shard that cannot save the note grants no lease either.
	// A tractor keeps its release, since it could not get another offline.
	if holds, denied := a.awaitLeave(ctx, at); !holds || h.provisional == nil && !at.action.starts.honours(at.ticket) {
		trial.end(false)
		a.tell(func() { a.leaseDenied(at, denied) })
		return
	}
	if at.claimed.Swap(true) {
		trial.end(false)
		return
	}
	h.actions.Add(1)
	leased := kind.WithLease(h.ctx, func(ctx context.Context) error { return a.checkLease(ctx, at) })
	guard(leased, at.action.Do, at.commitment, func(result kind.Result) {
		trial.end(true)
		if h.provisional != nil {
			a.noteCall(at, result)
		}
		h.actions.Add(-1)
		at.took = a.uptime() - at.savedAt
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

// guard calls a performer, and then done. If it panics or ends its goroutine, nothing is known of the action.
func guard(ctx context.Context, call func(context.Context, *tesselv1.Commitment) kind.Result, c *tesselv1.Commitment, done func(kind.Result)) {
	result := kind.Result{Reason: "the performer ended its goroutine"}
	defer func() {
		if cause := recover(); cause != nil {
			result = kind.Result{Reason: fmt.Sprintf("panic: %v", cause)}
		}
		done(result)
	}()
	result = call(ctx, c)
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
