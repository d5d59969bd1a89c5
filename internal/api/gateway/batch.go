package gateway

import (
	"cmp"
	"context"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/lane"
	"github.com/tessel-freight/tessel/internal/api/settle"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/reply"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/core/trace"
	"github.com/tessel-freight/tessel/internal/platform/prefetch"
)

// batch is a stretch of one caller's requests that go to one site together. It holds what it takes to answer them.
type batch struct {
	service *service
	from    *caller
	to      *Site
	crowd   *tally
	began   time.Time
	// moving is its stream's span, or nil.
	moving *tally
	// tags and sizes have one for each request, and ids too if the gateway had to give any of them its id.
	tags  []uint64
	sizes []int32
	ids   []lane.ID
	// holds is nil, or has one for each request that awaits settlements, until its step is answered.
	holds []*settle.Held
}

// submit checks requests, counts them against their caller and the server, and starts them.
func (s *service) submit(from *caller, sent *tesselv1.SendBatch) {
	sizes, began, outlived := make([]int32, len(sent.Requests)), s.monitor.begin(), s.ageCheck(sent.HeardMs)
	// The requests from first on were admitted for one site, and have not started.
	var site *Site
	var holds []*settle.Held
	first, waits := 0, s.settlements.Batch(s.cutFor(from))
	var behind *tesselv1.Refusal
	if from.alone {
		if behind = s.crowd.refuse(&s.load); behind != nil && s.lone.spare(from) {
			behind = nil
		}
	}
	startUpTo := func(end int) {
		requests := sent.Requests[first:end]
		if len(requests) == 0 {
			return
		}
		b := &batch{service: s, from: from, to: site, began: began, tags: sent.Tags[first:end], sizes: sizes[first:end]}
		if holds != nil {
			b.holds = holds[first:end]
		}
		if from.moving != nil {
			b.moving = from.moving.young
			b.moving.began.Add(int64(len(requests)))
		}
		b.crowd, first = s.crowd.join(end-first), end
		b.start(requests)
	}
	for i, req := range sent.Requests {
		if req.Trace != nil {
			req.Trace = trace.Clean(req.Trace)
		}
		sizes[i], req.Caller = int32(req.SizeVT()), from.digest
		to, refused := s.admit(req, cmp.Or(outlived(req), behind), int64(sizes[i]), &from.inFlight)
		if refused == nil && req.AwaitSettlementMs > 0 {
			if holds == nil {
				holds = make([]*settle.Held, len(sent.Requests))
			}
			if holds[i], refused = waits.Hold(to.Backend, to.Shards, req); refused != nil {
				s.load.remove(int64(sizes[i]))
				from.inFlight.remove(int64(sizes[i]))
			}
		}
		if refused != nil {
			startUpTo(i)
			first++
			refusals := []reply.Reply{{Index: i, Receipt: refusal.Receipt(refused)}}
			s.monitor.end(began, refusals)
			from.answer(sent.Tags, refusals)
			continue
		}
		if to != site {
			startUpTo(i)
			site = to
		}
	}
	startUpTo(len(sent.Requests))
}

func (s *service) admit(req *tesselv1.SendRequest, untimely *tesselv1.Refusal, size int64, stream *load) (*Site, *tesselv1.Refusal) {
	// Waiting for one site would hold up a stream's requests for the others.
	to, refused := s.findSiteOf(req.Subject, 0)
	if refused = cmp.Or(untimely, refused, checkSend(req)); refused != nil {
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

// cutFor ends a caller's waits for settlements as the server stops. A stream's client goes on at another server, if there can be one.
func (s *service) cutFor(from *caller) context.Context {
	if from.alone || s.onBoard != "" {
		return s.finishing
	}
	return context.Background()
}

// start gives an id to each request that has none, and sends them.
func (b *batch) start(requests []*tesselv1.SendRequest) {
	for i, req := range requests {
		if req.RequestId != "" {
			continue
		}
		if b.ids == nil {
			b.ids = make([]lane.ID, len(requests))
		}
		if era := b.to.Backend.Routes().GetEra(); req.QueueSeconds > 0 {
			b.ids[i].Name = lane.NewNameIn(era) // Plain text is easier to look up by hand.
		} else {
			b.ids[i] = b.service.lanes.TakeIn(era, subject.HashOf(req.Subject))
		}
		req.RequestId, req.Sequence, req.FirstSentUnixMs = b.ids[i].Name, b.ids[i].Sequence, 0
	}
	b.to.Backend.Send(requests, b)
}

// Receive implements reply.Receiver.
func (b *batch) Receive(replies []reply.Reply) {
	var bytes int64
	for _, r := range replies {
		bytes += int64(b.sizes[r.Index])
	}
	count := int64(len(replies))
	b.crowd.ended.Add(count)
	if b.moving != nil {
		b.moving.ended.Add(count)
	}
	b.service.load.removeMany(count, bytes)
	b.from.inFlight.removeMany(count, bytes)
	b.service.monitor.end(b.began, replies)
	if b.holds != nil {
		replies = b.passToHolds(replies)
	}
	(*answering)(b).Receive(replies)
}

// answering is a batch as it takes the receipts that are ready for its caller.
type answering batch

// Receive implements reply.Receiver.
func (b *answering) Receive(replies []reply.Reply) {
	if b.ids != nil {
		for i, r := range replies {
			replies[i].Receipt = b.service.tellID(b.from, b.ids[r.Index], r.Receipt)
		}
	}
	if len(replies) > 0 {
		b.from.answer(b.tags, replies)
	}
}

// passToHolds returns the replies that await no settlements.
func (b *batch) passToHolds(replies []reply.Reply) []reply.Reply {
	for _, r := range replies {
		prefetch.Value(b.holds[r.Index])
	}
	rest := replies[:0]
	for _, r := range replies {
		h := b.holds[r.Index]
		if h == nil {
			rest = append(rest, r)
			continue
		}
		b.holds[r.Index] = nil // One long wait must not keep the others' receipts in memory.
		h.Answered(r.Receipt, (*answering)(b), r.Index)
	}
	return rest
}

// tellID adds to a receipt the id that the gateway gave its request, if it gave one and the caller may need it.
// Only the receipt that the caller gets may free the lane.
func (s *service) tellID(from *caller, id lane.ID, receipt *tesselv1.Receipt) *tesselv1.Receipt {
	if id.Name == "" || from.alone && from.answered.Swap(true) {
		return receipt
	}
	return s.lanes.Tell(id, receipt)
}
