package executor_test

import (
	"context"
	"log/slog"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/host/executor"
	"github.com/tessel-freight/tessel/internal/platform/env"
)

const saveTakes = 2 * time.Millisecond

// A call that takes this long gets no answer, and one that takes no time needs no worker.
const hangs = 10 * time.Second

// target has some workers, and queues the calls that find none free.
type target struct {
	workers chan struct{}
	takes   func() time.Duration
	unfair  bool
	// drops loses its answers.
	drops   bool
	transit time.Duration

	mu                   sync.Mutex
	underWay, most, done int
	longest              time.Duration
}

func newTarget(workers int, takes func() time.Duration) *target {
	return &target{workers: make(chan struct{}, workers), takes: takes}
}

func always(d time.Duration) func() time.Duration { return func() time.Duration { return d } }

func (to *target) do(context.Context, *tesselv1.Commitment) kind.Result {
	began := time.Now()
	to.mu.Lock()
	to.underWay++
	to.most = max(to.most, to.underWay)
	takes := to.takes()
	to.mu.Unlock()
	if time.Sleep(to.transit); takes > 0 {
		to.work(takes)
	}
	to.mu.Lock()
	defer to.mu.Unlock()
	to.underWay, to.done, to.longest = to.underWay-1, to.done+1, max(to.longest, time.Since(began))
	if takes == hangs || to.drops {
		return kind.Result{}
	}
	return kind.Result{Ending: kind.Done}
}

func (to *target) work(takes time.Duration) {
	for to.unfair && len(to.workers) == cap(to.workers) {
		time.Sleep(takes) // Whoever looks next takes a worker that falls free.
	}
	to.workers <- struct{}{}
	time.Sleep(takes)
	<-to.workers
}

// host is an executor with one action, whose subjects only owe.
type host struct {
	*executor.Executor
	pool *executor.Pool
	to   *target
	// Its subjects owe to so many destinations in turn, or name none.
	destinations, subjects int
	owed                   sync.WaitGroup
}

func newHost(t *testing.T, to *target, limits kind.Limits) *host {
	e := executor.New(executor.Config{Clock: env.Real().Clock, Log: slog.New(slog.DiscardHandler), Go: func(f func()) { go f() }})
	t.Cleanup(e.Close)
	h := &host{Executor: e, to: to}
	h.pool, _ = e.Add("kind", "lift", limits, 0)
	return h
}

// owe has new subjects owe some commitments each.
func (h *host) owe(subjects, each int) {
	h.owed.Add(subjects * each)
	for range subjects {
		s := &subject{host: h, left: each, saves: true}
		if h.subjects++; h.destinations > 0 {
			s.destination = strconv.Itoa(h.subjects % h.destinations)
		}
		s.turn(func() {})
	}
}

type subject struct {
	*host
	mu          sync.Mutex
	permits     executor.Permits
	left        int
	saves       bool
	destination string
}

func (s *subject) Offer(offer executor.Offer) { go s.turn(func() { s.permits.Accept(offer) }) }
func (*subject) MayWait(int) bool             { return true }

func (s *subject) turn(first func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer s.permits.EndTurn()
	first()
	for ; s.left > 0; s.left-- {
		c := &tesselv1.Commitment{Id: strconv.Itoa(s.left), Promise: &tesselv1.Promise{Action: "lift", Destination: s.destination}}
		call, taken := s.permits.Take(s.pool, s, c, 0)
		if !taken {
			return
		}
		if s.saves {
			time.AfterFunc(saveTakes, func() { executor.Start([]*job{{s, c, call}}) })
		}
	}
}

type job struct {
	*subject
	commitment *tesselv1.Commitment
	call       executor.Call
}

func (j *job) Slot() (*executor.Call, time.Duration) { return &j.call, saveTakes }

func (*job) Prefetch(int) {}

func (j *job) Withdraw() {
	go j.turn(func() {
		j.permits.Free(&j.call)
		j.left++
	})
}

func (j *job) Perform() {
	j.call.Begin()
	j.call.Do(context.Background(), executor.Performance{Commitment: j.commitment, Call: j.to.do}, func(kind.Result) {
		j.turn(func() { j.permits.Free(&j.call) })
		j.owed.Done()
	})
}
