package replica

import (
	"context"
	"time"

	"github.com/tessel-freight/tessel/internal/pb"
	"github.com/tessel-freight/tessel/internal/shard"
)

const (
	// batchBytes ends a batch, once it holds one command.
	batchBytes = 512 << 10
	// maxQueuedBytes bounds the commands that wait for a batch. Senders repeat what is turned down.
	maxQueuedBytes = 32 << 20
)

// proposal is a list of commands with those who wait for each.
type proposal struct {
	commands [][]byte
	done     []func(*pb.Result)
	// since is when the first command came.
	since time.Duration
}

// Abandon tells the waiters that the outcome is unknown.
func (p *proposal) Abandon() {
	for _, done := range p.done {
		done(nil)
	}
}

func (p *proposal) finish(results []*pb.Result) {
	for i, done := range p.done {
		done(results[i])
	}
}

func (r *Replica) submit(command []byte, done func(*pb.Result)) bool {
	t := r.tenure.Load()
	if t == nil {
		return false
	}
	if refused := shard.Screen(command, t.format.Load()); refused != nil {
		r.tasks.Go(func(context.Context) { done(refused) })
		return true
	}
	r.mu.Lock()
	if r.tenure.Load() != t || r.queuedBytes > maxQueuedBytes {
		r.mu.Unlock()
		return false
	}
	first := len(r.queue.commands) == 0
	if first {
		r.queue = proposal{make([][]byte, 0, r.lastCount), make([]func(*pb.Result), 0, r.lastCount), r.Clock.Uptime()}
	}
	r.queue.commands = append(r.queue.commands, command)
	r.queue.done = append(r.queue.done, done)
	r.queuedBytes += len(command)
	r.mu.Unlock()
	if first {
		r.group.Notify()
	}
	return true
}

// nextBatch takes the front of the queue. It reads the clock afterwards, so a
// batch is stamped no earlier than any lease in or before it was asked for.
func (r *Replica) nextBatch(t *tenure) ([]byte, *proposal) {
	r.mu.Lock()
	count, size := 0, 0
	for count < len(r.queue.commands) && size < batchBytes {
		size += len(r.queue.commands[count])
		count++
	}
	p := &proposal{r.queue.commands[:count:count], r.queue.done[:count:count], r.queue.since}
	r.queue = proposal{r.queue.commands[count:], r.queue.done[count:], r.queue.since}
	if r.queuedBytes -= size; len(r.queue.commands) == 0 {
		r.queue = proposal{}
	}
	r.lastCount = max(count, r.lastCount*3/4)
	r.mu.Unlock()

	if tick := t.tick.Swap(false); count == 0 && !tick {
		return nil, nil
	}
	return pb.Encode(&pb.Batch{
		Format:     t.format.Load(),
		Term:       t.term,
		ClockMs:    t.clock(r.Clock.Uptime()),
		WallUnixMs: r.Clock.Now().UnixMilli(),
		MostAlarms: new(t.mostAlarms.Swap(0)),
		OutageMs:   t.takeOutage(),
		Commands:   p.commands,
	}), p
}
