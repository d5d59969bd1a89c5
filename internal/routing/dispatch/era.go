package dispatch

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/lane"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/reply"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/platform/env"
)

// Every request enters a site here, whether from a caller, a tractor or another site.
// So this is where its id and date are held against the site's time and its losses; see lane/dates.go.

// recordTime is how long a request from before a restore waits to hear whether the backup had it.
const recordTime = 3 * time.Second

// ErrUnmapped is the answer of a process that cannot judge an id, since it lacks its site's map.
var ErrUnmapped = refusal.New(refusal.Unavailable, "this server has not reached its site yet")

// Send runs a batch of valid requests that have ids. It keeps no reference to the list.
// One that may have run and been forgotten goes on only to get its first result.
func (d *Dispatcher) Send(requests []*tesselv1.SendRequest, replyTo reply.Receiver) {
	losses, now := lane.LossesIn(d.Roster.View().Routes), d.Clock.Now()
	if losses.AbandonedUnixMS != 0 {
		dateNewOnes(requests, losses)
	}
	if !slices.ContainsFunc(requests, func(req *tesselv1.SendRequest) bool { return d.ifUnknown(req, losses, now) != nil }) {
		d.start(requests, replyTo)
		return
	}
	for i, req := range requests {
		switch done, otherwise := reply.To(replyTo, i), d.ifUnknown(req, losses, now); {
		case otherwise == nil:
			d.start(requests[i:i+1], reply.Func(done))
		case refusal.Is(otherwise.Refusal, refusal.Unavailable):
			done(otherwise)
		case !d.tasks.Go(func(ctx context.Context) { d.startIfKnown(ctx, req, losses, otherwise, done) }):
			done(refusal.Receipt(errClosed))
		}
	}
}

// dateNewOnes does for an abandonment what the era in a name does for a restore.
func dateNewOnes(requests []*tesselv1.SendRequest, losses lane.Losses) {
	for _, req := range requests {
		if lane.IsNew(req) {
			req.FirstSentUnixMs = lane.Date(losses.Era, losses.AbandonedUnixMS)
		}
	}
}

// date is for a new request that is to be sent again. Servers may have been abandoned that this one has yet to hear of.
func (j *journey) date() {
	if j.from == "" && lane.IsNew(j.req) {
		j.req = j.req.CloneVT()
		j.req.FirstSentUnixMs = j.enteredUnixMS
	}
}

// ifUnknown is the answer to a request unless its shard has a record of it, or nil if it may run.
func (d *Dispatcher) ifUnknown(req *tesselv1.SendRequest, losses lane.Losses, now time.Time) *tesselv1.Receipt {
	if losses.Era == 0 {
		return refusal.Receipt(ErrUnmapped)
	}
	if receipt := cmp.Or(lane.Forgotten(losses.Era, req.RequestId, req.FirstSentUnixMs), losses.Untimely(req, env.Bounds{Earliest: now, Latest: now})); receipt != nil {
		return receipt
	}
	if losses.LacksDate(req, now.UnixMilli()) && d.deskOf(req).takesUndatedAfter.Load() != losses.Last() {
		return lane.NeedsDate(req.RequestId)
	}
	return nil
}

func (d *Dispatcher) deskOf(req *tesselv1.SendRequest) *desk {
	return d.desks[subject.Shard(req.Subject, len(d.desks))]
}

func (d *Dispatcher) startIfKnown(ctx context.Context, req *tesselv1.SendRequest, losses lane.Losses, otherwise *tesselv1.Receipt, done func(*tesselv1.Receipt)) {
	ctx, cancel := context.WithTimeout(ctx, recordTime)
	defer cancel()
	at, undated := d.deskOf(req), refusal.Is(otherwise.Refusal, refusal.NeedsDate)
	ask := &tesselv1.GetOutcomeRequest{Subject: req.Subject, RequestId: req.RequestId, Sequence: req.Sequence}
	answer, err := d.Shards.Query(ctx, at.shard, &pb.Query{Query: &pb.Query_Outcome{Outcome: ask}, AsksAboutDates: undated})
	if answer.GetTakesUndated() {
		at.takesUndatedAfter.Store(losses.Last())
	}
	switch {
	case err != nil:
		done(refusal.Receipt(refusal.From(err)))
	case answer.GetOutcome().GetReceipt() != nil, answer.TakesUndated, undated && answer.GetOutcome().GetSuperseded():
		d.start([]*tesselv1.SendRequest{req}, reply.Func(done))
	case undated: // A date that a client made may still show that it is from before.
		done(cmp.Or(lane.Abandoned(losses.AbandonedUnixMS, losses.Era, req.RequestId, req.FirstSentUnixMs), otherwise))
	default:
		done(otherwise)
	}
}
