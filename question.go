package tessel

import (
	"fmt"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// Answer is how a question ended: with a reply, a refusal or a timeout.
type Answer[C, R any] struct {
	// ID is what [CommandType.Ask] returned.
	ID string
	// Asked is the subject that was asked, and Question the command that it was sent.
	Asked    string
	Question C
	// Reply is zero unless [Answer.Replied].
	Reply R
	// Refusal is set if the receiver's handler refused, and so changed nothing.
	Refusal *Refusal
	// TimedOut says that no answer came in time. The receiver may have run the command, or may yet.
	TimedOut bool
}

// Replied reports whether the receiver ran the command, and gave the Reply.
func (a Answer[C, R]) Replied() bool { return a.Refusal == nil && !a.TimedOut }

// AnswerHandler is the handle of a kind's handler for the answers to commands that take a C and reply with an R.
type AnswerHandler[C, R any] struct{ question *schema[C] }

// OnAnswer defines a handler for [CommandType.Ask]. It runs once for each question, in the step that ends it.
// Open questions are stored with its name, so a renamed one needs an [Alias].
func OnAnswer[S, C, R any](k *Kind[S], name string, handle func(d *Decision, state S, answer Answer[C, R]), options ...Option) *AnswerHandler[C, R] {
	question, reply := defineSchema[C](k, answerRole, name, options), defineSchema[R](k, replyRole, name, nil)
	if handle == nil {
		k.must(fmt.Errorf("%s is nil", question))
	}
	register(k, k.answers, question, func(d *Decision, state *S) (err error) {
		got := d.in.Answer
		answer := Answer[C, R]{ID: got.ID, Asked: got.Asked, Refusal: got.Refusal, TimedOut: got.TimedOut}
		if answer.Question, err = question.read(question.version, d.in.Data); err == nil && answer.Replied() {
			answer.Reply, err = reply.read(reply.version, got.Reply)
		}
		if err != nil {
			d.out.Unreadable = true
			return refusal.New(refusal.Invalid, "%v", err)
		}
		handle(d, *state, answer)
		return nil
	})
	return &AnswerHandler[C, R]{question}
}

// Ask is [CommandType.Tell] for a sender that wants to know the result. Its handler runs exactly once: with
// the reply, with the refusal, or with a timeout if neither has come within the span. A later answer is dropped.
//
// Ask returns the question's id. Until the question ends, the subject has a timer of that name,
// and so cannot retire. [Decision.CancelTimer] stops the wait, and the handler then never runs.
func (c *CommandType[C, R]) Ask(d *Decision, to string, command C, handler *AnswerHandler[C, R], within time.Duration) (id string) {
	data, ok := encodeOwn(d, handler.question, command)
	if !ok || !d.check(checkSubject(to, c.schema.kind)) {
		return ""
	}
	id = d.in.NewID()
	d.check(d.out.Ask(&tesselv1.Message{To: to, Command: c.Name(), Data: data, Question: id}, handler.question.name(), d.Now(), within))
	return id
}
