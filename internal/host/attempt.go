package host

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/kind"
	"github.com/tessel-freight/tessel/internal/limits"
	"github.com/tessel-freight/tessel/internal/pb"
	"github.com/tessel-freight/tessel/internal/refusal"
)

// attempt is the one start that a release allows. It is made only by the step
// that writes the release, never from an image, so no reload can repeat it.
type attempt struct {
	commitment *tesselv1.Commitment
	action     *action
	// claimed decides between starting the action and withdrawing it: the first to set it wins.
	claimed atomic.Bool
	// leaseFrom is when the host asked for the release.
	leaseFrom time.Duration

	// With a provisional cluster, wanted ends when the attempt is withdrawn, even while it is being tried.
	wanted context.Context
	unwant context.CancelFunc
	tries  int

	// These belong to the subject's turn.
	saved  bool
	report *tesselv1.Report
}

// perform starts the action, if the lease holds and it is not withdrawn first.
func (a *incarnation) perform(at *attempt) {
	h := a.table.host
	if !a.awaitLease(at) || at.claimed.Swap(true) {
		return
	}
	h.actions.Add(1)
	guard(h.ctx, at.action.Do, at.commitment, func(result kind.Result) {
		h.actions.Add(-1)
		a.tell(func() { a.end(at, result) })
	})
}

// awaitLease returns true while the run's lease on the subject holds.
func (a *incarnation) awaitLease(at *attempt) bool {
	h, release := a.table.host, at.commitment.Release
	if h.provisional != nil {
		return a.awaitStart(at)
	}
	lease := time.Duration(h.self.LeaseMs) * time.Millisecond
	for from, tries := at.leaseFrom, 0; h.ctx.Err() == nil && !at.claimed.Load(); tries++ {
		if a.table.run.Load() != release.Run {
			a.tell(nil) // Its turn notices, and withdraws the attempt.
			return false
		}
		if a.uptime() < from+lease {
			return true
		}
		if tries > 0 {
			// Answers take longer than the lease lasts.
			await(h.ctx, time.After(reloadBackoff.After(tries)))
		}
		from = a.uptime()
		results := make(chan *pb.Result, 1)
		confirm := &pb.Confirm{Run: release.Run, Subject: a.id}
		a.table.submit(&pb.Command{Command: &pb.Command_Confirm{Confirm: confirm}}, func(r *pb.Result) { results <- r })
		if result := await(h.ctx, results); result.GetVerdict() != pb.Verdict_ACCEPTED {
			a.tell(func() { a.leaseDenied(at, result) })
			return false
		}
	}
	return false
}

func (a *incarnation) leaseDenied(at *attempt, result *pb.Result) {
	release := at.commitment.Release
	if release.Epoch == a.epoch && !a.heedFence(release.Run, result) {
		a.delay(at.commitment.Id)
	}
	a.withdraw(at)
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
