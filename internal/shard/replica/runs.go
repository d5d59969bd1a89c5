package replica

import (
	"context"
	"slices"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/shard"
)

// askWithRuns tells a lookup or a host which runs are live, and a load whether its own is.
// They are read first, so the answer has every step of a run that has ended.
func (r *Replica) askWithRuns(ctx context.Context, t *tenure, q *pb.Query) *pb.Answer {
	runs := r.state.Runs()
	answer := r.ask(ctx, q)
	if denies(q, answer) {
		// The request may be in the log or on its way there, for as long as the followers' disks stall.
		if !r.saveQueued(ctx, t) {
			return nil
		}
		runs = r.state.Runs()
		answer = r.ask(ctx, q)
	}
	return t.withRuns(q, answer, runs)
}

func (t *tenure) withRuns(q *pb.Query, answer *pb.Answer, runs []*pb.Run) *pb.Answer {
	if denies(q, answer) {
		answer.GetOutcome().Runs = withoutTractors(runs)
	}
	if held := answer.GetHeld(); held != nil {
		held.Runs = withoutTractors(runs)
	}
	if image, own := answer.GetImage(), q.GetLoad().GetRun(); image != nil && own != 0 && shard.RunsEnrol(t.format.Load()) {
		image.MustEnrol = !slices.ContainsFunc(runs, func(run *pb.Run) bool { return run.Id == own })
	}
	return answer
}

// denies reports whether the shard has no answer to a caller's lookup. That a request is superseded is an answer.
func denies(q *pb.Query, answer *pb.Answer) bool {
	outcome := answer.GetOutcome()
	return q.AsksHost && outcome != nil && outcome.Receipt == nil && !outcome.Superseded
}

// saveQueued reports whether all the commands that this leader has taken so far are applied, or else can never be.
func (r *Replica) saveQueued(ctx context.Context, t *tenure) bool {
	const markBytes = 1 << 10 // so that the queue bounds the marks
	passed := make(chan struct{})
	if !r.queueUp(t, submission{bytes: markBytes, done: func([]*pb.Result) { close(passed) }}) {
		return false
	}
	select {
	case <-passed:
		return r.group.Barrier(ctx) == nil // It may have been abandoned, for the next leader to decide.
	case <-ctx.Done():
		return false
	}
}

func withoutTractors(runs []*pb.Run) []*pb.Run {
	return slices.DeleteFunc(slices.Clone(runs), func(run *pb.Run) bool { return run.Host.IsTractor() })
}
