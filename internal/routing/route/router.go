// Package route carries commands and queries to the leaders of a site's
// shards, and repeats them through failovers until they are answered.
package route

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/cluster/transport"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// retryPause spaces the attempts that a leader turned down. A change of leader cuts it short.
const retryPause = 20 * time.Millisecond

// Local is the shards that this process may lead.
type Local interface {
	// Propose logs a batch of encoded commands together, or reports false. done gets no results if the outcome is unknown.
	Propose(shard uint32, commands [][]byte, done func([]*pb.Result)) bool
	// Query returns nil if this process does not lead the shard.
	Query(ctx context.Context, shard uint32, q *pb.Query) *pb.Answer
}

// Router is both ends of the path to a leader.
type Router struct {
	mesh   *transport.Mesh
	roster *membership.Roster
	local  Local
	tasks  *syncx.Group

	// These are indexed by shard. Only the tags of those apart have apartTag.
	queues, apart []*queue
	turnedDown    syncx.Bell
	// callerBytes is indexed by shard.
	callerBytes []atomic.Int64

	mu      sync.Mutex
	callTag uint64
	calls   map[uint64]chan *pb.Reply

	serving, servingReaders chan struct{}
	asked                   [1024]askedReads
}

// New starts a router on a mesh that has not started.
func New(m *transport.Mesh, r *membership.Roster, local Local) *Router {
	router := &Router{
		mesh: m, roster: r, local: local, tasks: syncx.NewGroup(), turnedDown: syncx.NewBell(),
		callTag: randomTag(), calls: map[uint64]chan *pb.Reply{}, callerBytes: make([]atomic.Int64, len(r.View().Leaders)),
		serving: make(chan struct{}, maxServedQueries), servingReaders: make(chan struct{}, maxServedQueries),
	}
	for shard := range r.View().Leaders {
		router.queues = append(router.queues, &queue{router: router, shard: uint32(shard), first: randomTag()})
		router.apart = append(router.apart, &queue{router: router, shard: uint32(shard), first: randomTag() | apartTag})
	}
	m.Handle(membership.AskChannel, router.serve)
	m.Handle(membership.ReplyChannel, router.receive)
	router.tasks.Go(router.followLeaders)
	return router
}

const apartTag = 1 << 63

// randomTag leaves room to count up.
func randomTag() uint64 { return rand.Uint64() >> 2 }

// Close stops repeating commands, and ends the queries under way.
func (r *Router) Close() { r.tasks.Stop() }

func (r *Router) followLeaders(ctx context.Context) {
	var pause <-chan time.Time
	for {
		view, changed := r.roster.Watch()
		for shard, q := range r.queues {
			q.follow(view.Leaders[shard])
			r.apart[shard].follow(view.Leaders[shard])
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-r.turnedDown:
			if pause == nil {
				pause = time.After(retryPause)
			}
		case <-pause:
			pause = nil
			for shard, q := range r.queues {
				q.resume()
				r.apart[shard].resume()
			}
		}
	}
}

func (r *Router) receive(_ string, frame []byte) {
	reply := new(pb.Reply)
	if reply.UnmarshalVT(frame) != nil || reply.Ticket == nil || int(reply.Ticket.Shard) >= len(r.queues) {
		return
	}
	switch ticket := reply.Ticket; {
	case ticket.Round == callRound:
		r.answered(ticket.Tag, reply)
	case ticket.Tag&apartTag != 0:
		r.apart[ticket.Shard].answered(ticket.Tag, ticket.Round, reply.Results)
	default:
		r.queues[ticket.Shard].answered(ticket.Tag, ticket.Round, reply.Results)
	}
}
