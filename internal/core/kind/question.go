package kind

import (
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// Question is the part of a question that an input is. For any but the question itself the input has no command,
// so code that knows nothing of questions cannot take it for one. Its data is then the question's, if that is still open.
type Question struct {
	Part tesselv1.QuestionPart
	ID   string
	// Subject is the other one, and Command is what was asked.
	Subject, Command string
	// By is set for the question itself.
	By time.Time
	// These are as in tesselv1.Answer.
	Reply             []byte
	Refusal, Returned *tesselv1.Refusal
}

// Asks reports whether the subject is asked. q may be nil.
func (q *Question) Asks() bool { return q != nil && q.Part == tesselv1.QuestionPart_QUESTION }

// Answers reports whether the input is an answer of any sort, or a timeout. q may be nil.
func (q *Question) Answers() bool { return q != nil && !q.Asks() }

// HasReply is for an input that Answers.
func (q *Question) HasReply() bool {
	return q.Refusal == nil && q.Part != tesselv1.QuestionPart_TIMEOUT
}

// AnswerHandler names a kind's handler for one sort of answer to a command of some kind. That for ANSWER takes timeouts too.
type AnswerHandler struct {
	Part          tesselv1.QuestionPart
	Kind, Command string
}

func (h AnswerHandler) String() string {
	sort := map[tesselv1.QuestionPart]string{tesselv1.QuestionPart_LATE_ANSWER: "late ", tesselv1.QuestionPart_RETURNED_ANSWER: "returned "}
	return fmt.Sprintf("handler for %sanswers to command %q of kind %q", sort[h.Part], h.Command, h.Kind)
}

// AnswerHandler is for an input that Answers.
func (in *Input) AnswerHandler() AnswerHandler {
	switch q := in.Question; q.Part {
	case tesselv1.QuestionPart_RETURNED_ANSWER:
		return AnswerHandler{q.Part, kindOf(in.Subject), q.Command}
	case tesselv1.QuestionPart_LATE_ANSWER:
		return AnswerHandler{q.Part, kindOf(q.Subject), q.Command}
	default:
		return AnswerHandler{tesselv1.QuestionPart_ANSWER, kindOf(q.Subject), q.Command}
	}
}

func kindOf(subject string) string {
	_, rest, _ := strings.Cut(subject, "/")
	name, _, _ := strings.Cut(rest, "/")
	return name
}

// Unhandled decides an input that Answers, for a kind that has no handler for it. A host sends a reply back if it is refused.
func (in *Input) Unhandled(out *Output) *tesselv1.Refusal {
	switch handler := in.AnswerHandler(); {
	case handler.Part == tesselv1.QuestionPart_ANSWER:
		out.Unreadable = true // The build that asked had one.
		return refusal.New(refusal.UnknownCommand, "kind %q has no %s", kindOf(in.Subject), handler)
	case handler.Part == tesselv1.QuestionPart_LATE_ANSWER && in.Question.HasReply():
		return refusal.New(refusal.Late, "the question had timed out, or was withdrawn")
	default:
		return nil
	}
}

// Ask makes a question of a message, and sends it. Its timer is named by its id.
func (o *Output) Ask(id string, message *tesselv1.Message, now time.Time, within time.Duration) error {
	if within <= 0 {
		return fmt.Errorf("a question needs some time for its answer, and not %v", within)
	}
	message.Question = &tesselv1.Question{Id: id, By: timestamppb.New(now.Add(within))}
	o.Messages = append(o.Messages, message)
	o.Timers = append(o.Timers, &tesselv1.Timer{
		Name: id, Due: message.Question.By, Command: message.Command, Data: message.Data, Question: &tesselv1.QuestionTimer{Id: id, Subject: message.To},
	})
	return nil
}

// CheckAsked finds a question whose answer would have no handler.
func (o *Output) CheckAsked(has func(AnswerHandler) bool) error {
	for _, message := range o.Messages {
		if message.Question == nil {
			continue
		}
		if handler := (AnswerHandler{tesselv1.QuestionPart_ANSWER, kindOf(message.To), message.Command}); !has(handler) {
			return fmt.Errorf("it asks %s, but has no %s", message.To, handler)
		}
	}
	return nil
}

// Answer ends a question that the subject has kept open. refused is nil for a reply.
func (o *Output) Answer(id, asker, command string, reply []byte, refused *tesselv1.Refusal) {
	if refused != nil {
		refused = &tesselv1.Refusal{Code: refused.Code, Reason: refusal.Clip(refused.Reason)}
	}
	o.Messages = append(o.Messages, &tesselv1.Message{To: asker, Data: reply, Answer: &tesselv1.Answer{Question: id, Command: command, Refusal: refused}})
}
