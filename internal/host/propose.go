package host

import (
	"slices"
	"sync/atomic"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host/actor"
	"github.com/tessel-freight/tessel/internal/host/calls"
	"github.com/tessel-freight/tessel/internal/platform/fifo"
	"github.com/tessel-freight/tessel/internal/platform/prefetch"
)

// proposal is a batch of commands that go to the shard together, and whose results come back together.
type proposal struct {
	runner   *runner
	commands [][]byte
	// waiters has one for each command.
	waiters []waiter
	bytes   int
	// large is how many of those count in permit.LargeSteps.
	large int64
	// round is nil unless a step releases anything.
	round *calls.Round
}

// waiter is a subject's step, or else what to call with another command's result.
type waiter struct {
	by   *resident
	step *actor.InFlight
	done func(*pb.Result)
}

// outgoing holds a runner's commands until the cluster has them. The runner's lock guards it.
type outgoing struct {
	// open takes the next command, and those in sealed wait for the goroutine that is sending.
	open    *proposal
	sealed  fifo.Queue[*proposal]
	sending bool
	// usual is about how many commands a proposal has had of late.
	usual int
	// unanswered counts the commands that have left. It needs no lock.
	unanswered atomic.Int64
}

// Submit sends a command that is not a step, behind the steps that were decided before it.
func (t *runner) Submit(c *pb.Command, done func(*pb.Result)) {
	command := pb.Encode(c)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.outgoing.add(t, command, waiter{done: done})
	t.propose()
}

// addSteps moves a scratch's steps to the open proposal, where they wait for those that are about to be decided.
func (t *runner) addSteps(s *scratch) {
	for _, step := range s.Steps {
		p := t.outgoing.add(t, step.Command, waiter{by: step.By.(*resident), step: step.InFlight})
		if step.Releases {
			if p.round == nil {
				p.round = t.calls.BeginRound(step.InFlight.Run())
			}
			step.InFlight.SetRound(p.round)
		}
		if step.Large {
			p.large += int64(len(step.Command))
		}
	}
	s.Steps = emptied(s.Steps)
}

func (o *outgoing) add(t *runner, command []byte, w waiter) *proposal {
	if o.open == nil {
		o.open = &proposal{runner: t, commands: make([][]byte, 0, o.usual), waiters: make([]waiter, 0, o.usual)}
	}
	p := o.open
	p.commands, p.waiters, p.bytes = append(p.commands, command), append(p.waiters, w), p.bytes+len(command)
	return p
}

func (o *outgoing) full() bool { return o.open != nil && o.open.bytes >= proposalBytes }

// propose hands the cluster all that waits. It lets go of the lock meanwhile, so one goroutine at a time does it, which keeps the order.
func (t *runner) propose() {
	o := &t.outgoing
	if o.open != nil {
		o.sealed.Push(o.open)
		o.open, o.usual = nil, max(len(o.open.commands), o.usual*3/4)
	}
	if o.sending {
		return
	}
	for o.sending = true; o.sealed.Len() > 0; {
		p := o.sealed.Pop()
		t.workers.gatherer.Passed(len(p.commands), int(o.unanswered.Add(int64(len(p.commands)))))
		t.mu.Unlock()
		t.Cluster.Propose(t.Number, p.commands, p.acknowledge)
		t.mu.Lock()
	}
	o.sending = false
}

// acknowledge takes a proposal's results, on the goroutine that brought them. It runs no handler.
func (p *proposal) acknowledge(results []*pb.Result) {
	t, s := p.runner, p.runner.takeScratch()
	t.outgoing.unanswered.Add(-int64(len(p.waiters)))
	if p.round != nil {
		t.calls.EndRound(p.round)
	}
	if p.large > 0 {
		t.actors.Large.Answered(p.large, t.Clock.Uptime())
	}
	for waiters := p.waiters; len(waiters) > 0; {
		steps := 0
		for ; steps < min(len(waiters), acknowledgedAtOnce) && waiters[steps].step != nil; steps++ {
			prefetch.Value(waiters[steps].step)
			prefetch.Value(waiters[steps].by)
		}
		if steps > 0 {
			t.acknowledgeSteps(waiters[:steps], results, s)
		} else {
			s.deliver()
			waiters[0].done(results[0])
		}
		waiters, results = waiters[max(steps, 1):], results[max(steps, 1):]
	}
	s.deliver()
	s.putBack()
}

// acknowledgeSteps gives a short turn to each subject that has none due. The others find their results in their mail.
func (t *runner) acknowledgeSteps(steps []waiter, results []*pb.Result, s *scratch) {
	for _, w := range steps {
		w.step.Prefetch()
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

	for i, a := range claimed[:count] {
		endings[i] = a.Acknowledge(&s.Scratch)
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
