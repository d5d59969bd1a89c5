package child

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
)

// These are the lines' parts that are about questions.

// questionParts has the protocol's names.
var questionParts = map[tesselv1.QuestionPart]string{
	tesselv1.QuestionPart_QUESTION: "question", tesselv1.QuestionPart_ANSWER: "answer", tesselv1.QuestionPart_TIMEOUT: "timeout",
	tesselv1.QuestionPart_LATE_ANSWER: "late", tesselv1.QuestionPart_RETURNED_ANSWER: "returned",
}

// answerHandler is a kind.AnswerHandler.
type answerHandler struct {
	Part    string `json:"part"`
	Kind    string `json:"kind"`
	Command string `json:"command"`
}

// question is a kind.Question. Its refusal is why a reply has returned, if it has.
type question struct {
	Part    string   `json:"part"`
	ID      string   `json:"id"`
	Subject string   `json:"subject"`
	Command string   `json:"command"`
	By      int64    `json:"by,omitempty"`
	Reply   string   `json:"reply,omitempty"`
	Refusal *refused `json:"refusal,omitempty"`
}

// asking makes a question of a message.
type asking struct {
	ID       string  `json:"id"`
	WithinMS float64 `json:"withinMs"`
}

// answering makes an answer of one. Its command is the question's.
type answering struct {
	ID      string   `json:"id"`
	Refusal *refused `json:"refusal"`
}

func questionOf(q *kind.Question) *question {
	if q == nil {
		return nil
	}
	line := &question{Part: questionParts[q.Part], ID: q.ID, Subject: q.Subject, Command: q.Command, Reply: string(q.Reply)}
	if q.Asks() {
		line.By = q.By.UnixMilli()
	}
	if why := cmp.Or(q.Refusal, q.Returned); why != nil {
		line.Refusal = &refused{Code: why.Code, Reason: why.Reason}
	}
	return line
}

// command is "" if q is nil.
func (q *question) command() string {
	if q == nil {
		return ""
	}
	return q.Command
}

func (k *childKind) hasHandler(wanted kind.AnswerHandler) bool {
	for _, handler := range k.definition.Answers {
		if handler == (answerHandler{questionParts[wanted.Part], wanted.Kind, wanted.Command}) {
			return true
		}
	}
	return false
}

// readMessages takes the ids of questions from the end of those that commitments have left.
func (k *childKind) readMessages(got *answer, in *input, out *kind.Output) error {
	if out.AnswersLater = got.AnswersLater; got.AnswersLater && (in.Question == nil || in.Question.Part != questionParts[tesselv1.QuestionPart_QUESTION]) {
		return fmt.Errorf("it answers later, but %s was asked nothing", in.Subject)
	}
	ids := in.IDs[len(got.Opens):]
	for _, m := range got.Messages {
		message := &tesselv1.Message{To: m.To, Command: m.Command, Data: []byte(m.Data)}
		switch {
		case m.Answers != nil && m.Answers.Refusal != nil:
			out.Answer(m.Answers.ID, m.To, m.Command, nil, &tesselv1.Refusal{Code: m.Answers.Refusal.Code, Reason: m.Answers.Refusal.Reason})
		case m.Answers != nil:
			out.Answer(m.Answers.ID, m.To, m.Command, message.Data, nil)
		case m.Asks == nil:
			out.Messages = append(out.Messages, message)
		case len(ids) == 0 || m.Asks.ID != ids[len(ids)-1]:
			return fmt.Errorf("a question was not given the id %q", m.Asks.ID)
		default:
			ids = ids[:len(ids)-1]
			within := time.Duration(min(m.Asks.WithinMS*float64(time.Millisecond), math.MaxInt64/2))
			if err := out.Ask(m.Asks.ID, message, time.UnixMilli(in.Now), within); err != nil {
				return err
			}
		}
	}
	return out.CheckAsked(k.hasHandler)
}
