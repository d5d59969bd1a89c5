package host

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/reply"
)

// For each shard, mostReceipts retries may wait for receiptTime, and receiptsAtOnce of them ask.
const (
	mostReceipts   = 1024
	receiptsAtOnce = 16
	receiptTime    = 5 * time.Second
)

// receipts are the retries whose first result is in an entry that the shard's leader must fetch.
type receipts struct {
	waiting atomic.Int32
	asking  chan struct{}
}

// fetchReceipt answers such a retry apart from its subject, which need not wait for an archive. It reports false if there is no room.
func (t *table) fetchReceipt(r *request, standIn *tesselv1.Receipt) bool {
	if t.receipts.waiting.Add(1) > mostReceipts {
		t.receipts.waiting.Add(-1)
		return false
	}
	ask := (&tesselv1.GetOutcomeRequest{Subject: r.send.Subject, RequestId: r.send.RequestId, Sequence: r.send.Sequence}).CloneVT()
	digest, answer := r.digest, reply.To(r.replyTo, int(r.index))
	t.Goroutines.Go(func() {
		defer t.receipts.waiting.Add(-1)
		if outcome := t.awaitOutcome(ask); outcome.GetDigest() == digest && outcome.GetReceipt().GetPosition() > 0 {
			answer(outcome.Receipt)
		} else {
			answer(standIn)
		}
	})
	return true
}

func (t *table) awaitOutcome(ask *tesselv1.GetOutcomeRequest) *pb.Outcome {
	ctx, cancel := context.WithTimeout(t.Ctx, receiptTime)
	defer cancel()
	select {
	case t.receipts.asking <- struct{}{}:
		defer func() { <-t.receipts.asking }()
	case <-ctx.Done():
		return nil
	}
	answer, _ := t.Cluster.Query(ctx, t.Number, &pb.Query{Relaxed: true, Query: &pb.Query_Outcome{Outcome: ask}})
	return answer.GetOutcome()
}
