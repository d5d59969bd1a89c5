package dispatch

import (
	"context"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/lane"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/reply"
	"github.com/tessel-freight/tessel/internal/core/subject"
)

// Every request enters a site here, whether from a caller, a tractor or another site.
// So this is where its id is held against the site's era: a restore forgets what ran after its backup.

// recordTime is how long a request from before a restore waits to hear whether the backup had it.
const recordTime = 3 * time.Second

// ErrUnmapped is the answer of a process that cannot judge an id, since it lacks its site's map.
var ErrUnmapped = refusal.New(refusal.Unavailable, "this server has not reached its site yet")

// Send runs a batch of valid requests that have ids. It keeps no reference to the list.
// One that may have run before a restore goes on only to get its first result.
func (d *Dispatcher) Send(requests []*tesselv1.SendRequest, replyTo reply.Receiver) {
	era := d.Roster.View().Routes.Era
	forgotten := func(req *tesselv1.SendRequest) *tesselv1.Receipt {
		if era == 0 {
			return refusal.Receipt(ErrUnmapped)
		}
		return lane.Forgotten(era, req.RequestId, req.FirstSentUnixMs)
	}
	if era == lane.FirstEra || !slices.ContainsFunc(requests, func(req *tesselv1.SendRequest) bool { return forgotten(req) != nil }) {
		d.start(requests, replyTo)
		return
	}
	for i, req := range requests {
		switch done, otherwise := reply.To(replyTo, i), forgotten(req); {
		case otherwise == nil:
			d.start(requests[i:i+1], reply.Func(done))
		case otherwise.Refusal.Retryable():
			done(otherwise)
		case !d.tasks.Go(func(ctx context.Context) { d.startIfKnown(ctx, req, otherwise, done) }):
			done(refusal.Receipt(errClosed))
		}
	}
}

func (d *Dispatcher) startIfKnown(ctx context.Context, req *tesselv1.SendRequest, otherwise *tesselv1.Receipt, done func(*tesselv1.Receipt)) {
	ctx, cancel := context.WithTimeout(ctx, recordTime)
	defer cancel()
	ask := &tesselv1.GetOutcomeRequest{Subject: req.Subject, RequestId: req.RequestId, Sequence: req.Sequence}
	switch answer, err := d.Shards.Query(ctx, subject.Shard(req.Subject, len(d.desks)), &pb.Query{Query: &pb.Query_Outcome{Outcome: ask}}); {
	case err != nil:
		done(refusal.Receipt(refusal.From(err)))
	case answer.GetOutcome().GetReceipt() == nil:
		done(otherwise)
	default:
		d.start([]*tesselv1.SendRequest{req}, reply.Func(done))
	}
}
