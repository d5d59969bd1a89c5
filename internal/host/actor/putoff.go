package actor

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host/load"
	"github.com/tessel-freight/tessel/internal/shard"
)

// Only its handler can tell that an input retires its subject, which would strand any mail that the input has passed.
// So such a step is put off unless the inbox is empty. The subject loads again, takes all that its inbox then has, and decides the input anew.
// The same follows if the shard refuses a step for a report whose wake had not come.

// notSubmitted stands in for the shard's result.
var notSubmitted = &pb.Result{Verdict: pb.Verdict_REFUSED}

// mayStrandMail is false for an input that is known to have come before the items that wait.
func (a *Subject) mayStrandMail(f *InFlight, entry *tesselv1.Entry) bool {
	return entry.Retires != nil && entry.Takes == 0 && !a.followedMail(f) && (f.request == nil || a.items.Len() == 0)
}

func (a *Subject) followedMail(f *InFlight) bool {
	return a.putOff[f.cause] == notSubmitted && (f.cause != taskCause{} || f.changesCommitment(a.putOffTask))
}

// submitIfNoMail asks the shard, since a wake may be late or lost.
func (a *Subject) submitIfNoMail(f *InFlight, last *pb.Command) {
	q := load.InboxQuery(a.ID, min(a.nextItem()-1, a.inboxRead))
	q.Relaxed = false
	r := a.read(q)
	r.last, r.command = f, last
}

// notePutOff reports whether a result says only that its step must follow the inbox.
func (a *Subject) notePutOff(f *InFlight, result *pb.Result) bool {
	if result != notSubmitted && !shard.IsBehindReport(result.Refusal) {
		return false
	}
	if a.putOff == nil {
		a.putOff = map[any]*pb.Result{}
	}
	if a.putOff[f.cause] = result; f.cause == (taskCause{}) && len(f.changes) > 0 {
		a.putOffTask = f.changes[0].id
	}
	return true
}

func (a *Subject) stillPutOff(cause any) bool {
	return len(a.putOff) > 0 && a.putOff[cause] != nil && a.behindInbox(0)
}

// tasksPutOff ends a wait for mail if that gives the subject new work, since it could not then retire.
func (a *Subject) tasksPutOff() bool {
	wanted := func(c *tesselv1.Commitment) bool { return !commitment.Unwanted(c) && !commitment.AwaitsPrior(c) }
	return a.stillPutOff(taskCause{}) && (a.putOff[taskCause{}] != notSubmitted || !a.view.OwesAtLeast(1, wanted))
}
