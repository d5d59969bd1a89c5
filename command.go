package tessel

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// CommandType is the handle of a kind's command, which takes a C and replies with an R.
type CommandType[C, R any] struct {
	schema *schema[C]
	reply  *schema[R]
}

// None is the reply of a command that has none.
type None struct{}

// MarshalBinary encodes None as no bytes.
func (None) MarshalBinary() ([]byte, error) { return nil, nil }

// UnmarshalBinary ignores the data, so that a command may gain a reply later.
func (*None) UnmarshalBinary([]byte) error { return nil }

// Command defines a request that a subject decides on. The handler must not
// change the state or anything that it points to. If it returns an error, the
// decision is dropped, and a caller who waits is refused for good. A message, a
// timer or a queued request is used up only by [Refuse]. Any other error, or a
// panic, parks it for another try.
//
// Go does not let package variables refer to each other in a circle. Where
// handlers do, declare one handle with its type, and assign it in func init.
func Command[S, C any](k *Kind[S], name string, handle func(d *Decision, state S, command C) error, options ...Option) *CommandType[C, None] {
	var replying func(*Decision, S, C) (None, error)
	if handle != nil {
		replying = func(d *Decision, state S, command C) (None, error) { return None{}, handle(d, state, command) }
	}
	return CommandWithReply(k, name, replying, options...)
}

// CommandWithReply is [Command] with a reply for the caller. The reply is
// saved with the step, so a retry gets the same one.
func CommandWithReply[S, C, R any](k *Kind[S], name string, handle func(d *Decision, state S, command C) (R, error), options ...Option) *CommandType[C, R] {
	c := &CommandType[C, R]{defineSchema[C](k, commandRole, name, options), defineSchema[R](k, replyRole, name, nil)}
	if handle == nil {
		k.must(fmt.Errorf("%s has no handler", c.schema))
	}
	register(k, k.commands, c.schema, func(d *Decision, state *S) error {
		command, err := c.schema.decode(d.in.Data)
		if err != nil {
			d.out.Unreadable = true
			return refusal.New(refusal.Invalid, "%s: %v", c.schema, err)
		}
		reply, err := handle(d, *state, command)
		if err == nil {
			d.out.Reply, err = c.reply.write(reply)
		}
		return err
	})
	return c
}

// Name is what callers in any language ask for.
func (c *CommandType[C, R]) Name() string { return c.schema.name() }

// Tell adds a message to a decision: the command, for the subject with id to.
// Messages between two subjects arrive in order, and each is applied once. The
// sender hears of neither a reply nor a refusal, as it does with [CommandType.Ask].
func (c *CommandType[C, R]) Tell(d *Decision, to string, command C) {
	data, err := c.schema.write(command)
	if d.check(err) && d.check(checkSubject(to, c.schema.kind)) {
		d.out.Messages = append(d.out.Messages, &tesselv1.Message{To: to, Command: c.Name(), Data: data})
	}
}

// Schedule adds a durable timer to a decision: the subject will send itself the
// command, once, at or after due. It replaces any timer of the same name.
func (c *CommandType[C, R]) Schedule(d *Decision, timer string, due time.Time, command C) {
	c.schedule(d, &tesselv1.Timer{Name: timer}, due, command)
}

func (c *CommandType[C, R]) schedule(d *Decision, timer *tesselv1.Timer, due time.Time, command C) {
	at := timestamppb.New(due)
	if data, ok := encodeOwn(d, c.schema, command); ok && d.check(at.CheckValid()) {
		timer.Due, timer.Command, timer.Data = at, c.Name(), data
		d.setTimer(timer)
	}
}
