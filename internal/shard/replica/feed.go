package replica

import (
	"context"
	"errors"
	"time"

	"github.com/tessel-freight/tessel/internal/api/feed/gather"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

const (
	// feedReadsAtOnce is how many of a server's cores all feeds together can take from its writers.
	feedReadsAtOnce = 2
	// loanWait is how long a read waits for a segment before it says that it is still being fetched. Its asker would soon give it up.
	loanWait = time.Second
)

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
	part, err := r.feedPart(ctx, read, turns)
	switch {
	case err == nil:
		return &pb.Answer{Answer: &pb.Answer_Feed{Feed: part}}
	case refusal.Is(err, refusal.WrongCursor), refusal.Is(err, refusal.Expired), refusal.Is(err, refusal.Unavailable):
		return shard.Refused(refusal.From(err))
	}
	return nil // The store has failed or closed, and the next leader will answer.
}

// feedPart holds no turn while a segment is fetched.
func (r *Replica) feedPart(ctx context.Context, read *pb.ReadFeed, turns chan struct{}) (*pb.FeedPart, error) {
	waiting, cancel := context.WithTimeout(ctx, loanWait)
	defer cancel()
	for {
		select {
		case turns <- struct{}{}:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		part, err := gather.Read(r.state, read)
		<-turns
		loan, far := errors.AsType[*segment.Loan](err)
		if !far {
			return part, err
		}
		if ended, err := loan.Await(waiting); err != nil {
			return nil, refusal.New(refusal.Unavailable, "%v", &shard.SealedError{Cause: err})
		} else if !ended {
			return &pb.FeedPart{Fetching: true}, nil
		}
	}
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
