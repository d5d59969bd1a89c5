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
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/host/crashguard"
	"github.com/tessel-freight/tessel/internal/host/executor"
	"github.com/tessel-freight/tessel/internal/host/kinds"
)

// attempt is the one start that a release allows. It is made only by the step
// that writes the release, never from an image, so no reload can repeat it.
// Its own methods run outside its subject's turn.
type attempt struct {
	of    *incarnation
	table *table
	// work is its subject's, until it ends.
	work *work
	// next is for the list of its stage, and the others are for openAttempts.
	next, older, newer *attempt
	commitment         *tesselv1.Commitment
	action             *kinds.Action
	// claimed decides between starting the action and withdrawing it: the first to set it wins.
	claimed atomic.Bool
	// overtaken means that a cancel, a ruling or a report has come since. A performer that has yet to send must not.
	overtaken atomic.Bool
	call      executor.Call
	lease
	// probe is nil unless its first try is suspected.
	probe *crashguard.CallProbe
	// lapsed means that the performer was told that it had no lease, so its result says nothing of its target.
	lapsed atomic.Bool
	// result is that of its last call.
	result kind.Result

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
	saved bool
	// wakes is as in a request, for its outcome.
	wakes  uint32
	report *report
	// flight is for the step that records its outcome.
	flight flight
}

// Slot implements executor.Job.
func (at *attempt) Slot() (*executor.Call, time.Duration) { return &at.call, at.releaseTook }

// Withdraw implements executor.Job.
func (at *attempt) Withdraw() { at.of.tell(func() { at.of.withdraw(at) }) }

// Perform implements executor.Job. It starts the action, if the lease holds and it is not withdrawn first.
func (at *attempt) Perform() {
	at.prefetchCall()
	ctx := at.table.Ctx
	trial := at.takeProbe(ctx)
	if holds, denied := at.awaitLease(ctx); !holds || !at.call.Begin() {
		trial.End(false)
		at.forgo(denied)
		return
	}
	at.makeCall(trial)
}

// takeProbe begins the trial of a first try, if it has one.
func (at *attempt) takeProbe(ctx context.Context) *crashguard.CallProbe {
	trial := at.probe
	at.probe = nil
	trial.Begin(ctx) // A shard that cannot save the note grants no lease either.
	return trial
}

// makeCall calls the performer, unless a withdrawal has come first.
func (at *attempt) makeCall(trial *crashguard.CallProbe) {
	if at.claimed.Swap(true) {
		trial.End(false)
		at.call.Leave()
		return
	}
	t, h := at.table, at.table.host
	t.ending.actions.Add(1)
	leased := kind.WithLease(h.Ctx, at.checkLease)
	at.call.Do(leased, executor.Performance{Commitment: at.commitment, Call: at.do, Excused: at.lapsed.Load}, func(result kind.Result) {
		trial.End(true)
		at.keepWait(result.RetryAfter)
		t.ending.actions.Add(-1)
		if h.Policy.Starter != nil {
			at.endedAt = h.Clock.Uptime()
		}
		at.result = result
		at.mailResult()
	})
}

// do sends no repeat that has waited too long since its release.
func (at *attempt) do(ctx context.Context, c *tesselv1.Commitment) kind.Result {
	if err := at.lateRepeat(); err != nil {
		return kind.Result{Ending: kind.NotSent, Reason: err.Error()}
	}
	return at.table.host.weighLookup(ctx, c, &at.action.System, at.action.Do(ctx, c))
}

func (at *attempt) mailResult() {
	t, a := at.table, at.of
	t.mu.Lock()
	defer t.mu.Unlock()
	if !a.gone {
		t.schedule(a)
		a.mail.called.push(at)
	}
}

// forgo is for one that got no lease, or no room. denied may be nil.
func (at *attempt) forgo(denied *pb.Result) { at.of.tell(func() { at.of.leaseDenied(at, denied) }) }

// settlement is what a result proves, or nil.
func (h *Host) settlement(result kind.Result, basis tesselv1.Basis) *tesselv1.Settlement {
	return h.settlementIn(new(tesselv1.Settlement), result, basis)
}

func (h *Host) settlementIn(s *tesselv1.Settlement, result kind.Result, basis tesselv1.Basis) *tesselv1.Settlement {
	s.Basis, s.By, s.Reason, s.Data = basis, h.Self.Name, result.Reason, result.Data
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

// report has room for its usual outcome.
type report struct {
	tesselv1.Report
	settled    tesselv1.Report_Settled
	settlement tesselv1.Settlement
}

func (h *Host) report(c *tesselv1.Commitment, result kind.Result) *report {
	report := new(report)
	report.Commitment, report.Release = c.Id, c.Release
	switch report.settled.Settled = h.settlementIn(&report.settlement, result, tesselv1.Basis_REPORT); {
	case report.settled.Settled != nil:
		report.Outcome = &report.settled
	case result.Ending == kind.NotSent:
		report.Outcome = &tesselv1.Report_Unstarted{Unstarted: true}
	case accepts(c, result):
		report.Outcome = &tesselv1.Report_Accepted{Accepted: &tesselv1.Acceptance{By: h.Self.Name, Reason: refusal.Clip(result.Reason)}}
	case result.Ending == kind.Accepted:
		report.Outcome = &tesselv1.Report_Unknown{Unknown: refusal.Clip(takenOn + result.Reason)}
	default:
		report.Outcome = &tesselv1.Report_Unknown{Unknown: refusal.Clip(cmp.Or(result.Reason, "the action's outcome is unknown"))}
	}
	return report
}
