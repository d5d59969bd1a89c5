package shard

import (
	"fmt"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// actionWait describes the barrier that stands longest, or returns nil.
func (v *view) actionWait(h *head) *tesselv1.ActionWait {
	var last *pb.Barrier
	for _, barrier := range h.rare().Barriers {
		if v.stands(barrier) && barrier.UntilMs > last.GetUntilMs() {
			last = barrier
		}
	}
	if last == nil {
		return nil
	}
	run, cause := v.run(last.Run), "%s lost the subject, and may still start an action under its lease"
	switch {
	case last.Restored:
		cause = "the site was restored or has abandoned servers, and %s may still act under a lease from the steps that were lost"
	case run.GetRebooted():
		cause = "%s started on a new or copied disk, or on hardware that it cannot identify, so its earlier run may still act"
	}
	return &tesselv1.ActionWait{Cause: fmt.Sprintf(cause, run.GetHost().GetName()), RemainingMs: last.UntilMs - v.clock}
}
