package route

import (
	"sync"

	"github.com/tessel-freight/tessel/internal/fifo"
	"github.com/tessel-freight/tessel/internal/pb"
	"github.com/tessel-freight/tessel/internal/roster"
)

// roomBytes are allocated at a time for commands. They are answered in order, so none keeps much more alive.
const roomBytes = 32 << 10

// Submit repeats a command until its shard answers. The commands for one shard
// are sent, and their done functions called, in order. The caller bounds how
// many it has waiting. It is for commands that are harmless however late they land.
func (r *Router) Submit(shard uint32, c *pb.Command, done func(*pb.Result)) {
	r.queues[shard].add(c, done)
}

// queue holds one shard's unanswered commands. Each round sends all of them, in
// order, to one leader; a new leader or a lost command starts a new round.
type queue struct {
	router *Router
	shard  uint32

	mu      sync.Mutex
	waiting fifo.Queue[waiting]
	first   uint64 // the tag of the first that waits
	// room is where the next commands are encoded.
	room   []byte
	leader roster.Leader
	round  uint32
	// unsent is the tag of the first that this round has yet to send.
	unsent uint64
	// paused says that the leader turned a command down, so later ones would overtake it.
	paused     bool
	delivering bool
}

type waiting struct {
	command []byte
	done    func(*pb.Result)
	result  *pb.Result
}

func (q *queue) add(c *pb.Command, done func(*pb.Result)) {
	command := q.allot(c.SizeVT())
	_, _ = c.MarshalToSizedBufferVT(command) // It cannot fail.
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting.Push(waiting{command: command, done: done})
	if q.unsent == q.first+uint64(q.waiting.Len()-1) {
		q.sendRest()
	}
}

func (q *queue) allot(size int) (command []byte) {
	if size > roomBytes/8 {
		return make([]byte, size)
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if size > len(q.room) {
		q.room = make([]byte, roomBytes)
	}
	command, q.room = q.room[:size:size], q.room[size:]
	return command
}

func (q *queue) follow(leader roster.Leader) {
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

// sendRest stops at a command that finds no room, and later goes on from there.
// A new round would fill whatever room came free with copies of those before it.
func (q *queue) sendRest() {
	if q.paused || q.leader.Term == 0 {
		return
	}
	q.unsent = max(q.unsent, q.first)
	for _, w := range q.waiting.Items()[q.unsent-q.first:] {
		if w.result == nil && !q.send(q.unsent, w.command) {
			q.router.turnedDown.Ring()
			return
		}
		q.unsent++
	}
}

func (q *queue) send(tag uint64, command []byte) bool {
	to, round := q.leader.Link.Name, q.round
	if to == q.router.roster.Name() {
		return q.router.local.Submit(q.shard, command, func(result *pb.Result) { q.answered(tag, round, result) })
	}
	ask := pb.Ask{Ticket: &pb.Ticket{Shard: q.shard, Tag: tag, Round: round}, Command: command}
	return q.router.mesh.Offer(to, roster.AskChannel, pb.Encode(&ask))
}

func (q *queue) pause() {
	q.paused = true
	q.router.turnedDown.Ring()
}

// answered takes a result from any round, since each says what the shard did.
func (q *queue) answered(tag uint64, round uint32, result *pb.Result) {
	q.mu.Lock()
	defer q.mu.Unlock()
	i, all := tag-q.first, q.waiting.Items()
	if i >= uint64(len(all)) || all[i].result != nil {
		return
	}
	if result == nil {
		if round == q.round {
			q.pause()
		}
		return
	}
	all[i].result = result
	if q.delivering {
		return
	}
	// One goroutine at a time calls back, which keeps the order without holding the lock.
	q.delivering = true
	for q.waiting.Len() > 0 && q.waiting.First().result != nil {
		next := q.waiting.Pop()
		q.first++
		q.mu.Unlock()
		next.done(next.result)
		q.mu.Lock()
	}
	q.delivering = false
}
