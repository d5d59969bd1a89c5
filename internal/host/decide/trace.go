package decide

import (
	"cmp"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/trace"
)

// follow takes the trace of the step's request or message, which may be nil.
func (d *Draft) follow(t *tesselv1.Trace) {
	if t != nil {
		d.trace = trace.ToStore(t, d.host.Format())
		d.step.Entry.Trace = d.trace
	}
}

// followCommitment has a step that settles a commitment, or finds it overdue, join its trace, unless the step has one.
func (d *Draft) followCommitment(c *tesselv1.Commitment) {
	if t := c.Promise.GetTrace(); t != nil && d.step.Entry.Trace == nil {
		d.step.Entry.Trace = trace.ToStore(t, d.host.Format())
	}
}

// passTraceOn gives an admitted decision's messages and promises the trace of its handler's input.
// If that would pass a limit they go without, since a trace must not change what is decided.
func (d *Draft) passTraceOn(out *kind.Output) {
	t := d.trace
	if c := cmp.Or(d.in.Settled, d.in.Overdue); c != nil {
		t = trace.ToStore(c.Promise.GetTrace(), d.host.Format())
	}
	if t == nil {
		return
	}
	each, owed := t.SizeVT()+fieldBytes, d.view.owed.bytes
	for _, open := range out.Opens {
		owed += open.Promise.SizeVT() + each
	}
	bytes := d.bytes + each*(len(out.Messages)+len(out.Opens))
	// Half of each limit is left to the step's later handlers, and to the subject's later steps.
	if bytes > decisionBytes/2 || len(out.Opens) > 0 && owed > limits.UnsettledBytes/2 {
		return
	}
	d.bytes = bytes
	for _, message := range out.Messages {
		message.Trace = t
	}
	for _, open := range out.Opens {
		open.Promise.Trace = t
	}
}

// traceLaterAnswers keeps a question's trace for its answer, which must not take that of the step that gives it.
// A dispatcher would otherwise hand one trace on from each job to the next. The limits are as in passTraceOn.
func (d *Draft) traceLaterAnswers(out *kind.Output) {
	fitting := func(t *tesselv1.Trace) *tesselv1.Trace {
		if t == nil || d.bytes+t.SizeVT()+fieldBytes > decisionBytes/2 {
			return nil
		}
		d.bytes += t.SizeVT() + fieldBytes
		return t
	}
	for _, message := range out.Messages {
		if message.Answer == nil {
			continue
		}
		if kept := d.view.timers[tesselv1.UnansweredTimer(message.Answer.Question)]; kept != nil {
			message.Trace = fitting(kept.Timer.Question.GetTrace())
		}
	}
	if !out.AnswersLater || d.trace == nil {
		return
	}
	_, open := d.timersAfter(out.Timers)
	for _, timer := range out.Timers {
		if timer.Question.GetUnanswered() && open.bytes < limits.QuestionBytes/2 {
			timer.Question.Trace = fitting(d.trace)
		}
	}
}
