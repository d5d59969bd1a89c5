package host

import (
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/fifo"
	"github.com/tessel-freight/tessel/internal/platform/prefetch"
)

// proposal is a batch of commands that go to the shard together, and whose results come back together.
type proposal struct {
	table    *table
	commands [][]byte
	// waiters has one for each command.
	waiters []waiter
	bytes   int
	// large is how many of those count in largeSteps.
	large int64
	// round is nil unless a step releases anything.
	round *round
}

// waiter is a subject's step, or else what to call with another command's result.
type waiter struct {
	by     *incarnation
	flight *flight
	done   func(*pb.Result)
}

// outgoing holds a table's commands until the cluster has them. The table's lock guards it.
type outgoing struct {
	// open takes the next command, and those in sealed wait for the goroutine that is sending.
	open    *proposal
	sealed  fifo.Queue[*proposal]
	sending bool
	// room is where the next commands are encoded. They are answered in order, so none keeps much more alive.
	room []byte
	// usual is about how many commands a proposal has had of late.
	usual int
	large largeSteps
}

// Submit sends a command that is not a step, behind the steps that were decided before it.
func (t *table) Submit(c *pb.Command, done func(*pb.Result)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.addCommand(c, waiter{done: done})
	t.propose()
}

// submitStep lets a step wait for those that are about to be decided. If they are slow, the crew's watch sends it.
func (t *table) submitStep(c *pb.Command, by *incarnation, f *flight) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.addCommand(c, waiter{by: by, flight: f})
	if more := t.crew.due.Len() > 0 || by.waiting.first != nil; more && t.outgoing.open.bytes < proposalBytes {
		t.watchCrew()
	} else {
		t.propose()
	}
}

func (t *table) addCommand(c *pb.Command, w waiter) {
	o := &t.outgoing
	if o.open == nil {
		o.open = &proposal{table: t, commands: make([][]byte, 0, o.usual), waiters: make([]waiter, 0, o.usual)}
	}
	p := o.open
	if f := w.flight; f != nil && !f.releases.empty() {
		if p.round == nil {
			p.round = t.beginRound(f.run)
		}
		f.round, c.GetStep().LeaseMs = p.round, p.round.leaseMS
	}
	command := o.allot(c.SizeVT())
	_, _ = c.MarshalToSizedBufferVT(command) // It cannot fail.
	p.commands, p.waiters, p.bytes = append(p.commands, command), append(p.waiters, w), p.bytes+len(command)
	if size := int64(len(command)); size >= largeStepBytes && w.flight != nil && w.flight.request != nil {
		p.large += size
		o.large.sent(w.by.likenessOf(w.flight.request), size)
	}
}

func (o *outgoing) allot(size int) (command []byte) {
	if size > proposalBytes/8 {
		return make([]byte, size)
	}
	if size > len(o.room) {
		o.room = make([]byte, proposalBytes)
	}
	command, o.room = o.room[:size:size], o.room[size:]
	// The table's lock is not let go until the next command has reached this memory.
	prefetch.Bytes(o.room[:min(2*size, len(o.room))])
	return command
}

// propose hands the cluster all that waits. It lets go of the lock meanwhile, so one goroutine at a time does it, which keeps the order.
func (t *table) propose() {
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
		t.mu.Unlock()
		t.Cluster.Propose(t.Number, p.commands, p.land)
		t.mu.Lock()
	}
	o.sending = false
}

// land takes a proposal's results, on the goroutine that brought them. It runs no handler.
func (p *proposal) land(results []*pb.Result) {
	t, kit := p.table, p.table.host.takeKit()
	if p.round != nil {
		t.endRound(p.round)
	}
	if p.large > 0 {
		t.mu.Lock()
		t.outgoing.large.landed(p.large, t.Clock.Uptime())
		t.mu.Unlock()
	}
	for waiters := p.waiters; len(waiters) > 0; {
		steps := 0
		for ; steps < min(len(waiters), landedAtOnce) && waiters[steps].flight != nil; steps++ {
			prefetch.Value(waiters[steps].flight)
			prefetch.Value(waiters[steps].by)
		}
		if steps > 0 {
			t.landSteps(waiters[:steps], results, kit)
		} else {
			kit.deliver()
			waiters[0].done(results[0])
		}
		waiters, results = waiters[max(steps, 1):], results[max(steps, 1):]
	}
	kit.deliver()
	t.host.kits.Put(kit)
}

// landSteps gives a short turn to each subject that has none due. The others find their results in their next turns.
func (t *table) landSteps(steps []waiter, results []*pb.Result, kit *kit) {
	for _, step := range steps {
		step.flight.prefetch()
	}
	for i, step := range steps {
		step.flight.prefetchChange()
		step.flight.result.Store(results[i])
	}
	var claimed [landedAtOnce]*incarnation
	var endings [landedAtOnce]ending
	count := 0
	t.mu.Lock()
	for i, step := range steps {
		if (i == 0 || steps[i-1].by != step.by) && t.claimTurn(step.by) {
			claimed[count], count = step.by, count+1
		}
	}
	t.mu.Unlock()
	for i, a := range claimed[:count] {
		endings[i] = a.landAlone(kit)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for i, a := range claimed[:count] {
		t.endClaim(a, endings[i], kit)
	}
}
