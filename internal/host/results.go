package host

import (
	"slices"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host/actor"
	"github.com/tessel-freight/tessel/internal/host/calls"
	"github.com/tessel-freight/tessel/internal/platform/fifo"
	"github.com/tessel-freight/tessel/internal/platform/prefetch"
)

// A step's result, its call and the step of its outcome all need the same memory, and to bring that to another core costs more than
// the work. So a busy shard leaves its results to its worker, which does all three. A calm one spares them that wait.

// answered has the proposals whose results wait for a worker. The runner's lock guards it.
type answered struct {
	waiting fifo.Queue[*proposal]
	// taking says that one goroutine is working through them, which keeps their order.
	taking bool
}

func (a *answered) due() bool { return a.waiting.Len() > 0 && !a.taking }

// answered takes a proposal's results, on the goroutine that brought them. It runs none of the application's code.
func (p *proposal) answered(results []*pb.Result) {
	t := p.runner
	if p.results = results; p.round != nil {
		t.calls.EndRound(p.round)
	}
	if p.large > 0 {
		t.actors.Large.Answered(p.large, t.Clock.Uptime())
	}
	if !t.leaveForWorker(p) {
		s := t.takeScratch()
		t.acknowledge(p, s)
		s.deliver()
		s.putBack()
	}
}

func (t *runner) leaveForWorker(p *proposal) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	a := &t.answered
	leave := a.taking || a.waiting.Len() > 0 || t.busy() && !t.closed && !slices.ContainsFunc(t.workers.all, (*worker).servesSlowKind)
	if t.outgoing.unanswered -= len(p.commands); !leave {
		return false
	}
	if a.waiting.Push(p); a.due() {
		t.callWorker()
	}
	return true
}

func (t *runner) busy() bool {
	return t.host.alwaysBusy || t.outgoing.unanswered >= busyCommands && t.calls.Attempts.Load()+t.calls.Releases.Load() > 0
}

func (m *worker) servesSlowKind() bool { return m.serving != nil && m.serving.Kind.Slowness.Slow() }

// takeAnswered lets go of the lock while it acknowledges all that wait. It leaves their calls in the scratch.
func (t *runner) takeAnswered(s *scratch) {
	a := &t.answered
	for a.taking = true; a.waiting.Len() > 0; {
		p := a.waiting.Pop()
		t.mu.Unlock()
		t.acknowledge(p, s)
		s.Replies.Flush()
		t.mu.Lock()
	}
	a.taking = false
}

// makeCalls starts a scratch's calls without the lock. The worker itself makes those that should be over in an instant.
// It reports false if one has taken so long that the worker has been replaced.
func (t *runner) makeCalls(m *worker, s *scratch) (stillWorking bool) {
	if len(s.Calls) == 0 {
		return true
	}
	m.calling = true
	t.startWatch()
	t.mu.Unlock()
	instant := calls.StartOrLend(s.Calls)
	s.Calls = emptied(s.Calls)
	instant.Make()
	t.mu.Lock()
	stillWorking, m.calling = m.calling, false
	return stillWorking
}

// replaceCaller gives up the place of a worker that is in a performer. Nothing else waits for that goroutine.
func (t *runner) replaceCaller(m *worker) {
	m.calling, m.atWork = false, false
	if t.stopWorking(); t.hasWork() {
		t.callWorker()
	}
}

// acknowledge gives each command its result, in order.
func (t *runner) acknowledge(p *proposal, s *scratch) {
	waiters, results := p.waiters, p.results
	steps := leadingSteps(waiters)
	for _, w := range steps {
		w.prefetchStep()
	}
	for _, w := range steps {
		w.step.Prefetch(1)
	}
	for len(waiters) > 0 {
		done := max(len(steps), 1)
		next := leadingSteps(waiters[done:])
		if len(steps) > 0 {
			t.acknowledgeSteps(steps, results, next, s)
		} else {
			s.deliver()
			waiters[0].done(results[0])
		}
		waiters, results, steps = waiters[done:], results[done:], next
	}
}

// leadingSteps returns those that are acknowledged together.
func leadingSteps(waiters []waiter) []waiter {
	steps := 0
	for steps < min(len(waiters), acknowledgedAtOnce) && waiters[steps].step != nil {
		steps++
	}
	return waiters[:steps]
}

func (w waiter) prefetchStep() {
	w.step.Prefetch(0)
	prefetch.Value(w.by)
}

// acknowledgeSteps gives a short turn to each subject that has none due. The others find their results in their mail.
// Meanwhile it fetches the memory of the next steps.
func (t *runner) acknowledgeSteps(steps []waiter, results []*pb.Result, next []waiter, s *scratch) {
	for _, w := range steps {
		w.step.Prefetch(2)
	}
	for _, w := range next {
		w.prefetchStep()
	}
	var claimed [acknowledgedAtOnce]*resident
	var endings [acknowledgedAtOnce]actor.Ending
	count := 0

	t.mu.Lock()
	for i, w := range steps {
		switch {
		case slices.Contains(claimed[:count], w.by):
			w.step.SetResult(results[i])
		case t.claimTurn(w.by):
			claimed[count], count = w.by, count+1
			w.step.SetResult(results[i])
		case !w.by.gone:
			w.by.Mail().AddResult(w.step, results[i])
		}
	}
	t.mu.Unlock()

	for i := range max(count, len(next)) {
		if i < count {
			endings[i] = claimed[i].Acknowledge(&s.Scratch)
		}
		if i < len(next) {
			next[i].step.Prefetch(1)
		}
	}
	s.count()
	s.carryOut()

	t.mu.Lock()
	defer t.mu.Unlock()
	t.spares.Trade(&s.Scratch)
	for i, a := range claimed[:count] {
		t.endClaim(a, endings[i], s)
	}
}
