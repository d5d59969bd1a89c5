package route

import (
	"context"
	"time"

	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// callRound marks the ticket of a query or a caller's command, which has a new tag for each attempt.
const callRound = 0

const (
	// maxCallerBytes bounds the callers' commands that wait for one shard.
	maxCallerBytes = 16 << 20
	// commandOverhead is roughly what a waiting command costs beyond its bytes.
	commandOverhead = 512
)

// Query asks a shard's leader until ctx ends. A refusal comes back as the error.
func (r *Router) Query(ctx context.Context, shard uint32, q *pb.Query) (answer *pb.Answer, _ error) {
	r.repeat(ctx, shard, func(leader membership.Leader) bool {
		if leader.Link.Name == r.roster.Name() {
			answer = r.local.Query(ctx, shard, q)
		} else {
			answer = r.exchange(ctx, shard, leader, func(ticket *pb.Ticket) bool {
				return r.mesh.Send(leader.Link.Name, membership.AskChannel, pb.Encode(&pb.Ask{Ticket: ticket, Query: q}))
			}).GetAnswer()
		}
		return answer != nil
	})
	if answer == nil {
		return nil, noLeader(shard)
	}
	if refused := answer.GetRefusal(); refused != nil {
		return nil, refused
	}
	return answer, nil
}

// Settlements implements settle.Watched.
func (r *Router) Settlements(ctx context.Context, shard uint32, ask *pb.WatchSettlements, wait time.Duration) (*pb.Settlements, error) {
	answer, err := r.Query(ctx, shard, &pb.Query{Query: &pb.Query_Settlements{Settlements: ask}, Relaxed: true, WaitMs: uint32(wait.Milliseconds())})
	return answer.GetSettlements(), err
}

func noLeader(shard uint32) error {
	return refusal.New(refusal.Unavailable, "no leader of shard %d answered", shard)
}

// Command sends a caller's command until ctx ends, and never afterwards. A result that refuses it
// means that no copy has taken effect or can. Of the errors, only unknown leaves that open.
func (r *Router) Command(ctx context.Context, shard uint32, c *pb.Command) (result *pb.Result, _ error) {
	waiting, cost := &r.callerBytes[shard], int64(c.SizeVT()+commandOverhead)
	defer waiting.Add(-cost)
	if waiting.Add(cost) > maxCallerBytes {
		return nil, refusal.New(refusal.Overloaded, "too many commands are waiting for shard %d", shard)
	}
	commands, copies := [][]byte{pb.Encode(c)}, 0
	r.repeat(ctx, shard, func(leader membership.Leader) bool {
		reply := r.exchange(ctx, shard, leader, func(ticket *pb.Ticket) bool {
			sent := r.sendCopy(leader, ticket, commands)
			if sent {
				copies++
			}
			return sent
		})
		result = pb.First(reply.GetResults())
		return result != nil
	})
	switch {
	case copies == 0:
		return nil, noLeader(shard)
	case result == nil:
		return nil, refusal.New(refusal.Unknown, "shard %d did not answer in time", shard)
	case result.Verdict != pb.Verdict_ACCEPTED && copies > 1:
		return nil, refusal.New(refusal.Unknown, "shard %d did not answer for one copy, and refused the next: %v", shard, result.Refusal)
	}
	return result, nil
}

func (r *Router) sendCopy(leader membership.Leader, ticket *pb.Ticket, commands [][]byte) bool {
	if leader.Link.Name == r.roster.Name() {
		return r.local.Propose(ticket.Shard, commands, func(results []*pb.Result) { r.answered(ticket.Tag, &pb.Reply{Results: results}) })
	}
	return r.mesh.Offer(leader.Link.Name, membership.AskChannel, pb.Encode(&pb.Ask{Ticket: ticket, Commands: commands}))
}

// repeat makes attempts at a shard's leader until one reports true, or ctx ends.
func (r *Router) repeat(ctx context.Context, shard uint32, attempt func(membership.Leader) bool) {
	for ctx.Err() == nil {
		view, changed := r.roster.Watch()
		if leader := view.Leaders[shard]; leader.Term != 0 && attempt(leader) {
			return
		}
		select {
		case <-changed:
		case <-time.After(retryPause):
		case <-ctx.Done():
		case <-r.tasks.Context().Done():
			return
		}
	}
}

// exchange sends one ask, and returns nil unless its reply comes while the leader stays the same.
func (r *Router) exchange(ctx context.Context, shard uint32, leader membership.Leader, send func(*pb.Ticket) bool) *pb.Reply {
	tag, replies := r.expect()
	defer r.answered(tag, nil)
	if !send(&pb.Ticket{Shard: shard, Tag: tag, Round: callRound}) {
		return nil
	}
	for {
		view, changed := r.roster.Watch()
		if view.Leaders[shard] != leader {
			return nil
		}
		select {
		case reply := <-replies:
			return reply
		case <-changed:
		case <-ctx.Done():
			return nil
		case <-r.tasks.Context().Done():
			return nil
		}
	}
}

func (r *Router) expect() (tag uint64, replies chan *pb.Reply) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.callTag++
	replies = make(chan *pb.Reply, 1)
	r.calls[r.callTag] = replies
	return r.callTag, replies
}

func (r *Router) answered(tag uint64, reply *pb.Reply) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if replies, expected := r.calls[tag]; expected {
		delete(r.calls, tag)
		replies <- reply
	}
}
