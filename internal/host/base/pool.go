package base

import (
	"sync"

	"github.com/tessel-freight/tessel/internal/platform/fifo"
)

// Job is work for a Pool.
type Job interface{ Do() }

// JobFunc makes a Job of a function.
type JobFunc func()

// Do implements Job.
func (f JobFunc) Do() { f() }

// Pool runs jobs on up to limit goroutines. While jobs wait, one more worker is
// always on its way. So a job that blocks delays no other, and a burst of short
// jobs wakes only as many workers as it can keep busy.
type Pool struct {
	goroutines *sync.WaitGroup

	mu                 sync.Mutex
	urgent, background fifo.Queue[Job]
	workers, limit     int
	parked             []chan struct{}
	coming, closed     bool
}

// NewPool returns one whose workers count among some goroutines.
func NewPool(limit int, goroutines *sync.WaitGroup) *Pool {
	return &Pool{limit: limit, goroutines: goroutines}
}

// Submit queues a job.
func (p *Pool) Submit(j Job) { p.push(&p.urgent, j) }

// SubmitBackground queues a job behind every job from Submit.
func (p *Pool) SubmitBackground(j Job) { p.push(&p.background, j) }

func (p *Pool) push(queue *fifo.Queue[Job], j Job) {
	p.mu.Lock()
	defer p.mu.Unlock()
	queue.Push(j)
	p.summon()
}

// Backlog is the number of background jobs that wait.
func (p *Pool) Backlog() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.background.Len()
}

// StepAside lets another worker take the place of one whose job is slow, until back is called.
func (p *Pool) StepAside() (back func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.limit++
	p.summon()
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.limit--
	}
}

func (p *Pool) summon() {
	if p.coming {
		return
	}
	if last := len(p.parked) - 1; last >= 0 {
		p.coming = true
		p.parked[last] <- struct{}{}
		p.parked = p.parked[:last]
	} else if p.workers < p.limit {
		p.coming = true
		p.workers++
		p.goroutines.Go(p.work)
	}
}

func (p *Pool) work() {
	wake := make(chan struct{}, 1)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.coming = false
	for {
		if j := p.next(); j != nil {
			if p.run(j); p.workers <= p.limit {
				continue
			}
		}
		if p.closed || p.workers > p.limit {
			p.workers--
			return
		}
		p.parked = append(p.parked, wake)
		p.mu.Unlock()
		<-wake
		p.mu.Lock()
		p.coming = false
	}
}

// run lets go of the lock for a job. If that ends the goroutine, another takes its place.
func (p *Pool) run(j Job) {
	returned := false
	defer func() {
		if p.mu.Lock(); !returned {
			p.workers--
			p.summon()
		}
	}()
	p.mu.Unlock()
	j.Do()
	returned = true
}

func (p *Pool) next() (j Job) {
	if p.urgent.Len() > 0 {
		j = p.urgent.Pop()
	} else if p.background.Len() > 0 {
		j = p.background.Pop()
	}
	if p.urgent.Len()+p.background.Len() > 0 {
		p.summon()
	}
	return j
}

// Close lets each worker end once it finds no job.
func (p *Pool) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.closed = true
	for _, wake := range p.parked {
		wake <- struct{}{}
	}
	p.parked = nil
}
