package checker

import (
	"bytes"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/sim/record"
)

// Questions, answers and returned replies are messages, so messages.go sees that each is taken once and in order. This judges what is made of them.

// question is one that a journal asked or took.
type question struct {
	// with is the other subject.
	with string
	// endedAt is the entry that ends it for its asker, or that answers it.
	at, endedAt uint64
	// data is the question's, for its asker. For its receiver it is the reply.
	data []byte
	// refusal is the code of the receiver's.
	refusal string
	// heard has the events of the steps that took its answer, or its returned reply. An answer in time is first.
	inTime   bool
	heard    [][]byte
	sentBack int
}

func (q *question) fact(id string) Fact {
	return found("position %d has question %s, with %s", q.at, id, q.with)
}

func enter(by *map[string]*question, id, with string, at uint64) *question {
	if *by == nil {
		*by = map[string]*question{}
	}
	q := &question{with: strings.Clone(with), at: at}
	(*by)[strings.Clone(id)] = q
	return q
}

// exchangeContent stands for the data of a question or an answer, which a step that refuses it does not record.
func exchangeContent(id string, part tesselv1.QuestionPart) uint64 {
	if part == tesselv1.QuestionPart_LATE_ANSWER {
		part = tesselv1.QuestionPart_ANSWER
	}
	return xxhash.Sum64String(id) + uint64(part)
}

func contentOf(m *tesselv1.Message) uint64 {
	switch {
	case m.Question != nil:
		return exchangeContent(m.Question.Id, tesselv1.QuestionPart_QUESTION)
	case m.Answer.GetReturned() != nil:
		return exchangeContent(m.Answer.Question, tesselv1.QuestionPart_RETURNED_ANSWER)
	case m.Answer != nil:
		return exchangeContent(m.Answer.Question, tesselv1.QuestionPart_ANSWER)
	}
	return xxhash.Sum64(m.Data)
}

func (s *subject) foldQuestions(e *tesselv1.Entry) {
	j := &s.journal
	if e.Cause.GetQuestion() != nil {
		s.checkQuestionStep(e, e.Cause.Question.Id, e.Cause.Question.Part)
	}
	for _, m := range e.Messages {
		answering := func() Fact {
			return found("position %d answers question %s of %s", e.Position, m.Answer.Question, m.To)
		}
		switch taken := j.taken[m.Answer.GetQuestion()]; {
		case m.Question != nil:
			enter(&j.asked, m.Question.Id, m.To, e.Position).data = bytes.Clone(m.Data)
		case m.Answer == nil:
		case m.Answer.Returned != nil:
			if asked := j.asked[m.Answer.Question]; asked != nil {
				asked.sentBack++
			}
		case taken == nil || taken.with != m.To:
			s.broke(Questions, "a question was answered that nobody asked", answering())
		case taken.endedAt != 0:
			s.broke(Questions, "a question was answered twice", found("position %d answers it", taken.endedAt), answering())
		default:
			taken.endedAt, taken.data, taken.refusal = e.Position, bytes.Clone(m.Data), strings.Clone(m.Answer.Refusal.GetCode())
		}
	}
}

// checkQuestionStep goes by events, since only those show that a handler ran.
func (s *subject) checkQuestionStep(e *tesselv1.Entry, id string, part tesselv1.QuestionPart) {
	j, q := &s.journal, s.journal.asked[id]
	step := func() Fact { return found("position %d takes the %v of question %s", e.Position, part, id) }
	ends := part == tesselv1.QuestionPart_ANSWER || part == tesselv1.QuestionPart_TIMEOUT
	if part == tesselv1.QuestionPart_RETURNED_ANSWER {
		q = j.taken[id]
	}
	switch {
	case part == tesselv1.QuestionPart_QUESTION:
		enter(&j.taken, id, e.Cause.From, e.Position)
		return
	case q == nil:
		s.broke(Questions, "a question was answered that nobody asked", step())
		return
	case ends && q.endedAt != 0:
		q.inTime = q.inTime || part == tesselv1.QuestionPart_ANSWER
		s.broke(Questions, "a question ended twice", q.fact(id), found("position %d ends it", q.endedAt), step())
	case ends && len(e.Events) != 1:
		s.broke(Questions, "a question ended without its handler", q.fact(id), step())
	case ends:
		q.endedAt, q.inTime = e.Position, part == tesselv1.QuestionPart_ANSWER
	case q.endedAt == 0:
		s.broke(Questions, "the answer to an open question was taken for late", q.fact(id), step())
	}
	for _, event := range e.Events {
		if part != tesselv1.QuestionPart_TIMEOUT {
			q.heard = append(q.heard, bytes.Clone(event.Data))
		}
	}
}

func (s *subject) concludeQuestions() {
	c, j := s.checker, &s.journal
	if !c.audited {
		return
	}
	end := found("the journal ends at position %d", j.position)
	for id, q := range j.taken {
		if q.endedAt == 0 {
			s.broke(Questions, "a question was never answered", q.fact(id), end)
		}
	}
	for id, q := range j.asked {
		if q.endedAt == 0 {
			s.broke(Questions, "a question never ended", q.fact(id), end)
		} else if receiver := c.byID[q.with]; receiver != nil && receiver.journal.complete && receiver.journal.taken[id] != nil {
			s.compareAnswer(id, q, receiver.journal.taken[id])
		}
	}
}

// compareAnswer demands that a reply reached just one handler, as it was given.
func (s *subject) compareAnswer(id string, asked, taken *question) {
	want, handlers := taken.data, slices.Concat(asked.heard, taken.heard)
	if asked.inTime {
		want = record.Heard(asked.data, taken.data, taken.refusal)
	}
	history := []Fact{asked.fact(id), found("position %d of that one replies %x, or refuses as %q", taken.endedAt, taken.data, taken.refusal)}
	switch replied := taken.refusal == ""; {
	case taken.endedAt == 0:
	case replied && !bytes.Equal(taken.data, record.ReplyTo(asked.data)):
		s.broke(Questions, "a reply is not that to its question", history...)
	case len(handlers) > 1 || asked.sentBack > 0 && (!replied || len(asked.heard) > 0):
		s.broke(Questions, "an answer reached two handlers", history...)
	case len(handlers) == 0 && replied:
		s.broke(Questions, "a reply reached no handler", history...)
	case len(handlers) == 1 && !bytes.Equal(handlers[0], want):
		s.broke(Questions, "a handler heard what was not answered", append(history, found("it recorded %x", handlers[0]))...)
	}
}
