package dispatch

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/core/trace"
)

// queueTime is how long a request waits to be saved in an inbox.
const queueTime = time.Second

// giveUp ends a request that found no host to run it: in the inbox if its
// caller asked for that, and otherwise with the reason.
func (d *desk) giveUp(j *journey) {
	if j.why == nil {
		j.why = refusal.New(refusal.Unavailable, "shard %d has no leader that this server can reach", d.shard)
	}
	if j.req.QueueSeconds == 0 || refusal.Is(j.why, refusal.Overloaded) {
		j.done(j.failure(j.why))
		return
	}
	if !d.tasks.Go(func(ctx context.Context) { j.done(d.enqueue(ctx, j)) }) {
		j.done(j.failure(errClosed))
	}
}

// enqueue is safe even if an attempt did run, because the shard knows the request's id.
func (d *desk) enqueue(ctx context.Context, j *journey) *tesselv1.Receipt {
	ctx, cancel := context.WithTimeout(ctx, queueTime)
	defer cancel()
	receipt, _ := d.post(ctx, j.req, j.arrived)
	if receipt.Position == 0 && receipt.Refusal != nil {
		return j.failure(receipt.Refusal)
	}
	return receipt
}

// askShard ends a request to a retired subject. Its shard queues nothing, and gives a retry its first result.
func (d *Dispatcher) askShard(v visit) {
	d.tasks.Go(func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, queueTime)
		defer cancel()
		receipt, _ := d.post(ctx, v.req, v.began)
		v.done(receipt)
	})
}

// post puts a request in its subject's inbox, unless its id is known. It gives the sequence of one that it queued.
func (d *Dispatcher) post(ctx context.Context, req *tesselv1.SendRequest, arrived time.Duration) (_ *tesselv1.Receipt, sequence uint64) {
	shard := subject.Shard(req.Subject, len(d.desks))
	d.ConfirmTime(ctx)
	clock, err := d.Shards.Query(ctx, shard, &pb.Query{Relaxed: true, WantsValidity: true})
	if err != nil {
		return refusal.Receipt(refusal.From(err)), 0
	}
	if refused := refusal.Outlived(req, d.Clock.Uptime()-arrived); refused != nil {
		return refusal.Receipt(refused), 0
	}
	seconds := cmp.Or(req.QueueSeconds, uint32(unaskedQueueTime/time.Second))
	post := &pb.Post{Subject: req.Subject, Validity: clock.Validity.Within(longestHop(req)), Item: &tesselv1.InboxItem{Item: &tesselv1.InboxItem_Request{Request: &tesselv1.QueuedRequest{
		Id:      &tesselv1.RequestID{Name: req.RequestId, Sequence: req.Sequence},
		Command: req.Command,
		Data:    req.Data,
		Expires: timestamppb.New(d.Clock.Now().Add(time.Duration(seconds) * time.Second)),
		Seconds: seconds,
		Caller:  req.Caller,
		Trace:   trace.ToStore(req.Trace, d.Roster.Format()),
	}}}}
	post.Item.Refusable, post.FirstSentUnixMs = req.QueueSeconds == 0, req.FirstSentUnixMs
	result, err := d.Shards.Command(ctx, shard, &pb.Command{Command: &pb.Command_Post{Post: post}})
	switch {
	case err != nil:
		return refusal.Receipt(refusal.From(err)), 0
	case result.Receipt != nil:
		return result.Receipt, result.QueuedAs
	default:
		return refusal.Receipt(result.Refusal), 0
	}
}

// failure never says that a request did not run when it may have.
func (j *journey) failure(why *tesselv1.Refusal) *tesselv1.Receipt {
	if j.mayHaveRun && why.Retryable() && !refusal.Is(why, refusal.Unknown) {
		why = refusal.New(refusal.Unknown, "an attempt went unanswered, and then: %v", why)
	}
	return refusal.Receipt(why)
}
