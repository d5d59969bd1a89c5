package checker

import (
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// message is one that a journal sent or applied.
type message struct {
	// sentAt is the position in the sender's journal, and appliedAt that in the receiver's.
	sentAt, appliedAt, content uint64
}

func (m message) is(other message) bool {
	return m.sentAt == other.sentAt && m.content == other.content
}

func file(by *map[string][]message, subject string, m message) {
	if *by == nil {
		*by = map[string][]message{}
	}
	subject = strings.Clone(subject) // It is part of a page that is not kept.
	(*by)[subject] = append((*by)[subject], m)
}

// checkMail compares a step's entry with the messages and the timer that its scenario gives it.
func (s *subject) checkMail(w *written) {
	plan := s.checker.plan
	if plan == nil || int(w.id.Stream) >= len(plan.Streams) {
		return
	}
	mail := plan.Streams[w.id.Stream].MailOf(w.id.Subject, w.id.Seq)
	astray := func(m *tesselv1.Message) bool { return m.To != s.checker.subjects[mail.To].id }
	if len(w.Messages) != int(mail.Messages) || slices.ContainsFunc(w.Messages, astray) {
		s.broke(Messages, "a step was saved with other messages than it sent", w.fact(),
			found("it has %d message(s), and should have %d for %s", len(w.Messages), mail.Messages, s.checker.subjects[mail.To].id))
	}
	timers := slices.DeleteFunc(slices.Clone(w.Timers), func(t *tesselv1.Timer) bool { return t.Question != nil })
	if len(timers) != int(count(mail.Timer != 0)) || mail.Timer != 0 && mail.Cancel != (timers[0].Due == nil) {
		s.broke(Timers, "a step was saved with another timer than it set", w.fact(), found("it has the timers %v", w.Timers))
	}
}

// checkCaused is for the entry of a message or a timer. Only an event shows that its handler ran.
func (s *subject) checkCaused(e *tesselv1.Entry) {
	q := e.Cause.Question
	if q != nil && e.Cause.From != "" {
		file(&s.journal.heard, e.Cause.From, message{e.Cause.FromPosition, e.Position, exchangeContent(q.Id, q.Part)})
	}
	for _, event := range e.Events {
		s.journal.tally.Add(event.Data)
		if e.Cause.From == "" {
			s.checkFiring(e, event.Data)
		} else if q == nil {
			file(&s.journal.heard, e.Cause.From, message{e.Cause.FromPosition, e.Position, xxhash.Sum64(event.Data)})
		}
	}
}

func (s *subject) foldMessages(e *tesselv1.Entry) {
	for _, m := range e.Messages {
		file(&s.journal.told, m.To, message{sentAt: e.Position, content: contentOf(m)})
	}
}

// concludeMessages judges each pair of subjects once: at its sender if that sent anything, or else at its receiver.
func (s *subject) concludeMessages() {
	c := s.checker
	if !c.audited {
		return
	}
	for id, told := range s.journal.told {
		if receiver := c.byID[id]; receiver != nil && receiver.journal.complete {
			receiver.compareMessages(s.id, told)
		}
	}
	for id := range s.journal.heard {
		if sender := c.byID[id]; sender == nil || sender.journal.complete && sender.journal.told[s.id] == nil {
			s.compareMessages(id, nil)
		}
	}
}

// compareMessages reports the first place at which the subject departs from what a sender told it.
func (s *subject) compareMessages(sender string, told []message) {
	heard, agreed := s.journal.heard[sender], 0
	for agreed < min(len(told), len(heard)) && told[agreed].is(heard[agreed]) {
		agreed++
	}
	sending := func(m message) Fact { return found("%s sends a message at position %d", sender, m.sentAt) }
	applying := func(m message) Fact {
		return found("position %d applies a message from position %d of %s", m.appliedAt, m.sentAt, sender)
	}
	switch told, earlier, rest := told[agreed:], heard[:agreed], heard[agreed:]; {
	case len(rest) > 0 && slices.ContainsFunc(earlier, rest[0].is):
		s.broke(Messages, "a message was applied twice", applying(earlier[slices.IndexFunc(earlier, rest[0].is)]), applying(rest[0]))
	case len(rest) > 0 && !slices.ContainsFunc(told, rest[0].is):
		s.broke(Messages, "a message was applied that nobody sent", applying(rest[0]))
	case len(told) == 0:
	case slices.ContainsFunc(rest, told[0].is):
		s.broke(Messages, "messages were applied out of their sender's order", applying(rest[0]), applying(rest[slices.IndexFunc(rest, told[0].is)]))
	default:
		s.broke(Messages, "a message was never applied", sending(told[0]), found("the receiver's journal ends at position %d without it", s.journal.position))
	}
}
