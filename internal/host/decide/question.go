package decide

import (
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/shard"
)

// asked decides a question, and answers in the same step. One that is parked is answered when it is decided.
func (d *Draft) asked(id string, in kind.Input, cause *tesselv1.Cause) {
	entry := &d.step.Entry
	switch {
	case d.host.Format() < shard.Asks: // It has yet to hear of the finish.
		entry.Parked = &tesselv1.Parking{Cause: cause, Failure: refusal.AwaitsFinish("an answer")}
	case d.host.OutboxFull():
		entry.Parked = &tesselv1.Parking{Cause: cause, Failure: d.outboxFull()}
	default:
		d.replying = true
		d.command(in, cause, nil)
		d.replying = false
	}
	if entry.Parked != nil {
		return
	}
	answer := &tesselv1.Message{To: in.From, Answer: &tesselv1.Answer{Question: id, Refusal: entry.Request.GetRefusal()}}
	if answer.Answer.Refusal == nil {
		answer.Data = d.out.Reply
	}
	entry.Messages = append(entry.Messages, answer)
}

// answered ends a question, unless it has ended already.
func (d *Draft) answered(message *tesselv1.Delivery, cause *tesselv1.Cause, discard *tesselv1.Refusal) {
	entry, id := &d.step.Entry, message.Answer.Question
	set := d.view.timers[id]
	if cause.Question = id; !shard.Awaits(set, message.From) {
		entry.Cause = cause
		return
	}
	if discard != nil { // The timeout is still to come.
		d.command(kind.Input{}, cause, discard)
		return
	}
	d.view.dropTimer(id)
	d.echo(shard.EchoIn(set))
	cause.Command = set.Timer.Command
	answer := &kind.Answer{ID: id, Asked: message.From, Reply: message.Data, Refusal: message.Answer.Refusal}
	d.command(kind.Input{Command: cause.Command, Data: set.Timer.Data, From: message.From, Answer: answer}, cause, nil)
	if entry.Parked != nil {
		d.view.putTimer(set)
	} else {
		entry.Timers = slices.Insert(entry.Timers, 0, &tesselv1.Timer{Name: id})
	}
}
