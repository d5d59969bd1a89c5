package decide

import (
	"cmp"
	"fmt"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/shard"
)

// Request is a command whose result the journal remembers.
type Request struct {
	// ID may be empty.
	ID       string
	Sequence uint64
	Digest   uint64
	Command  string
	Data     []byte
	// FirstSentUnixMS is as in pb.Step.
	FirstSentUnixMS int64
	// Trace may be nil.
	Trace *tesselv1.Trace
}

// Request decides a request. If there is no room for its step now, it says why, and the draft must not be sealed.
func (d *Draft) Request(r Request) (postponed *tesselv1.Refusal) {
	handled := d.record(r)
	d.follow(r.Trace)
	d.step.save.FirstSentUnixMs = r.FirstSentUnixMS
	d.in = kind.Input{Command: r.Command, Data: r.Data}
	handled.Refusal, _ = d.handle()
	if handled.Refusal != nil && d.host.Self().IsTractor() && refusal.IsAwaitingFinish(handled.Refusal) {
		// The site may have finished unheard, and have a copy in its queue.
		return refusal.New(refusal.Unavailable, "as far as this tractor has heard, %s", handled.Refusal.Reason)
	}
	if handled.Refusal == nil {
		handled.Data = d.out.Reply
	} else if handled.Refusal.Retryable() {
		return handled.Refusal
	}
	return nil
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

// notify makes a change to a commitment, and tells the subject that it is settled or else overdue.
// If the handler fails the change stands, and says so. The shard then asks for it to run again.
func (d *Draft) notify(before *tesselv1.Commitment, change *tesselv1.CommitmentChange) {
	d.followCommitment(before)
	if change.GetSettle() != nil && !before.OverduePutOff && d.view.owed.terms.followers == 0 && d.host.IgnoresOutcome(before.Promise.GetAction()) {
		d.echo(shard.EchoOf(d.settleUnseen(before, change), change))
		return
	}
	c := d.changeFrom(before, change)
	if change.GetSettle() != nil {
		d.tellFollowers(c)
	}
	d.echo(shard.EchoOf(c, change)) // The shard wants it even if no handler runs.
	if commitment.IsNoNews(c) {
		return
	}
	putOff := c.State.Settled() && before.GetOverduePutOff() && !d.catchUpOverdue(before)
	if d.in = (kind.Input{Overdue: c}); c.State.Settled() {
		d.in = kind.Input{Settled: c}
	}
	refused, _ := d.handle()
	if refused == nil {
		return
	}
	change.OverduePutOff = putOff || !c.State.Settled() && d.putsOffOverdue(c.Id)
	change.HandlerFailure = string(refusal.HandlerFailed) // changeBytes has room for this much.
	if why := refusal.Clip(refused.Error()); d.bytes+len(why) <= decisionBytes {
		change.HandlerFailure, d.bytes = why, d.bytes+len(why)
	}
	d.view.owed.put(commitment.Fold(before, d.view.subject, change, &d.step.Entry))
}

// Handler names the handler that the draft last called.
func (d *Draft) Handler() string {
	if c := cmp.Or(d.in.Settled, d.in.Overdue); c != nil {
		return "commitment " + c.Id
	}
	if d.in.Question.Answers() {
		return "the answer to " + d.in.Question.Command
	}
	return d.in.Command
}

func (d *Draft) decidesRequest() bool {
	return d.in.Settled == nil && d.in.Overdue == nil && d.in.Timer == "" && d.in.From == ""
}

// handle runs the handler on d.in, and adds its decision to the step whole or not at all.
// own says that a refusal is what the handler decided, and so no failure.
func (d *Draft) handle() (refused *tesselv1.Refusal, own bool) {
	d.first = cmp.Or(d.first, d.Latest())
	if why := d.standIn(); why != nil {
		return why, shard.IsAnsweredAt(why)
	}
	refused, own, err := d.try()
	if err != nil {
		refused = refusal.New(refusal.HandlerFailed, "%v", err)
	}
	if refused != nil && d.failed(refused, own) {
		d.host.HandlerFailed(Failure{Handler: d.Handler(), Why: refused, Stack: stackOf(err)})
	}
	if d.in.Overdue != nil && refused.Retryable() {
		// Its code is away or rests, or its decision lacks room, so it has not failed. The veto puts it off, and keeps the outcome handler behind it.
		d.veto, d.spared = refused, Handler{}
	}
	return refused, own
}

// failed reports whether an operator should hear of a refusal.
func (d *Draft) failed(refused *tesselv1.Refusal, own bool) bool {
	switch {
	case d.in.Settled != nil, d.in.Overdue != nil:
		return true
	case d.step.Entry.Takes != 0, d.in.Timer != "":
		return !own
	default:
		// A caller's mistake is only the caller's business.
		return refusal.Is(refused, refusal.HandlerFailed) || d.out.Undecided
	}
}

func (d *Draft) try() (_ *tesselv1.Refusal, own bool, _ error) {
	d.in.Subject, d.in.Position, d.in.Now, d.in.NewID = d.view.subject, d.view.position, d.now, d.newID
	d.in.OnBoard, d.in.TimeInDoubt, d.out = d.host.Self().IsTractor(), d.undated != nil, kind.Output{}
	if d.handlers++; d.handlers == 1 {
		d.out.Room = &d.lent
	}
	if d.decidesRequest() && d.host.Internal(d.in.Command) {
		return refusal.New(refusal.Forbidden, "command %q is only for timers and for messages from other subjects", d.in.Command), true, nil
	}
	// A commitment that this step opened has another id at each try, so the handler that opened it answers for it.
	if d.in.Settled.GetOpenedAt() != d.step.Entry.Position {
		if deadly := d.host.Deciding(&d.in, d.step.Entry.Takes != 0 || d.in.Timer != ""); deadly != nil {
			if d.in.Overdue != nil { // Kills from outside count too, so it may be sound, and a settlement must not end its tries.
				deadly = refusal.New(refusal.Unavailable, "%s", deadly.Reason)
			}
			return deadly, false, nil
		}
	}
	refused, err := d.decide()
	if d.out.Tampered {
		d.view.tampered = true
		d.host.HandlerFailed(Failure{Handler: d.Handler(), Tampered: true})
	}
	if err != nil {
		return nil, false, err
	}
	if refused != nil && d.out.Undecided {
		return refused, false, nil
	}
	if refused != nil {
		refused = final(refused)
		return refused, !d.out.Unreadable && !refusal.Is(refused, refusal.HandlerFailed), nil
	}
	if d.in.Question != nil || d.out.Messages != nil || d.out.Timers != nil {
		if refused, own := d.completeQuestions(&d.out); refused != nil {
			return refused, own, nil
		}
	}
	if refused := d.admit(&d.out); refused != nil {
		return refused, false, nil
	}
	if err := d.apply(); err != nil {
		d.view.spoiled = true
		return nil, false, fmt.Errorf("the decision could not be applied: %w", err)
	}
	if d.step.Entry.Trace != nil {
		d.passTraceOn(&d.out)
	}
	if d.view.questions.count > 0 || d.out.AnswersLater {
		d.traceLaterAnswers(&d.out)
	}
	d.add(&d.out)
	return nil, false, nil
}

func (d *Draft) decide() (_ *tesselv1.Refusal, err error) {
	defer d.calls.leave(d.calls.enter())
	defer rescue(&err)
	return d.view.state.Decide(&d.in, &d.out), nil
}

func (d *Draft) apply() error {
	if len(d.out.Events) == 0 {
		return nil
	}
	defer d.calls.leave(d.calls.enter())
	return d.view.Apply(d.step.Entry.Position, d.out.Events)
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
		d.hold(timer)
	}
	for _, open := range out.Opens {
		change := commitment.Promise(open.ID, open.Promise)
		// Its release may be lost or unsynced when a check of its key, or a report, comes.
		if (open.Promise.Key != "" || open.Promise.ReportWithinMs > 0) && d.host.Format() >= commitment.NamesSystems {
			d.host.Address(open.Promise, change)
		}
		d.take(change)
	}
	entry.Labels, entry.Due = extend(entry.Labels, out.Labels), cmp.Or(out.Due, entry.Due)
	d.cancels = append(d.cancels, out.Cancels...)
	if out.Retire {
		d.retire()
	}
}

// extend appends, without a copy in the usual case of one handler to a step.
func extend[T any](list, more []T) []T {
	if list == nil {
		return more[:len(more):len(more)]
	}
	return append(list, more...)
}
