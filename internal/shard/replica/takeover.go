package replica

import (
	"slices"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/shard"
)

// takeOver queues a tenure's first entry: the fences of the runs that have failed, and the enrolment of this server's host.
// That lands while the callers' requests are on their way, so their steps need no round before them.
func (r *Replica) takeOver(t *tenure) {
	t.takingOver.Do(func() {
		if runs := withoutTractors(r.state.Runs()); r.Enrolment != nil && len(runs) > 0 && shard.RunsEnrol(t.format.Load()) {
			if command, done := r.Enrolment(r.shard, runs); command != nil {
				r.submit(pb.Encode(command), done)
			}
		}
		r.proposeFences(t, r.Roster.View())
	})
}

// tellEndedRuns lets a host that was frozen replace its run as it catches up, and not only when it takes the shard over.
func (r *Replica) tellEndedRuns(before []*pb.Run) {
	after := r.state.Runs()
	for _, run := range before {
		if r.RunEnded != nil && !slices.ContainsFunc(after, func(live *pb.Run) bool { return live.Id == run.Id }) {
			r.RunEnded(r.shard, run.Id)
		}
	}
}
