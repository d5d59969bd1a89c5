package checker

import (
	"bytes"
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/sim/record"
)

// question is one that a journal asked.
type question struct {
	*tesselv1.Message
	askedAt, endedAt uint64
	// event is what its handler recorded.
	event    []byte
	timedOut bool
}

func (q *question) fact() Fact {
	return found("position %d asks %s question %s", q.askedAt, q.To, q.Question)
}

func decidesQuestion(e *tesselv1.Entry) bool {
	return e.Cause.GetCommand() == record.Question || e.Cause.GetCommand() == record.Unwelcome
}

func (s *subject) foldQuestions(e *tesselv1.Entry) {
	j := &s.journal
	if id := e.Cause.GetQuestion(); id != "" {
		s.checkEnding(e, id)
	}
	var answers []*tesselv1.Message
	for _, m := range e.Messages {
		if m.Question == "" && m.Answer == nil {
			continue
		}
		if j.questions == nil {
			j.questions, j.answers = map[string]*question{}, map[string]*tesselv1.Message{}
		}
		m = lasting(m)
		if m.Answer == nil {
			j.questions[m.Question] = &question{Message: m, askedAt: e.Position}
		} else {
			j.answers[m.Answer.Question], answers = m, append(answers, m)
		}
	}
	if len(answers) != int(count(decidesQuestion(e))) || len(answers) == 1 && !isDecisionOf(answers[0], e) {
		s.broke(Questions, "a step's answer is not its decision", found("position %d has the cause %v, and the answers %v", e.Position, e.Cause, answers))
	}
}

// lasting copies a message's strings too, which are part of a page that is not kept.
func lasting(m *tesselv1.Message) *tesselv1.Message {
	encoded, _ := m.MarshalVT() // Neither can fail.
	m = new(tesselv1.Message)
	_ = m.UnmarshalVT(encoded)
	return m
}

func isDecisionOf(answer *tesselv1.Message, e *tesselv1.Entry) bool {
	if e.Cause.Command == record.Unwelcome {
		return answer.Answer.Refusal.GetCode() == record.Unwelcome && len(e.Events)+len(answer.Data) == 0
	}
	return answer.Answer.Refusal == nil && len(e.Events) == 1 && bytes.Equal(answer.Data, e.Events[0].Data)
}

// checkEnding is for the entry of an answer or a timeout.
func (s *subject) checkEnding(e *tesselv1.Entry, id string) {
	switch q, ending := s.journal.questions[id], found("position %d takes an answer or a timeout for question %s", e.Position, id); {
	case q == nil:
		s.broke(Questions, "a question was answered that nobody asked", ending)
	case q.endedAt != 0 && len(e.Events) > 0:
		s.broke(Questions, "a question ended twice", q.fact(), found("position %d ends it", q.endedAt), ending)
	case q.endedAt != 0:
	case len(e.Events) != 1:
		s.broke(Questions, "an open question's handler did not run", q.fact(), ending)
	default:
		q.endedAt, q.event, q.timedOut = e.Position, slices.Clone(e.Events[0].Data), e.Cause.From == ""
	}
}

func (s *subject) concludeQuestions() {
	for id, q := range s.journal.questions {
		receiver := s.checker.byID[q.To]
		if !s.checker.audited || receiver == nil || !receiver.journal.complete {
			continue
		}
		answer := receiver.journal.answers[id]
		if q.timedOut {
			answer = new(tesselv1.Message)
		}
		if q.endedAt == 0 {
			s.broke(Questions, "a question never ended", q.fact(), found("the journal ends at position %d", s.journal.position))
		} else if answer == nil || !bytes.Equal(q.event, record.Answered(q.Data, answer.Data, answer.Answer.GetRefusal().GetCode(), q.timedOut)) {
			s.broke(Questions, "a sender heard what its receiver did not answer", q.fact(), found("position %d records %q, and the answer is %v", q.endedAt, q.event, answer))
		}
	}
}
