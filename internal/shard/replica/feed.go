package replica

import (
	"context"
	"time"

	"github.com/tessel-freight/tessel/internal/api/feed/gather"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/shard"
)

// feedReadsAtOnce is how many of a server's cores all feeds together can take from its writers.
const feedReadsAtOnce = 2

// feed returns nil unless this replica leads. turns bounds the reads of all of the server's shards.
func (r *Replica) feed(ctx context.Context, q *pb.Query, turns chan struct{}) *pb.Answer {
	t, read := r.tenure.Load(), q.GetFeed()
	if t == nil {
		return nil
	}
	// A reader that is ahead may come from a newer leader. Only a quorum can tell that from another history.
	if ahead := read.After.GetNumber() > r.state.Count(); (ahead || !q.Relaxed) && r.group.Barrier(ctx) != nil {
		return nil
	}
	if after := read.After.GetNumber(); q.WaitMs > 0 && after <= r.state.Count() {
		r.awaitEntry(ctx, t, after, time.Duration(q.WaitMs)*time.Millisecond)
		return &pb.Answer{Answer: &pb.Answer_Feed{Feed: &pb.FeedPart{Count: r.state.Count()}}}
	}
	select {
	case turns <- struct{}{}:
		defer func() { <-turns }()
	case <-ctx.Done():
		return nil
	}
	part, err := gather.Read(r.state, read)
	switch {
	case err == nil:
		return &pb.Answer{Answer: &pb.Answer_Feed{Feed: part}}
	case refusal.Is(err, refusal.WrongCursor), refusal.Is(err, refusal.Unavailable):
		return shard.Refused(refusal.From(err))
	}
	return nil // The store has failed or closed, and the next leader will answer.
}

func (r *Replica) awaitEntry(ctx context.Context, t *tenure, after uint64, patience time.Duration) {
	if grown := r.grown.Next(); r.state.Count() == after {
		select {
		case <-grown:
		case <-time.After(patience):
		case <-t.ended:
		case <-ctx.Done():
		}
	}
}
