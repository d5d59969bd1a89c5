package render

import (
	"fmt"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// mail is a message or its delivery.
type mail interface {
	GetCommand() string
	GetData() []byte
	GetQuestion() *tesselv1.Question
	GetAnswer() *tesselv1.Answer
}

// message takes the way that it goes, such as "to yard/job/1".
func message(m mail, way string) string {
	switch q, answer := m.GetQuestion(), m.GetAnswer(); {
	case q != nil:
		return fmt.Sprintf("question %s %s, until %s: %s", Text(q.Id), way, moment(q.By), named(m.GetCommand(), m.GetData()))
	case answer == nil:
		return fmt.Sprintf("message %s: %s", way, named(m.GetCommand(), m.GetData()))
	case answer.Refusal != nil:
		return because(fmt.Sprintf("refusal of question %s %s", Text(answer.Question), way), answer.Refusal.Error())
	case answer.Returned != nil:
		return because(fmt.Sprintf("returned answer to question %s %s", Text(answer.Question), way), answer.Returned.Error())
	default:
		return fmt.Sprintf("answer to question %s %s: %s", Text(answer.Question), way, named(answer.Command, m.GetData()))
	}
}

var questionParts = map[tesselv1.QuestionPart]string{
	tesselv1.QuestionPart_QUESTION: "question", tesselv1.QuestionPart_ANSWER: "answer to question",
	tesselv1.QuestionPart_LATE_ANSWER: "late answer to question", tesselv1.QuestionPart_RETURNED_ANSWER: "returned answer to question",
}

func questionCause(c *tesselv1.Cause) string {
	if c.Question.Part == tesselv1.QuestionPart_TIMEOUT {
		return fmt.Sprintf("question %s timed out: %s", Text(c.Question.Id), Text(c.Command))
	}
	return fmt.Sprintf("%s %s from %s #%d: %s", questionParts[c.Question.Part], Text(c.Question.Id), Text(c.From), c.FromPosition, Text(c.Command))
}

// timerFacts leaves out what an entry's questions and answers say already.
func timerFacts(e *tesselv1.Entry) (facts []string) {
	said := map[string]bool{}
	if id := e.Cause.GetQuestion().GetId(); id != "" {
		said[id] = true
	}
	for _, m := range e.Messages {
		if m.Question != nil {
			said[m.Question.Id] = true
		} else if m.Answer != nil {
			said[tesselv1.UnansweredTimer(m.Answer.Question)] = true
		}
	}
	for _, t := range e.Timers {
		if t.Question.GetUnanswered() {
			facts = append(facts, "will answer later")
		} else if !said[t.Name] {
			facts = append(facts, "timer "+timer(t))
		}
	}
	return facts
}

func (s *sheet) addQuestions(d *tesselv1.Description) {
	line := func(format string) func(*tesselv1.OpenQuestion) string {
		return func(q *tesselv1.OpenQuestion) string {
			return fmt.Sprintf(format, Text(q.Id), Text(q.Subject), Text(q.Command), moment(q.By))
		}
	}
	s.add("asked", list(d.Asked, 0, line("%s  of %s: %s, until %s"))...)
	s.add("unanswered", list(d.Unanswered, 0, line("%s  from %s: %s, until %s"))...)
	if int(d.QuestionsCount) > len(d.Asked)+len(d.Unanswered) {
		s.add("questions", fmt.Sprintf("%d are open in all", d.QuestionsCount))
	}
}
