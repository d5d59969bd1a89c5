package actor

import (
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/host/permit"
)

// outlived reports whether a request has waited for so long, as for a load during a cut, that its caller must be gone.
func (a *Subject) outlived(r *Request) bool {
	waited := max(a.timeFor(hasTimeToLive(r.send)), a.loadedAt) - r.since
	return waited > r.patience() && !a.refusedForGood(r)
}

// refusedForGood holds for a cause whose step can never be saved as it was. A request's result then goes in the journal, however late.
func (a *Subject) refusedForGood(cause any) bool {
	refused := a.refusals[cause]
	return refused.final() || refused.lost != nil || refused.cannotRetire != nil
}

// timeFor is the uptime, to within a sweep. Only a request with a time to live is worth a system call.
func (a *Subject) timeFor(timeToLive bool) time.Duration {
	if timeToLive {
		return a.uptime()
	}
	return time.Duration(a.shard.SweptAt.Load())
}

func hasTimeToLive(send *tesselv1.SendRequest) bool { return send.QueueSeconds > 0 }

// longestWait outlasts a handler that hangs ahead of a request.
const longestWait = time.Minute

// patience is how long a request may wait to be decided.
func (r *Request) patience() time.Duration {
	if seconds := r.send.QueueSeconds; seconds > 0 {
		return min(time.Duration(seconds)*time.Second, longestWait)
	}
	return longestWait
}

// After backlogSteps slow steps in a row, a subject has more to do than it can. A request that has then waited
// for backlogWait is refused while its server still listens. A little later its caller could only be told "unknown".
const backlogSteps = 3

func (a *Subject) shedBacklog() {
	a.shed(permit.BacklogWait, func() *tesselv1.Refusal {
		return refusal.New(refusal.Overloaded, "%s has more requests than it can handle, and this one waited for over %v", a.ID, permit.BacklogWait)
	})
}

// shed spares the requests that asked to wait, and those that may have a result.
func (a *Subject) shed(wait time.Duration, why func() *tesselv1.Refusal) {
	now := a.uptime()
	var spared, shed requestList
	for r := a.waiting.first; r != nil && now-r.since > wait; r = a.waiting.first {
		if a.waiting.pop(); hasTimeToLive(r.send) || r.submitted || r.known != nil || r.lookups > 0 {
			spared.push(r)
		} else {
			shed.push(r)
		}
	}
	a.waiting.prepend(spared)
	for r := shed.pop(); r != nil; r = shed.pop() {
		a.refuse(r, why())
	}
}

// validity bounds a step of an epoch that is not yet known to have begun. A later step needs none, since a fence stops it.
func (a *Subject) validity(f *InFlight) *pb.Validity {
	if f.epoch == a.epoch || a.shardClock.Term == 0 {
		return nil
	}
	span := limits.CommandAge + limits.Crossing(int(f.bytes))
	if f.request != nil {
		span = min(span, f.request.patience())
	}
	from := uint64(a.uptime().Milliseconds() + a.shardClock.AheadMS)
	return &pb.Validity{Term: a.shardClock.Term, FromMs: from, UntilMs: from + uint64(span.Milliseconds())}
}
