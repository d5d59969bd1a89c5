package decide

import (
	"cmp"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/shard"
)

// checkLabels leaves it to the shard, or a tractor's mirror, to bound how many the subject has in all. Only those hold them.
func (d *Draft) checkLabels(out *kind.Output) *tesselv1.Refusal {
	if out.Labels == nil && out.Due == nil {
		return nil
	}
	if err := cmp.Or(subject.CheckLabels(out.Labels), subject.CheckDue(out.Due)); err != nil {
		return refusal.New(refusal.HandlerFailed, "%v", err)
	}
	if count := len(d.step.Entry.Labels) + len(out.Labels); count > limits.LabelChanges {
		return refusal.New(refusal.TooLarge, "the step sets or removes %d labels; the limit is %d", count, limits.LabelChanges)
	}
	if d.host.Format() < shard.HasLabels {
		return shard.LabelsAwaitFinish()
	}
	return nil
}
