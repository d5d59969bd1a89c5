package replica

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/raft/multiraft"
)

// A busy leader has a thousand batches of grants confirmed each second, and a follower can judge those from memory. So the question
// first goes only to the follower that settled the last, and neither end starts a goroutine for it. The other follower goes on applying lazily.

const (
	// askAllAfter is how long that follower has, before the question goes to all.
	askAllAfter = 15 * time.Millisecond
	// mostParkedQuestions is far more than a leader opens in that time.
	mostParkedQuestions = 256
)

// confirmation is the wait of some grants for a second replica.
type confirmation struct {
	*Replica
	question *pb.Question
	held     []heldResults
	// id is that of the first asking, and late ends its time.
	id   uint64
	late *time.Timer
	// widened says that all are asked.
	widened, ended atomic.Bool
}

// begin does not wait.
func (c *confirmation) begin() {
	settler := multiraft.NodeID(c.questions.settler.Load())
	if c.question.GetGrants().GetLone() != nil || !slices.Contains(c.group.Status().Voters, settler) {
		c.askAll()
		return
	}
	c.id = rand.Uint64()
	c.question.Id, c.question.Shard = c.id, c.shard
	frame := pb.Encode(c.question)
	c.late = time.AfterFunc(askAllAfter, c.askAll)
	c.questions.open.Store(c.id, c)
	if c.ended.Load() { // This goroutine was held up for longer than it took to ask all.
		c.questions.open.Delete(c.id)
		return
	}
	c.group.HurryPeer(settler)
	if !c.Question(settler, frame) {
		c.askAll()
	}
}

// hear implements asker, for the first asking.
func (c *confirmation) hear(o opinion) {
	c.late.Stop()
	if c.weigh(o) {
		c.end(true)
	} else {
		c.askAll()
	}
}

func (c *confirmation) askAll() {
	if !c.widened.Swap(true) && !c.tasks.Go(func(ctx context.Context) { c.end(c.confirmed(ctx, c.question)) }) {
		c.end(false)
	}
}

func (c *confirmation) end(confirmed bool) {
	if !c.ended.Swap(true) {
		c.questions.open.Delete(c.id)
		release(c.held, confirmed)
	}
}

// parkedQuestions are about batches of grants that a follower has yet to apply.
type parkedQuestions struct {
	mu   sync.Mutex
	list []parkedQuestion
}

type parkedQuestion struct {
	*pb.Question
	give func(*pb.Opinion)
}

// opineFromMemory takes a question on grants that has no lone ones. It does not wait.
func (r *Replica) opineFromMemory(q parkedQuestion) {
	p := &r.parked
	p.mu.Lock()
	// A replica that applies more looks here afterwards.
	behind := !r.runningSums.reached(q.Index)
	if behind {
		if len(p.list) == mostParkedQuestions { // Its asker is gone, or will ask again.
			p.list = slices.Delete(p.list, 0, 1)
		}
		p.list = append(p.list, q)
	}
	p.mu.Unlock()
	if behind {
		r.group.Hurry(q.Index)
	} else {
		r.answerParked(q)
	}
}

// answerApplied follows each advance of the running checksums.
func (r *Replica) answerApplied(through uint64) {
	var room [4]parkedQuestion
	p, due := &r.parked, room[:0]
	p.mu.Lock()
	p.list = slices.DeleteFunc(p.list, func(q parkedQuestion) bool {
		if q.Index <= through {
			due = append(due, q)
		}
		return q.Index <= through
	})
	p.mu.Unlock()
	for _, q := range due {
		r.answerParked(q)
	}
}

func (r *Replica) answerParked(q parkedQuestion) {
	q.give(&pb.Opinion{Stance: r.stanceOnBatches(q.Index, q.GetGrants())})
}
