package host

import (
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/host/base"
	"github.com/tessel-freight/tessel/internal/host/load"
	"github.com/tessel-freight/tessel/internal/shard"
)

// Only its handler can tell that an input retires its subject, which would strand any mail that the input has passed.
// So such a step is put off unless the inbox is empty. The subject loads again, takes all that its inbox then has, and decides the input anew.
// The same follows if the shard refuses a step for a report whose wake had not come.

// notSubmitted stands in for the shard's result.
var notSubmitted = &pb.Result{Verdict: pb.Verdict_REFUSED}

// mayStrandMail is false for an input that is known to have come before the items that wait.
func (a *incarnation) mayStrandMail(f *flight, entry *tesselv1.Entry) bool {
	return entry.Retires != nil && entry.Takes == 0 && !a.followedMail(f) && (f.request == nil || a.items.Len() == 0)
}

func (a *incarnation) followedMail(f *flight) bool {
	return a.putOff[f.cause] == notSubmitted && (f.cause != choreCause{} || slices.ContainsFunc(f.changes, func(c *tesselv1.CommitmentChange) bool { return c.Id == a.putOffChore }))
}

// submitIfNoMail asks the shard, since a wake may be late or lost.
func (a *incarnation) submitIfNoMail(f *flight, last *pb.Command) {
	q := load.InboxQuery(a.id, min(a.nextItem()-1, a.inboxRead))
	q.Relaxed = false
	a.table.reads.Submit(base.JobFunc(func() {
		answer, err := a.table.Query(q)
		a.tell(func() {
			if (err == nil || refusal.Is(err, refusal.NotFound)) && len(answer.GetInbox().GetItems()) == 0 {
				a.table.submitStep(last, a, f)
			} else {
				f.result.Store(notSubmitted)
			}
		})
	}))
}

// notePutOff reports whether a result says only that its step must follow the inbox.
func (a *incarnation) notePutOff(f *flight, result *pb.Result) bool {
	if result != notSubmitted && !shard.IsBehindReport(result.Refusal) {
		return false
	}
	if a.putOff == nil {
		a.putOff = map[any]*pb.Result{}
	}
	if a.putOff[f.cause] = result; f.cause == (choreCause{}) && len(f.changes) > 0 {
		a.putOffChore = f.changes[0].Id
	}
	return true
}

func (a *incarnation) stillPutOff(cause any) bool {
	return len(a.putOff) > 0 && a.putOff[cause] != nil && a.behindInbox(0)
}

// choresPutOff ends a wait for mail if that gives the subject new work, since it could not then retire.
func (a *incarnation) choresPutOff() bool {
	wanted := func(c *tesselv1.Commitment) bool { return !commitment.Unwanted(c) && !commitment.AwaitsPrior(c) }
	return a.stillPutOff(choreCause{}) && (a.putOff[choreCause{}] != notSubmitted || !a.view.OwesAtLeast(1, wanted))
}
