package dispatch

import (
	"cmp"
	"context"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/shard"
)

const (
	// tractorWait is how long a request waits for a tractor to take it, before its answer is "queued".
	tractorWait = 500 * time.Millisecond
	// unaskedQueueTime is how long it may then stay in the inbox, if its caller did not say.
	unaskedQueueTime = time.Minute
)

// Fleet knows the site's tractors; see package liveness.
type Fleet interface {
	Linked(subject, name string) bool
	Silent(*tesselv1.Host) bool
	Wake(subject string)
}

// sendToTractor passes a request through the inbox, so that it has a definite
// answer even if the link dies under it.
func (d *Dispatcher) sendToTractor(req *tesselv1.SendRequest, at spot, done func(*tesselv1.Receipt)) {
	arrived := d.Clock.Uptime()
	d.tasks.Go(func(life context.Context) {
		ctx, cancel := context.WithTimeout(life, queueTime)
		defer cancel()
		if at.silent && req.QueueSeconds == 0 {
			done(d.refuseOffline(ctx, req, at.host))
			return
		}
		receipt, sequence := d.post(ctx, req, arrived)
		if receipt.Status == tesselv1.Status_QUEUED && !at.silent {
			outcome := d.outcome(ctx, req, tractorWait)
			refusable := sequence != 0 && req.QueueSeconds == 0
			if failure := outcome.GetFailure(); refusable && failure != nil && !failure.Retryable() {
				outcome = d.refuseParked(ctx, req, sequence, failure)
			}
			receipt = cmp.Or(outcome.GetReceipt(), receipt)
			if refusable && receipt.Status == tesselv1.Status_QUEUED {
				receipt = d.keepQueued(life, req, arrived)
			}
		}
		done(receipt)
	})
}

// refuseParked makes a request's failure final, if nobody has been told that it is queued.
func (d *Dispatcher) refuseParked(ctx context.Context, req *tesselv1.SendRequest, id uint64, failure *tesselv1.Refusal) *pb.Outcome {
	discard := &pb.Command{Command: &pb.Command_Unpark{Unpark: &pb.Unpark{Subject: req.Subject, Id: id, Discard: failure, IfRefusable: true}}}
	if result, err := d.Shards.Command(ctx, subject.Shard(req.Subject, len(d.desks)), discard); err != nil || result.Refusal != nil {
		return nil
	}
	return d.outcome(ctx, req, tractorWait)
}

// keepQueued posts a request again, after which no failure refuses it.
func (d *Dispatcher) keepQueued(ctx context.Context, req *tesselv1.SendRequest, arrived time.Duration) *tesselv1.Receipt {
	ctx, cancel := context.WithTimeout(ctx, queueTime)
	defer cancel()
	receipt, _ := d.post(ctx, req, arrived)
	if receipt.Position == 0 && receipt.Refusal != nil { // The first post stands, so the request may run.
		return refusal.Receipt(shard.ErrRefusable)
	}
	return receipt
}

// refuseOffline still gives a retry its first result.
func (d *Dispatcher) refuseOffline(ctx context.Context, req *tesselv1.SendRequest, tractor string) *tesselv1.Receipt {
	offline := refusal.New(refusal.Offline, "%s is on the tractor %s, which is offline; set queue_seconds to queue the request", req.Subject, tractor)
	return firstResultOr(d.outcome(ctx, req, 0), offline)
}

func firstResultOr(outcome *pb.Outcome, refused *tesselv1.Refusal) *tesselv1.Receipt {
	if outcome.GetRefusable() {
		return refusal.Receipt(shard.ErrRefusable)
	}
	return cmp.Or(outcome.GetReceipt(), refusal.Receipt(refused))
}

func (d *Dispatcher) outcome(ctx context.Context, req *tesselv1.SendRequest, wait time.Duration) *pb.Outcome {
	query := askOutcome(req)
	query.Relaxed, query.WaitMs = true, uint32(wait.Milliseconds())
	return outcomeOf(req, d.Leader.Query(ctx, subject.Shard(req.Subject, len(d.desks)), query))
}

func askOutcome(req *tesselv1.SendRequest) *pb.Query {
	ask := &tesselv1.GetOutcomeRequest{Subject: req.Subject, RequestId: req.RequestId, Sequence: req.Sequence}
	return &pb.Query{Query: &pb.Query_Outcome{Outcome: ask}}
}

// outcomeOf returns nil unless the shard knows this very request.
func outcomeOf(req *tesselv1.SendRequest, answer *pb.Answer) *pb.Outcome {
	if answer.GetOutcome().GetDigest() != chain.Digest(req.Subject, req.Command, req.Data) {
		return nil
	}
	return answer.GetOutcome()
}
