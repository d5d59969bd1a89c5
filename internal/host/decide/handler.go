package decide

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/kind"
	"github.com/tessel-freight/tessel/internal/refusal"
	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/subject"
)

// Request is a command whose result the journal remembers.
type Request struct {
	// ID may be empty.
	ID       string
	Sequence uint64
	Digest   uint64
	Command  string
	Data     []byte
}

// Request decides a request.
func (d *Draft) Request(r Request) {
	handled := d.record(r)
	d.in = kind.Input{Command: r.Command, Data: r.Data}
	if handled.Refusal = d.handle(); handled.Refusal == nil {
		handled.Data = d.out.Reply
	}
}

func (d *Draft) record(r Request) *tesselv1.Handled {
	step := &d.step
	step.handled.Digest, step.handled.Command = r.Digest, r.Command
	if r.ID != "" {
		step.id.Name, step.id.Sequence = r.ID, r.Sequence
		step.handled.Id = &step.id
	}
	step.Entry.Request = &step.handled
	return &step.handled
}

// command decides a message or a timer. Nobody waits for it, so its reply is not recorded.
func (d *Draft) command(in kind.Input) {
	d.in = in
	if refused := d.handle(); refused != nil {
		d.record(Request{Command: in.Command}).Refusal = refused
	}
}

// notify makes a change to a commitment, and tells the subject that it is settled or else overdue.
// If the handler fails the change stands, and says so. The shard then asks for it to run again.
func (d *Draft) notify(before *tesselv1.Commitment, change *tesselv1.CommitmentChange) {
	c := d.changeFrom(before, change)
	if d.in = (kind.Input{Overdue: c}); c.State.Settled() {
		d.in = kind.Input{Settled: c}
	}
	d.echo(shard.EchoOf(c, change))
	refused := d.handle()
	if refused == nil || d.postponed != nil {
		return
	}
	d.host.HandlerFailed(change.Id, refused)
	change.HandlerFailure = string(refusal.HandlerFailed) // changeBytes has room for this much.
	if why := refusal.Clip(refused.Error()); d.bytes+len(why) <= decisionBytes {
		change.HandlerFailure, d.bytes = why, d.bytes+len(why)
	}
	d.view.putCommitment(shard.Fold(before, d.view.subject, change, &d.step.Entry))
}

// handle runs the handler on d.in, and adds its decision to the step whole or not at all.
func (d *Draft) handle() *tesselv1.Refusal {
	if d.veto != nil {
		return final(d.veto)
	}
	d.in.Subject, d.in.Position, d.in.Now, d.in.NewID = d.view.subject, d.view.position, d.now, d.newID
	d.in.OnBoard, d.out = d.host.Self().IsTractor(), kind.Output{}
	refused, err := d.decide()
	if err != nil {
		return refusal.New(refusal.HandlerFailed, "%v", err)
	}
	if refused != nil {
		return final(refused)
	}
	if refused := d.admit(&d.out); refused != nil {
		return refused
	}
	if err := d.view.Apply(d.step.Entry.Position, d.out.Events); err != nil {
		d.view.spoiled = true
		return refusal.New(refusal.HandlerFailed, "the decision could not be applied: %v", err)
	}
	d.add(&d.out)
	return nil
}

func (d *Draft) decide() (_ *tesselv1.Refusal, err error) {
	defer rescue(&err)
	return d.view.state.Decide(&d.in, &d.out), nil
}

// final makes a refusal fit for the journal, where it stands for good.
func final(refused *tesselv1.Refusal) *tesselv1.Refusal {
	if err := subject.CheckName("refusal code", refused.Code); err != nil {
		return refusal.New(refusal.HandlerFailed, "%v", err)
	}
	return &tesselv1.Refusal{Code: refused.Code, Reason: refusal.Clip(refused.Reason)}
}

func (d *Draft) add(out *kind.Output) {
	entry := &d.step.Entry
	entry.Events = extend(entry.Events, out.Events)
	entry.Messages = extend(entry.Messages, out.Messages)
	entry.Timers = extend(entry.Timers, out.Timers)
	for _, timer := range out.Timers {
		d.view.putTimer(shard.SetBy(entry, timer))
	}
	for _, open := range out.Opens {
		d.change(&tesselv1.CommitmentChange{Id: open.ID, Change: &tesselv1.CommitmentChange_Open{Open: open.Promise}})
		d.releasable = append(d.releasable, open.ID)
	}
	d.cancels = append(d.cancels, out.Cancels...)
}

// extend appends, without a copy in the usual case of one handler to a step.
func extend[T any](list, more []T) []T {
	if list == nil {
		return more[:len(more):len(more)]
	}
	return append(list, more...)
}
