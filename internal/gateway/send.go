package gateway

import (
	"cmp"
	"context"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/apiwire"
	"github.com/tessel-freight/tessel/internal/lane"
	"github.com/tessel-freight/tessel/internal/refusal"
	"github.com/tessel-freight/tessel/internal/settle"
	"github.com/tessel-freight/tessel/internal/subject"
)

// Send runs one request.
func (s *service) Send(ctx context.Context, req *tesselv1.SendRequest) (*tesselv1.Receipt, error) {
	deadline, _ := ctx.Deadline()
	req.AwaitSettlementMs = settle.Within(req, deadline)
	ctx, cancel := context.WithTimeout(ctx, sendTimeout+settle.Bound(req))
	defer cancel()
	named := req.RequestId != ""
	answer := make(chan *tesselv1.Receipt, 1)
	s.submit(&caller{digest: connOf(ctx).caller(), answer: func(_ uint64, receipt *tesselv1.Receipt) { answer <- receipt }}, 0, req)
	var receipt *tesselv1.Receipt
	select {
	case receipt = <-answer:
	case <-ctx.Done():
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

// caller is a stream, or a call with one request.
type caller struct {
	digest   uint64
	inFlight load
	// answer takes each request's receipt, and must not block.
	answer func(tag uint64, receipt *tesselv1.Receipt)
}

// submit checks a request, counts it against its caller and the server, gives it an id if it has none, and starts it.
func (s *service) submit(from *caller, tag uint64, req *tesselv1.SendRequest) {
	size := int64(req.SizeVT())
	to, refused := s.admit(req, size, &from.inFlight)
	began := s.monitor.begin()
	var hold func(*tesselv1.Receipt)
	if refused == nil && req.AwaitSettlementMs > 0 {
		hold, refused = s.settlements.Hold(to.Backend, to.Shards, req, func(receipt *tesselv1.Receipt) { from.answer(tag, receipt) })
		if refused != nil {
			s.load.remove(size)
			from.inFlight.remove(size)
		}
	}
	if refused != nil {
		from.answer(tag, s.monitor.end(began, refusal.Receipt(refused)))
		return
	}
	req.Caller = from.digest
	crowd := s.crowd.join()
	done := func(receipt *tesselv1.Receipt) {
		crowd.ended.Add(1)
		s.load.remove(size)
		from.inFlight.remove(size)
		if receipt = s.monitor.end(began, receipt); hold != nil {
			hold(receipt)
		} else {
			from.answer(tag, receipt)
		}
	}
	if req.RequestId == "" {
		done = s.identify(to.Backend.Routes().GetEra(), req, done)
	} else if forgotten := checkEra(to, req.RequestId); forgotten != nil {
		s.running.Go(func() { sendIfKnown(to, req, forgotten, done) })
		return
	}
	to.Backend.Send(req, done)
}

func (s *service) admit(req *tesselv1.SendRequest, size int64, stream *load) (*Site, *tesselv1.Refusal) {
	to, refused := s.siteOf(req.Subject)
	if refused = cmp.Or(refused, checkSend(req)); refused != nil {
		return nil, refused
	}
	if !stream.add(size, maxStreamRequests, maxStreamRequestBytes) {
		return nil, refusal.New(refusal.Overloaded, "this stream has too many requests in flight")
	}
	if !s.load.add(size, maxRequests, maxRequestBytes) {
		stream.remove(size)
		return nil, refusal.New(refusal.Overloaded, "this server has too many requests in flight")
	}
	return to, nil
}

// identify gives req an id, and returns a done that tells the caller that id if it may be needed.
func (s *service) identify(era uint64, req *tesselv1.SendRequest, done func(*tesselv1.Receipt)) func(*tesselv1.Receipt) {
	if req.QueueSeconds > 0 { // Plain text is easier to look up by hand.
		name := lane.NewNameIn(era)
		req.RequestId = name
		return func(receipt *tesselv1.Receipt) { done(lane.Stamp(receipt, name, 0)) }
	}
	id := s.lanes.TakeIn(era, subject.HashOf(req.Subject))
	req.RequestId, req.Sequence = id.Name, id.Sequence
	return func(receipt *tesselv1.Receipt) {
		if !s.lanes.Finish(id, receipt) {
			receipt = lane.Stamp(receipt, id.Name, id.Sequence)
		}
		done(receipt)
	}
}
