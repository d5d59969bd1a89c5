package tessel

import (
	"errors"
	"fmt"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// Ask is [CommandType.Tell] for a sender that needs the result. The handler that its kind has from [OnAnswer] runs exactly once:
// with the reply, with the refusal, or with a timeout if neither has come within the span. The sender cannot retire until then.
//
// Ask returns the question's id. A timeout does not call the question off, so the receiver may still run it.
func (c *CommandType[C, R]) Ask(d *Decision, to string, command C, within time.Duration) (id string) {
	id = d.in.NewID()
	if data, err := c.schema.write(command); d.check(err) && d.check(checkSubject(to, c.schema.kind)) {
		d.check(d.out.Ask(id, &tesselv1.Message{To: to, Command: c.Name(), Data: data}, d.Now(), within))
	}
	return id
}

// Withdraw stops waiting for the answer to a question, if that is still open. Its handler then never runs, and an answer counts as late.
func (d *Decision) Withdraw(question string) { d.CancelTimer(question) }

// Question is one that a subject is to answer in a later step. Record it in an event, and keep it in the state.
type Question struct {
	ID string `json:"id"`
	// From is the subject that asks.
	From    string `json:"from"`
	Command string `json:"command"`
	// By is when it times out for its asker. It needs an answer or a refusal even after that.
	By time.Time `json:"by"`
}

// Asked reports whether the command came by [CommandType.Ask].
func (d *Decision) Asked() bool { return d.in.Question.Asks() }

// AnswerLater keeps the question open, and the handler's own reply is not sent. The subject cannot retire until it has called
// [CommandType.Answer] or [CommandType.Refuse] for it, in any handler. The decision fails unless the command was [Decision.Asked].
func (d *Decision) AnswerLater() Question {
	if !d.Asked() {
		d.check(errors.New("only a command that another subject has sent with Ask can be answered later"))
		return Question{}
	}
	d.out.AnswersLater = true
	return Question{ID: d.in.Question.ID, From: d.in.From, Command: d.in.Command, By: d.in.Question.By}
}

// Answer replies to a question that [Decision.AnswerLater] kept open. The decision fails if that has been answered already.
func (c *CommandType[C, R]) Answer(d *Decision, q Question, reply R) {
	if data, err := c.reply.write(reply); d.check(err) && d.check(c.checkAsked(d, q)) {
		d.out.Answer(q.ID, q.From, q.Command, data, nil)
	}
}

// Refuse is [CommandType.Answer] with a refusal, which is made as by [Refuse]. The rest of the decision stands.
func (c *CommandType[C, R]) Refuse(d *Decision, q Question, code, format string, args ...any) {
	if d.check(c.checkAsked(d, q)) {
		d.out.Answer(q.ID, q.From, q.Command, nil, refusal.New(refusal.Code(code), format, args...))
	}
}

func (c *CommandType[C, R]) checkAsked(d *Decision, q Question) error {
	if c.schema.kind != d.kind || !c.schema.named(q.Command) {
		return fmt.Errorf("question %q is for command %q of kind %q, and not for %s of kind %q", q.ID, q.Command, d.kind, c.schema, c.schema.kind)
	}
	return nil
}

// Answer is how a question ended.
type Answer[C, R any] struct {
	// ID is what [CommandType.Ask] returned.
	ID string
	// Asked is the subject that was asked, and Question the command that it was sent.
	Asked    string
	Question C
	// Reply is zero unless [Answer.Replied].
	Reply R
	// Refusal is the receiver's own, or has the code retired, overloaded or discarded.
	Refusal *Refusal
	// TimedOut says that no answer came in time. The receiver may have run the command, or may yet.
	TimedOut bool
}

// Replied reports whether the receiver gave the Reply.
func (a Answer[C, R]) Replied() bool { return a.Refusal == nil && !a.TimedOut }

// OnAnswer lets the subjects of k ask a command, which it returns. The handler runs in the step that ends each such question.
//
//	var _ = tessel.OnAnswer(jobs, wantTractor, onTractor)
func OnAnswer[S, C, R any](k *Kind[S], c *CommandType[C, R], handle func(d *Decision, state S, answer Answer[C, R])) *CommandType[C, R] {
	onQuestion(k, c, tesselv1.QuestionPart_ANSWER, handle == nil, func(d *Decision, state *S, reply R) error {
		q := d.in.Question
		question, err := c.schema.read(c.schema.version, d.in.Data)
		if err == nil {
			handle(d, *state, Answer[C, R]{q.ID, q.Subject, question, reply, q.Refusal, q.Part == tesselv1.QuestionPart_TIMEOUT})
		}
		return err
	})
	return c
}

// LateAnswer is the answer to a question that had timed out, or was withdrawn.
type LateAnswer[R any] struct {
	// These are as in [Answer].
	ID, Asked string
	Reply     R
	Refusal   *Refusal
}

// OnLateAnswer is [OnAnswer] for the answers that come after their questions have ended. Without it a late reply goes back to its sender.
func OnLateAnswer[S, C, R any](k *Kind[S], c *CommandType[C, R], handle func(d *Decision, state S, late LateAnswer[R])) *CommandType[C, R] {
	onQuestion(k, c, tesselv1.QuestionPart_LATE_ANSWER, handle == nil, func(d *Decision, state *S, reply R) error {
		q := d.in.Question
		handle(d, *state, LateAnswer[R]{q.ID, q.Subject, reply, q.Refusal})
		return nil
	})
	return c
}

// Returned is a reply that its asker did not take.
type Returned[R any] struct {
	// ID is the question's.
	ID, Asker string
	Reply     R
	// Why has the code late, retired or discarded.
	Why *Refusal
}

// OnReturned defines what a kind does when the reply to one of its own commands comes back, so that it can free what that granted.
// Without it the journal only records the return.
func OnReturned[S, C, R any](k *Kind[S], c *CommandType[C, R], handle func(d *Decision, state S, returned Returned[R])) *CommandType[C, R] {
	if c.schema.kind != k.name {
		k.must(fmt.Errorf("%s belongs to kind %q, so its replies return there", c.schema, c.schema.kind))
	}
	onQuestion(k, c, tesselv1.QuestionPart_RETURNED_ANSWER, handle == nil, func(d *Decision, state *S, reply R) error {
		q := d.in.Question
		handle(d, *state, Returned[R]{q.ID, q.Subject, reply, q.Returned})
		return nil
	})
	return c
}

// onQuestion files a handler under each of the command's names. Its error says that the question cannot be decoded.
func onQuestion[S, C, R any](k *Kind[S], c *CommandType[C, R], part tesselv1.QuestionPart, isNil bool, handle func(*Decision, *S, R) error) {
	for _, name := range c.schema.names {
		key := kind.AnswerHandler{Part: part, Kind: c.schema.kind, Command: name}
		if isNil || k.answers[key] != nil || k.inUse.Load() {
			k.must(fmt.Errorf("it takes one %s, before it is first used", key))
		}
		k.answers[key] = func(d *Decision, state *S) (err error) {
			var reply R
			if d.in.Question.HasReply() {
				reply, err = c.reply.read(c.reply.version, d.in.Question.Reply)
			}
			if err == nil {
				err = handle(d, state, reply)
			}
			if d.out.Unreadable = err != nil; err != nil {
				return refusal.New(refusal.Invalid, "%v", err)
			}
			return nil
		}
	}
}

func (s *state[S]) handleAnswer(d *Decision) error {
	if handle := s.kind.answers[d.in.AnswerHandler()]; handle != nil {
		return handle(d, &s.value)
	}
	if refused := d.in.Unhandled(d.out); refused != nil {
		return refused
	}
	return nil
}

func (k *Kind[S]) hasHandler(key kind.AnswerHandler) bool { return k.answers[key] != nil }
