package host

import (
	"sync"

	"github.com/tessel-freight/tessel/internal/platform/fifo"
)

type job interface{ do() }

type jobFunc func()

func (f jobFunc) do() { f() }

// pool runs jobs on up to limit goroutines. While jobs wait, one more worker is
// always on its way. So a job that blocks delays no other, and a burst of short
// jobs wakes only as many workers as it can keep busy.
type pool struct {
	goroutines *sync.WaitGroup

	mu                 sync.Mutex
	urgent, background fifo.Queue[job]
	workers, limit     int
	parked             []chan struct{}
	coming, closed     bool
}

func newPool(limit int, goroutines *sync.WaitGroup) *pool {
	return &pool{limit: limit, goroutines: goroutines}
}

func (p *pool) submit(j job) { p.push(&p.urgent, j) }

// submitBackground queues a job behind every job from submit.
func (p *pool) submitBackground(j job) { p.push(&p.background, j) }

func (p *pool) push(queue *fifo.Queue[job], j job) {
	p.mu.Lock()
	defer p.mu.Unlock()
	queue.Push(j)
	p.summon()
}

// backlog is the number of background jobs that wait.
func (p *pool) backlog() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.background.Len()
}

// stepAside lets another worker take the place of one whose job is slow, until back is called.
func (p *pool) stepAside() (back func()) {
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

func (p *pool) summon() {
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

func (p *pool) work() {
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
func (p *pool) run(j job) {
	returned := false
	defer func() {
		if p.mu.Lock(); !returned {
			p.workers--
			p.summon()
		}
	}()
	p.mu.Unlock()
	j.do()
	returned = true
}

func (p *pool) next() (j job) {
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

// close lets each worker end once it finds no job.
func (p *pool) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.closed = true
	for _, wake := range p.parked {
		wake <- struct{}{}
	}
	p.parked = nil
}
