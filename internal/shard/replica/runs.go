package replica

import (
	"context"
	"slices"

	"github.com/tessel-freight/tessel/internal/core/pb"
)

// askWithRuns tells a lookup or a host which runs are live, and a load whether its own is.
// They are read first, so the answer has every step of a run that has ended.
func (r *Replica) askWithRuns(ctx context.Context, t *tenure, q *pb.Query) *pb.Answer {
	runs := r.state.Runs()
	answer := r.ask(ctx, q)
	if outcome := answer.GetOutcome(); q.AsksHost && outcome != nil && outcome.Receipt == nil {
		outcome.Runs = withoutTractors(runs)
	}
	if held := answer.GetHeld(); held != nil {
		held.Runs = withoutTractors(runs)
	}
	if image, own := answer.GetImage(), q.GetLoad().GetRun(); image != nil && own != 0 && t.format.Load() >= 4 {
		image.MustEnrol = !slices.ContainsFunc(runs, func(run *pb.Run) bool { return run.Id == own })
	}
	return answer
}

func withoutTractors(runs []*pb.Run) []*pb.Run {
	return slices.DeleteFunc(slices.Clone(runs), func(run *pb.Run) bool { return run.Host.IsTractor() })
}
