package route

import (
	"sync"

	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/fifo"
)

// Propose repeats a batch of encoded commands until its shard answers. The batches for one
// shard are sent, and their done functions called, in order. The caller bounds how
// many it has waiting. It is for commands that are harmless however late they land.
func (r *Router) Propose(shard uint32, commands [][]byte, done func([]*pb.Result)) {
	r.queues[shard].add(waiting{commands: commands, done: done})
}

// Submit is Propose for one command.
func (r *Router) Submit(shard uint32, c *pb.Command, done func(*pb.Result)) {
	commands, all := pb.Alone(pb.Encode(c), done)
	r.Propose(shard, commands, all)
}

// SubmitApart is Submit for a command whose answer may come late, and that needs no order with those. So it holds none of them up.
func (r *Router) SubmitApart(shard uint32, c *pb.Command, done func(*pb.Result)) {
	commands, all := pb.Alone(pb.Encode(c), done)
	r.apart[shard].add(waiting{commands: commands, done: all})
}

// queue holds one shard's unanswered batches. Each round sends all of them, in
// order, to one leader; a new leader or a lost batch starts a new round.
type queue struct {
	router *Router
	shard  uint32

	mu      sync.Mutex
	waiting fifo.Queue[waiting]
	first   uint64 // the tag of the first that waits
	leader  membership.Leader
	round   uint32
	// unsent is the tag of the first that this round has yet to send.
	unsent uint64
	// paused says that the leader turned a batch down, so later ones would overtake it.
	paused     bool
	delivering bool
}

type waiting struct {
	commands [][]byte
	done     func([]*pb.Result)
	results  []*pb.Result
}

func (q *queue) add(batch waiting) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting.Push(batch)
	if q.unsent == q.first+uint64(q.waiting.Len()-1) {
		q.sendRest()
	}
}

func (q *queue) follow(leader membership.Leader) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if leader != q.leader {
		q.leader = leader
		q.startRound()
	}
}

func (q *queue) resume() {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.paused {
		q.startRound()
	} else {
		q.sendRest()
	}
}

func (q *queue) startRound() {
	q.paused, q.unsent = false, q.first
	q.round++
	if q.round == callRound {
		q.round++
	}
	q.sendRest()
}

// sendRest stops at a batch that finds no room, and later goes on from there.
// A new round would fill whatever room came free with copies of those before it.
func (q *queue) sendRest() {
	if q.paused || q.leader.Term == 0 {
		return
	}
	q.unsent = max(q.unsent, q.first)
	for _, w := range q.waiting.Items()[q.unsent-q.first:] {
		if w.results == nil && !q.send(q.unsent, w.commands) {
			q.router.turnedDown.Ring()
			return
		}
		q.unsent++
	}
}

func (q *queue) send(tag uint64, commands [][]byte) bool {
	to, round := q.leader.Link.Name, q.round
	if to == q.router.roster.Name() {
		return q.router.local.Propose(q.shard, commands, func(results []*pb.Result) { q.answered(tag, round, results) })
	}
	ask := pb.Ask{Ticket: &pb.Ticket{Shard: q.shard, Tag: tag, Round: round}, Commands: commands}
	return q.router.mesh.Offer(to, membership.AskChannel, pb.Encode(&ask))
}

func (q *queue) pause() {
	q.paused = true
	q.router.turnedDown.Ring()
}

// answered takes results from any round, since each says what the shard did.
func (q *queue) answered(tag uint64, round uint32, results []*pb.Result) {
	q.mu.Lock()
	defer q.mu.Unlock()
	i, all := tag-q.first, q.waiting.Items()
	if i >= uint64(len(all)) || all[i].results != nil {
		return
	}
	if len(results) != len(all[i].commands) {
		if round == q.round {
			q.pause()
		}
		return
	}
	all[i].results = results
	if q.delivering {
		return
	}
	// One goroutine at a time calls back, which keeps the order without holding the lock.
	q.delivering = true
	for q.waiting.Len() > 0 && q.waiting.First().results != nil {
		next := q.waiting.Pop()
		q.first++
		q.mu.Unlock()
		next.done(next.results)
		q.mu.Lock()
	}
	q.delivering = false
}
