package route

import (
	"context"
	"time"

	"github.com/tessel-freight/tessel/internal/pb"
	"github.com/tessel-freight/tessel/internal/refusal"
	"github.com/tessel-freight/tessel/internal/roster"
)

// queryRound marks the ticket of a query, which has a new tag for each attempt.
const queryRound = 0

// Query asks a shard's leader until ctx ends. A refusal comes back as the error.
func (r *Router) Query(ctx context.Context, shard uint32, q *pb.Query) (*pb.Answer, error) {
	for {
		view, changed := r.roster.Watch()
		if answer := r.ask(ctx, view.Leaders[shard], shard, q); answer != nil {
			if refused := answer.GetRefusal(); refused != nil {
				return nil, refused
			}
			return answer, nil
		}
		select {
		case <-changed:
			continue
		case <-time.After(retryPause):
			continue
		case <-ctx.Done():
		case <-r.tasks.Context().Done():
		}
		return nil, refusal.New(refusal.Unavailable, "no leader of shard %d answered", shard)
	}
}

// ask makes one attempt, and returns nil if it came to nothing.
func (r *Router) ask(ctx context.Context, leader roster.Leader, shard uint32, q *pb.Query) *pb.Answer {
	if leader.Term == 0 || ctx.Err() != nil {
		return nil
	}
	if leader.Link.Name == r.roster.Name() {
		return r.local.Query(ctx, shard, q)
	}
	tag, answers := r.expect()
	defer r.answered(tag, nil)
	ask := &pb.Ask{Ticket: &pb.Ticket{Shard: shard, Tag: tag, Round: queryRound}, Query: q}
	if !r.mesh.Send(leader.Link.Name, roster.AskChannel, pb.Encode(ask)) {
		return nil
	}
	for {
		view, changed := r.roster.Watch()
		if view.Leaders[shard] != leader {
			return nil
		}
		select {
		case answer := <-answers:
			return answer
		case <-changed:
		case <-ctx.Done():
			return nil
		case <-r.tasks.Context().Done():
			return nil
		}
	}
}

func (r *Router) expect() (tag uint64, answers chan *pb.Answer) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.queryTag++
	answers = make(chan *pb.Answer, 1)
	r.queries[r.queryTag] = answers
	return r.queryTag, answers
}

func (r *Router) answered(tag uint64, answer *pb.Answer) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if answers, expected := r.queries[tag]; expected {
		delete(r.queries, tag)
		answers <- answer
	}
}
