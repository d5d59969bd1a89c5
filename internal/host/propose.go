package host

import (
	"slices"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host/actor"
	"github.com/tessel-freight/tessel/internal/host/calls"
	"github.com/tessel-freight/tessel/internal/platform/fifo"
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
	// results has one for each command, once the shard has answered.
	results []*pb.Result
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
	open    proposal
	sealed  fifo.Queue[*proposal]
	sending bool
	// unanswered counts the commands that have left.
	unanswered int
}

// Submit sends a command that is not a step, behind the steps that were decided before it.
func (t *runner) Submit(c *pb.Command, done func(*pb.Result)) {
	command := pb.Encode(c)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.outgoing.open.add(command, waiter{done: done})
	t.propose()
}

// addSteps moves a scratch's steps to the open proposal, where they wait for those that are about to be decided.
func (t *runner) addSteps(s *scratch) {
	p := &t.outgoing.open
	for _, step := range s.Steps {
		p.add(step.Command, waiter{by: step.By.(*resident), step: step.InFlight})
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

func (p *proposal) add(command []byte, w waiter) {
	p.commands, p.waiters, p.bytes = append(p.commands, command), append(p.waiters, w), p.bytes+len(command)
}

func (p *proposal) empty() bool { return len(p.commands) == 0 }

func (p *proposal) full() bool { return p.bytes >= proposalBytes }

// seal returns a copy that takes no more memory than it needs, and leaves the proposal empty.
func (p *proposal) seal(t *runner) *proposal {
	sealed := *p
	sealed.runner, sealed.commands, sealed.waiters = t, slices.Clone(p.commands), slices.Clone(p.waiters)
	*p = proposal{commands: emptied(p.commands), waiters: emptied(p.waiters)}
	return &sealed
}

// propose hands the cluster all that waits. It lets go of the lock meanwhile, so one goroutine at a time does it, which keeps the order.
func (t *runner) propose() {
	o := &t.outgoing
	if !o.open.empty() {
		o.sealed.Push(o.open.seal(t))
	}
	if o.sending {
		return
	}
	for o.sending = true; o.sealed.Len() > 0; {
		p := o.sealed.Pop()
		o.unanswered += len(p.commands)
		t.mu.Unlock()
		t.Cluster.Propose(t.Number, p.commands, p.answered)
		t.mu.Lock()
	}
	o.sending = false
}
