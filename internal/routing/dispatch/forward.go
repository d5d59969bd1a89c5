package dispatch

import (
	"slices"

	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/reply"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/core/version"
)

// This file carries requests from one process to another, and their answers back. Those that set out together share a frame.

// frameBytes ends a frame, once it holds one request or answer.
const frameBytes = 64 << 10

// sendAll sends legs, in order. Neighbours that go the same way go together.
func (d *desk) sendAll(legs []leg) {
	for len(legs) > 0 {
		first, count, bytes := legs[0], 1, len(legs[0].req.GetData())
		here := first.to == d.Roster.Name()
		for batches := here || len(legs) > 1 && d.Roster.Format() >= version.ForwardsBatches; batches && count < len(legs); count++ {
			next := legs[count]
			if bytes += len(next.req.GetData()) + requestBytes; next.to != first.to || next.placed != first.placed || next.heard != first.heard || !here && bytes > frameBytes {
				break
			}
		}
		switch {
		case first.to == "":
		case here:
			visits, now := make([]visit, count), d.Clock.Uptime()
			for i, l := range legs[:count] {
				visits[i] = visit{l.req, d, l.hop, now}
			}
			d.arrive(visits, first.placed)
		default:
			d.forward(legs[:count])
		}
		legs = legs[count:]
	}
}

// requestBytes is about what a request or a receipt takes besides its data.
const requestBytes = 128

func (d *desk) forward(legs []leg) {
	parts := make([]struct {
		pb.Forward
		ticket pb.Ticket
	}, len(legs))
	first, to := &parts[0].Forward, legs[0].to
	first.Placed, first.HeardMs, first.More = legs[0].placed, legs[0].heard, make([]*pb.Forward, 0, len(legs)-1)
	for i, l := range legs {
		p := &parts[i]
		p.ticket.Shard, p.ticket.Tag, p.ticket.Round = d.shard, l.hop.tag, l.hop.round
		if p.Ticket, p.Request = &p.ticket, l.req; i > 0 {
			first.More = append(first.More, &p.Forward)
		}
	}
	if !d.Mesh.Offer(to, membership.ForwardChannel, pb.Encode(first)) {
		for _, l := range legs {
			d.answered(l.hop, refusal.Receipt(refusal.New(refusal.Moving, "%s cannot be reached, or the link to it is full", to)), nil)
		}
	}
}

func (d *Dispatcher) forwarded(from string, frame []byte) {
	first := new(pb.Forward)
	if first.UnmarshalVT(frame) != nil || first.Ticket == nil || int(first.Ticket.Shard) >= len(d.desks) {
		return
	}
	now := d.Clock.Uptime()
	sender := &peer{Dispatcher: d, name: from, shard: first.Ticket.Shard, uptimeMS: limits.Reading(now)}
	visits := make([]visit, 0, 1+len(first.More))
	var stale returns
	take := func(forward *pb.Forward) {
		req := forward.Request
		switch v := (visit{req, sender, hop{forward.Ticket.GetTag(), forward.Ticket.GetRound()}, now}); {
		case req == nil:
		case limits.OlderThan(longestHop(req), first.HeardMs, sender.uptimeMS):
			stale.add(v, nil, "")
		case subject.Shard(req.Subject, len(d.desks)) != sender.shard:
			v.done(refusal.Receipt(refusal.New(refusal.Invalid, "%s is not of shard %d", req.Subject, sender.shard)))
		default:
			// A large request bears a fresh reading. If it was long on the way, as behind others, its host must still have the usual time.
			if limits.Crossing(len(req.Data)) > 0 && limits.OlderThan(searchTime, first.HeardMs, sender.uptimeMS) {
				d.Mesh.SayBackedUp(from)
			}
			visits = append(visits, v)
		}
	}
	take(first)
	for _, forward := range first.More {
		take(forward)
	}
	stale.flush()
	d.desks[sender.shard].arrive(visits, first.Placed)
}

// peer is the origin of the requests of one frame. So it gets answers together only if it sent requests together.
type peer struct {
	*Dispatcher
	name  string
	shard uint32
	// uptimeMS is a reading of this process's clock, from when the frame came.
	uptimeMS uint64
}

func (p *peer) takeBack(all []ended) {
	parts := make([]struct {
		pb.Return
		ticket pb.Ticket
	}, len(all))
	answers, bytes := make([]*pb.Return, 0, len(all)), 0
	var beyond []visit
	for i, e := range all {
		if e.next != "" && e.next != p.name && !slices.Contains(p.Roster.View().Heard[p.name].GetHears(), e.next) {
			beyond = append(beyond, e.visit)
			continue
		}
		size := requestBytes + len(e.receipt.GetData())
		if bytes += size; bytes > frameBytes {
			p.send(answers)
			answers, bytes = answers[:0], size
		}
		back := &parts[i]
		back.ticket.Shard, back.ticket.Tag, back.ticket.Round = p.shard, e.hop.tag, e.hop.round
		back.Ticket, back.Receipt, back.Place, back.Stale = &back.ticket, e.receipt, e.next, e.receipt == nil && e.next == ""
		answers = append(answers, &back.Return)
	}
	p.send(answers)
	if len(beyond) > 0 { // Workers and guests have links only to servers, so the leader takes those requests on.
		p.start(requestsOf(beyond), takenOn{&hosted{p.desks[p.shard], beyond}, p.name})
	}
}

func (p *peer) send(answers []*pb.Return) {
	if len(answers) == 0 {
		return
	}
	first := answers[0]
	first.UptimeMs, first.More = p.uptimeMS, answers[1:]
	if !p.Mesh.OfferAnswer(p.name, membership.ReturnChannel, pb.Encode(first)) {
		// Only these requests are then tried again. After a loss, all on the link would be.
		full := refusal.Receipt(refusal.New(refusal.Unknown, "the link from %s had no room for the answer", p.Roster.Name()))
		for _, back := range answers {
			back.Receipt, back.Place, back.Stale = full, "", false
		}
		p.Mesh.Send(p.name, membership.ReturnChannel, pb.Encode(first))
	}
}

// takenOn answers a request for which another process waits.
type takenOn struct {
	reply.Receiver
	from string
}

func (d *Dispatcher) returned(from string, frame []byte) {
	first := new(pb.Return)
	if first.UnmarshalVT(frame) != nil || first.Ticket == nil || int(first.Ticket.Shard) >= len(d.desks) {
		return
	}
	all, stale := make([]ended, 0, 1+len(first.More)), false
	take := func(back *pb.Return) {
		all = append(all, ended{visit{hop: hop{back.Ticket.GetTag(), back.Ticket.GetRound()}}, back.Receipt, back.Place})
		stale = stale || back.Stale
	}
	take(first)
	for _, back := range first.More {
		take(back)
	}
	// Answers come in any order. A stale one's reading is new, even if it is lower after a reboot.
	if heard := d.readings.of(from); stale || first.UptimeMs > heard.Load() {
		heard.Store(first.UptimeMs)
	}
	d.desks[first.Ticket.Shard].takeBack(all)
}
