package host

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/reply"
	"github.com/tessel-freight/tessel/internal/host/actor"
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
func (t *runner) fetchReceipt(e actor.FetchReceipt) bool {
	if t.receipts.waiting.Add(1) > mostReceipts {
		t.receipts.waiting.Add(-1)
		return false
	}
	answer := reply.To(e.ReplyTo, e.Index)
	t.Goroutines.Go(func() {
		defer t.receipts.waiting.Add(-1)
		if outcome := t.awaitOutcome(e.Ask); outcome.GetDigest() == e.Digest && outcome.GetReceipt().GetPosition() > 0 {
			answer(outcome.Receipt)
		} else {
			answer(e.StandIn)
		}
	})
	return true
}

func (t *runner) awaitOutcome(ask *tesselv1.GetOutcomeRequest) *pb.Outcome {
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
