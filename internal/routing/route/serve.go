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
	// maxServedQueries bounds the queries from other processes that run at
	// once. Most are followers that wait for an entry.
	maxServedQueries = 50_000
	// servedQueryTime ends a query whose asker may be long gone.
	servedQueryTime = 10 * time.Second
)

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
	select {
	case r.serving <- struct{}{}:
	default:
		reply(nil)
		return
	}
	r.tasks.Go(func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, servedQueryTime)
		defer cancel()
		// After a loss the asker repeats all its queries, whose answers would overflow the queue again, without end.
		answer := r.local.Query(ctx, ask.Ticket.Shard, ask.Query)
		if !r.mesh.OfferAnswer(from, membership.ReplyChannel, pb.Encode(&pb.Reply{Ticket: ask.Ticket, Answer: answer})) {
			reply(nil)
		}
		<-r.serving
	})
}

// mayControl admits the site's servers, and guests, which pass on the calls of their own site's operators.
func (r *Router) mayControl(name string) bool {
	peer, known := r.mesh.Peer(name)
	return known && (peer.Rank == transport.Server || peer.Rank == transport.Guest)
}
