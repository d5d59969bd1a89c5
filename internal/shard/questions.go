package shard

import (
	"cmp"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
)

// A question is a message, and a timer that is named by its id. The step that decides the message sends the answer, as another.
// The question ends in the step that uses the timer up: by firing it, or by taking the answer and cancelling it. So it ends once.

// Asks is the first format that has questions.
const Asks = 5

// Awaits reports whether a timer, which may be nil, is that of an open question to a subject.
func Awaits(set *tesselv1.SetTimer, from string) bool { return set.GetTimer().GetAsked() == from }

// checkAnswers takes a step whose timers are drafted.
func (m *Machine) checkAnswers(d *draft) *tesselv1.Refusal {
	taken := d.taken.GetMessage()
	if taken == nil && len(d.entry.Messages) == 0 || !m.follows(subjectsAsk) {
		return nil
	}
	// A tractor may answer whoever asks, so only this confines its answers.
	unanswered := taken.GetQuestion()
	for _, message := range d.entry.Messages {
		if message.Answer == nil {
			continue
		}
		if unanswered == "" || message.Answer.Question != unanswered || message.To != taken.From {
			return wrongState("a step may answer only the question that it takes, and once")
		}
		unanswered = ""
	}
	if answer := taken.GetAnswer(); answer != nil && d.entry.Cause.GetCommand() != "" {
		if e := m.schedule.editTimer(d, answer.Question); !Awaits(e.before, taken.From) || e.after == e.before {
			return wrongState("a step that handles an answer must end question %q, which must be open", answer.Question)
		}
	}
	return nil
}

func checkQuestionForms(e *tesselv1.Entry) (refused *tesselv1.Refusal) {
	for _, message := range e.Messages {
		refused = cmp.Or(refused, checkQuestionForm(message))
	}
	for _, timer := range e.Timers {
		refused = cmp.Or(refused, checkText("the subject that is asked", timer.Asked, limits.SubjectBytes))
	}
	return cmp.Or(refused, checkQuestionID(e.Cause.GetQuestion()), checkQuestionID(e.Parked.GetCause().GetQuestion()))
}

func checkQuestionForm(message *tesselv1.Message) *tesselv1.Refusal {
	answer := message.Answer
	switch {
	case answer == nil:
		return checkQuestionID(message.Question)
	case message.Command != "" || message.Question != "":
		return invalid("an answer has no command, and is no question")
	}
	return cmp.Or(checkID("a question's id", answer.Question), checkName("a refusal's code", answer.Refusal.GetCode()), checkReason(answer.Refusal.GetReason()))
}

func checkQuestionID(id string) *tesselv1.Refusal {
	if id == "" {
		return nil
	}
	return checkID("a question's id", id)
}
