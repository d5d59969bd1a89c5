package dispatch

import (
	"cmp"
	"context"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/core/version"
)

var errLongActionsWait = refusal.AwaitsFinish("a long action", commitment.KnowsLongActions)

// withholds answers a request for a long target in place of a host of version 4, which would take the acceptance for success.
func (d *Dispatcher) withholds(req *tesselv1.SendRequest, from spot, done func(*tesselv1.Receipt)) bool {
	if len(d.LongTargets) == 0 || cmp.Or(from.version, d.Mesh.Version(from.host)) != version.Oldest || !d.LongTargets.AskedBy(req) {
		return false
	}
	why := errLongActionsWait
	if d.Roster.Format() >= commitment.KnowsLongActions {
		why = refusal.AwaitsTractor("a long action", commitment.KnowsLongActions, from.host, version.Oldest)
	}
	d.tasks.Go(func(ctx context.Context) { done(d.refuseUnlessKnown(ctx, req, why)) })
	return true
}

// refuseUnlessKnown gives a retry its first result, since the target may not have been long then.
func (d *Dispatcher) refuseUnlessKnown(ctx context.Context, req *tesselv1.SendRequest, why *tesselv1.Refusal) *tesselv1.Receipt {
	ctx, cancel := context.WithTimeout(ctx, queueTime)
	defer cancel()
	answer, err := d.Shards.Query(ctx, subject.Shard(req.Subject, len(d.desks)), askOutcome(req))
	if err != nil {
		return refusal.Receipt(refusal.From(err))
	}
	return firstResultOr(outcomeOf(req, answer), why)
}
