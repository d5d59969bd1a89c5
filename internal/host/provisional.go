package host

import (
	"context"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host/base"
)

// Resume makes a subject look again for commitments to release.
func (h *Host) Resume(subject string) {
	_ = h.table(subject).visit(subject, func(a *incarnation) { a.choresDue, a.woken = true, true })
}

// EndRun gives up the run that has a subject's shard, as if the shard had
// fenced it, and returns the next. Once it returns, the old run starts nothing.
func (h *Host) EndRun(subject string) (next uint64) {
	t := h.table(subject)
	t.EndRun(t.Run.Load())
	done := make(chan struct{})
	if t.visit(subject, func(*incarnation) { close(done) }) == nil {
		base.Await(h.Ctx, done)
	}
	return t.Run.Load()
}

// awaitStart is awaitLease for a provisional cluster.
func (at *attempt) awaitStart(ctx context.Context) (holds bool, denied *pb.Result) {
	p := at.table.Policy.Starter
	ctx, cancel := at.untilTooLate(ctx)
	defer cancel()
	for p.AwaitStart(ctx, at.commitment) {
		if at.unconfirmed {
			if result := p.Confirm(ctx, at.confirmation()); result == nil || result.Verdict != pb.Verdict_ACCEPTED {
				return false, result
			}
			at.unconfirmed = false
		} else if at.awaitTerms(ctx) {
			return true, nil
		}
	}
	return false, nil
}
