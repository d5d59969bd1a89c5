package route

import (
	"context"
	"time"

	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/cluster/transport"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

const (
	// maxServedQueries bounds the queries from other processes that run at once. Callers' reads, most of
	// which wait for an entry, have as many places again, so that they take none from loads and lookups.
	maxServedQueries = 50_000
	// servedQueryTime ends a query whose asker may be long gone.
	servedQueryTime = 10 * time.Second
)

var tooManyReaders = &pb.Answer{Answer: &pb.Answer_Refusal{Refusal: refusal.New(refusal.Overloaded, "the shard's leader has too many readers")}}

// serve is the leader's end. It answers every ask, if only with "ask again".
func (r *Router) serve(from string, frame []byte) {
	ask := new(pb.Ask)
	if ask.UnmarshalVTUnsafe(frame) != nil || ask.Ticket == nil {
		return
	}
	reply := func(results []*pb.Result) {
		r.mesh.Send(from, membership.ReplyChannel, pb.Encode(&pb.Reply{Ticket: ask.Ticket, Results: results}))
	}
	if int(ask.Ticket.Shard) == r.roster.View().Shards() && !r.mayControl(from) {
		forbidden := refusal.New(refusal.Forbidden, "a worker's credential may not command the control group")
		reply([]*pb.Result{{Verdict: pb.Verdict_REFUSED, Refusal: forbidden}})
		return
	}
	if ask.Query == nil {
		if !r.local.Propose(ask.Ticket.Shard, ask.Commands, reply) {
			reply(nil)
		}
		return
	}
	answer := func(a *pb.Answer) {
		// After a loss the asker repeats all its queries, whose answers would overflow the queue again, without end.
		if !r.mesh.OfferAnswer(from, membership.ReplyChannel, pb.Encode(&pb.Reply{Ticket: ask.Ticket, Answer: a})) {
			reply(nil)
		}
	}
	places, full := r.serving, (*pb.Answer)(nil)
	if ask.Query.Reader {
		places, full = r.servingReaders, tooManyReaders
	}
	select {
	case places <- struct{}{}:
	default:
		answer(full)
		return
	}
	r.tasks.Go(func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, servedQueryTime)
		defer cancel()
		answer(r.shorten(from, ask.Query, r.local.Query(ctx, ask.Ticket.Shard, ask.Query)))
		<-places
	})
}

// mayControl admits the site's servers, and guests, which pass on the calls of their own site's operators.
func (r *Router) mayControl(name string) bool {
	peer, known := r.mesh.Peer(name)
	return known && (peer.Rank == transport.Server || peer.Rank == transport.Guest)
}
