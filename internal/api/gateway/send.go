package gateway

import (
	"cmp"
	"context"
	"sync/atomic"

	"google.golang.org/grpc/metadata"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/api/lane"
	"github.com/tessel-freight/tessel/internal/api/settle"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/reply"
	"github.com/tessel-freight/tessel/internal/core/trace"
)

// Send runs one request.
func (s *service) Send(ctx context.Context, req *tesselv1.SendRequest) (*tesselv1.Receipt, error) {
	s.crowd.alone.Add(1)
	defer s.crowd.alone.Add(-1)
	_, _ = s.siteOf(req.Subject) // Unlike a stream, it can wait until the site is known.
	deadline, _ := ctx.Deadline()
	req.AwaitSettlementMs = settle.Within(req, deadline)
	ctx, cancel := context.WithTimeout(ctx, sendTimeout+limits.RoundTrip(len(req.Data))+settle.Bound(req))
	defer cancel()
	req.Trace = cmp.Or(req.Trace, traceIn(ctx))
	named := req.RequestId != ""
	req.Retry = req.Retry || lane.IsNew(req) // Only a client's stream brings such a name for the first time.
	answer := make(chan *tesselv1.Receipt, 1)
	from := &caller{digest: connOf(ctx).caller(), alone: true, answer: func(_ []uint64, replies []reply.Reply) { answer <- replies[0].Receipt }}
	s.lone.enter(from)
	defer s.lone.leave(from)
	s.submit(from, &tesselv1.SendBatch{Requests: []*tesselv1.SendRequest{req}, Tags: []uint64{0}})
	var receipt *tesselv1.Receipt
	select {
	case receipt = <-answer:
	case <-ctx.Done():
		if from.answered.Swap(true) { // Its lane may be free, so the id is no longer the caller's to keep.
			receipt = <-answer
			break
		}
		receipt = refusal.Receipt(refusal.New(refusal.Unknown, "no answer came in time; the request may yet run"))
		if !named {
			receipt = lane.Stamp(receipt, req.RequestId, req.Sequence)
		}
	}
	if receipt.Status == tesselv1.Status_REFUSED || receipt.Status == tesselv1.Status_UNKNOWN {
		return nil, apiwire.Failure{Receipt: receipt}
	}
	return receipt, nil
}

// traceIn returns the trace in a gRPC call's metadata, or nil.
func traceIn(ctx context.Context) *tesselv1.Trace {
	parents := metadata.ValueFromIncomingContext(ctx, tesselv1.TraceparentHeader)
	if parents == nil {
		return nil
	}
	return trace.FromHeaders(parents, metadata.ValueFromIncomingContext(ctx, tesselv1.TracestateHeader))
}

// caller is a stream, or a call with one request.
type caller struct {
	digest   uint64
	inFlight load
	// moving is set for a stream.
	moving *moving
	// alone is set for a call with one request. answered is then taken by its receipt or by its deadline, whichever is first.
	alone    bool
	answered atomic.Bool
	// spared says that it counts among the few that a full server takes from light callers.
	spared bool
	// answer takes receipts, with the tags of their whole batch. It must not block.
	answer func(tags []uint64, replies []reply.Reply)
}

func (c *caller) answerOne(tag uint64, receipt *tesselv1.Receipt) {
	c.answer([]uint64{tag}, []reply.Reply{{Receipt: receipt}})
}
