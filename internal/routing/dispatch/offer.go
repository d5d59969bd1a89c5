package dispatch

import (
	"cmp"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/reply"
)

// offer is a batch of requests for one shard that this process leads, which its host was offered. Nearly all are answered
// there at once. The desk follows a request by itself, as a journey, only if it is not. The desk's lock guards an offer.
type offer struct {
	desk *desk
	// requests has nil for each that the host has answered.
	requests []*tesselv1.SendRequest
	// indexes are the requests' own for replyTo.
	indexes []int
	replyTo reply.Receiver
	// hops is nil until the desk has made a journey of each that the host still has.
	hops []hop

	tag            uint64
	unanswered     int
	at             membership.Link
	arrived, began time.Duration
	enteredUnixMS  int64
}

// accept takes requests for the desk's shard.
func (d *desk) accept(requests []*tesselv1.SendRequest, indexes []int, replyTo reply.Receiver) {
	o := &offer{desk: d, requests: requests[:0], indexes: indexes[:0], replyTo: replyTo, arrived: time.Duration(d.patrolled.Load()), enteredUnixMS: d.Clock.Now().UnixMilli()}
	var legs []leg
	d.mu.Lock()
	if d.closed {
		d.mu.Unlock()
		for _, index := range indexes {
			reply.To(replyTo, index)(refusal.Receipt(errClosed))
		}
		return
	}
	// The view is read under the lock, so a review after any change sees these requests.
	o.at = d.Roster.View().Leaders[d.shard].Link
	leads := o.at.Name == d.Roster.Name()
	for i, req := range requests {
		if leads && !d.isSought(req.Subject) {
			o.requests, o.indexes = append(o.requests, req), append(o.indexes, indexes[i])
		} else {
			legs = append(legs, d.aim(o.follow(req, indexes[i]), o.at, false))
		}
	}
	offered := o.requests
	if o.unanswered = len(offered); len(offered) > 0 {
		o.tag = d.offers.Add(o)
	}
	d.mu.Unlock()
	if len(offered) > 0 {
		d.Host.Offer(d.shard, offered, o)
	}
	d.sendAll(legs)
}

// follow begins a request's journey, from the host that it was offered to.
func (o *offer) follow(req *tesselv1.SendRequest, index int) *journey {
	j := &journey{req: req, replyTo: o.replyTo, index: index, arrived: o.arrived, began: o.began, enteredUnixMS: o.enteredUnixMS, at: o.at, leader: o.at}
	if relayed, ok := o.replyTo.(takenOn); ok {
		j.from = relayed.from
	}
	j.hop.tag = o.desk.open.Add(j)
	return j
}

// reviewOffers makes journeys of the offers that are late, or that another leader may have to see to.
func (d *desk) reviewOffers(now time.Duration, leader membership.Link) {
	for o := range d.offers.All {
		o.began = cmp.Or(o.began, now)
		if o.at != leader || now-o.arrived >= searchTime {
			o.followAll()
		}
	}
}

// followAll makes journeys of the requests that the host still has.
func (o *offer) followAll() {
	o.desk.offers.Remove(o.tag)
	o.hops = make([]hop, len(o.requests))
	for i, req := range o.requests {
		if req != nil {
			o.hops[i] = o.follow(req, o.indexes[i]).hop
		}
	}
}

// Receive passes the host's final answers on, and follows up the rest.
func (o *offer) Receive(replies []reply.Reply) {
	type setback struct {
		hop     hop
		req     *tesselv1.SendRequest
		receipt *tesselv1.Receipt
	}
	var setbacks []setback
	d, finals := o.desk, replies[:0]
	d.mu.Lock()
	for _, r := range replies {
		req, index := o.requests[r.Index], o.indexes[r.Index]
		o.requests[r.Index] = nil
		switch {
		case o.hops != nil:
			setbacks = append(setbacks, setback{o.hops[r.Index], req, r.Receipt})
		case r.Receipt != nil && isFinal(r.Receipt):
			finals = append(finals, reply.Reply{Index: index, Receipt: r.Receipt})
		default:
			setbacks = append(setbacks, setback{o.follow(req, index).hop, req, r.Receipt})
		}
	}
	if o.unanswered -= len(replies); o.unanswered == 0 && o.hops == nil {
		d.offers.Remove(o.tag)
	}
	d.mu.Unlock()
	if len(finals) > 0 {
		o.replyTo.Receive(finals)
	}
	var visits []visit
	for _, s := range setbacks {
		if s.receipt != nil {
			d.answered(s.hop, s.receipt, nil)
		} else {
			visits = append(visits, visit{s.req, d, s.hop, o.arrived})
		}
	}
	d.seek(visits)
}
