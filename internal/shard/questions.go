package shard

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// A question is a message, and a timer of its asker's that is named by its id. Its answer is another message. The question ends in
// the step that uses the timer up, by firing it or by taking the answer and cancelling it. A timer is used up once, so a question ends once.
//
// A receiver that answers later has a timer too, which never fires. Only the step that answers may cancel it.
// Either timer keeps its subject from retiring. turnback.go has what becomes of questions and replies that nobody takes.

// HasQuestions is the first format that has them.
const HasQuestions = 7

// questionIDBytes leaves room for the rest of a timer's name.
const questionIDBytes = 128

// QuestionsAwaitFinish refuses one under an earlier format.
func QuestionsAwaitFinish() *tesselv1.Refusal {
	return refusal.AwaitsFinish("a question", HasQuestions)
}

// IsExchange reports whether a message, which may be nil, is a question or an answer.
func IsExchange(m *tesselv1.Message) bool { return m != nil && (m.Question != nil || m.Answer != nil) }

// IsExchanged is the same for one that was delivered.
func IsExchanged(m *tesselv1.Delivery) bool {
	return m != nil && (m.Question != nil || m.Answer != nil)
}

// Awaits reports whether a timer, which may be nil, is that of the open question which a delivery answers.
func Awaits(set *tesselv1.SetTimer, answer *tesselv1.Delivery) bool {
	q := set.GetTimer().GetQuestion()
	return q != nil && !q.Unanswered && q.Subject == answer.From && q.Id == answer.Answer.GetQuestion() && answer.Answer.GetReturned() == nil
}

// Unanswered is the timer of a subject that is to answer later.
func Unanswered(id, asker, command string, by time.Time) *tesselv1.Timer {
	return &tesselv1.Timer{Name: tesselv1.UnansweredTimer(id), Due: timestamppb.New(by), Command: command, Question: &tesselv1.QuestionTimer{Id: id, Subject: asker, Unanswered: true}}
}

// Ends reports whether a message answers the question that a timer, which may be nil, keeps open.
func Ends(timer *tesselv1.Timer, answer *tesselv1.Message) bool {
	q := timer.GetQuestion()
	return q.GetUnanswered() && q.Id == answer.Answer.Question && q.Subject == answer.To && timer.Command == answer.Answer.Command && answer.Answer.Returned == nil
}

// Fires reports whether a timer's due time is all that it waits for.
func Fires(timer *tesselv1.Timer) bool {
	return timer.GetWhen() == nil && !timer.GetQuestion().GetUnanswered()
}

// checkExchange checks the form of a message that is a question or an answer.
func (a *applying) checkExchange(m *tesselv1.Message) *tesselv1.Refusal {
	switch q, answer := m.Question, m.Answer; {
	case !a.follows(subjectsAsk):
		m.Question, m.Answer = nil, nil // As a replica of that format's release does not see them.
		return nil
	case answer == nil && q.By == nil:
		return invalid("a question needs a time")
	case answer == nil:
		return cmp.Or(checkQuestionID(q.Id), checkTime(q.By))
	case q != nil || m.Command != "" || answer.Refusal != nil && (answer.Returned != nil || len(m.Data) > 0):
		return invalid("an answer has no command, is no question, and has either a reply or a refusal")
	case answer.Origin != nil && answer.Returned == nil:
		return invalid("only a reply that returns names its origin")
	default:
		why := cmp.Or(answer.Refusal, answer.Returned)
		return cmp.Or(checkQuestionID(answer.Question), checkName("a command's name", answer.Command), checkName("a refusal's code", why.GetCode()), checkReason(why.GetReason()))
	}
}

// checkQuestionTimer checks the form of a question's timer.
func (a *applying) checkQuestionTimer(t *tesselv1.Timer) *tesselv1.Refusal {
	q, name := t.Question, t.Question.Id
	if !a.follows(subjectsAsk) {
		t.Question = nil // As above.
		return nil
	}
	if q.Unanswered {
		name = tesselv1.UnansweredTimer(q.Id)
	}
	if t.Name != name || t.When != nil {
		return invalid("timer %q is not that of question %q", t.Name, q.Id)
	}
	return cmp.Or(checkQuestionID(q.Id), checkSubject(q.Subject), checkTrace(q.Trace))
}

// checkQuestionCause takes any cause, or nil.
func (a *applying) checkQuestionCause(c *tesselv1.Cause) *tesselv1.Refusal {
	if c.GetQuestion() == nil {
		return nil
	}
	if !a.follows(subjectsAsk) {
		c.Question = nil // As above.
		return nil
	}
	return checkQuestionID(c.Question.Id)
}

func checkQuestionID(id string) *tesselv1.Refusal {
	return cmp.Or(checkID("a question's id", id), checkSize("a question's id", len(id), questionIDBytes))
}

// touchesQuestions takes a step whose timers are drafted.
func (d *draft) touchesQuestions() bool {
	for _, e := range d.timers.list {
		if e.before.GetTimer().GetQuestion() != nil || e.after.GetTimer().GetQuestion() != nil {
			return true
		}
	}
	return IsExchanged(d.taken.GetMessage()) || d.entry.Cause.GetQuestion() != nil || slices.ContainsFunc(d.entry.Messages, IsExchange)
}

// checkQuestions sees that each question is answered once, and ends once. A tractor may answer whoever asks it, so only this confines its answers.
func (m *Machine) checkQuestions(d *draft) *tesselv1.Refusal {
	var taken *tesselv1.Delivery
	if d.entry.Parked == nil && IsExchanged(d.taken.GetMessage()) {
		taken = d.taken.GetMessage()
	}
	if refused := m.checkEnding(d, taken); refused != nil {
		return refused
	}
	// owed has the questions that the step must answer, by the names of their timers.
	owed, mayPass := map[string]*tesselv1.Timer{}, ""
	if q := taken.GetQuestion(); q != nil {
		owed[tesselv1.UnansweredTimer(q.Id)] = Unanswered(q.Id, taken.From, taken.Command, q.By.AsTime())
		if d.taken.Discard != nil {
			mayPass = tesselv1.UnansweredTimer(q.Id)
		}
	}
	for _, e := range d.timers.list {
		before, after := e.before.GetTimer(), e.after.GetTimer()
		switch was, is := before.GetQuestion().GetUnanswered(), after.GetQuestion().GetUnanswered(); {
		case e.before == e.after:
		case was && after == nil && owed[e.name] == nil:
			owed[e.name] = before
		case is && !was && Ends(after, answerTo(owed[e.name])):
			delete(owed, e.name)
		case was || is:
			return wrongState("only the step that takes a question keeps it open, and only one that answers it ends that")
		}
	}
	for _, message := range d.entry.Messages {
		switch answer := message.Answer; {
		case answer == nil:
		case Ends(owed[tesselv1.UnansweredTimer(answer.Question)], message):
			delete(owed, tesselv1.UnansweredTimer(answer.Question))
		case answer.Returned != nil && taken != nil && bytes.Equal(pb.Encode(message), pb.Encode(cmp.Or(TurnBack(taken, answer.Returned), new(tesselv1.Message)))):
			taken = nil
		default:
			return wrongState("a step may answer only a question that it takes or has kept open, and once")
		}
	}
	if delete(owed, mayPass); len(owed) > 0 {
		return wrongState("a step must answer a question, or keep it open")
	}
	return nil
}

// answerTo has no reply. The timer may be nil.
func answerTo(t *tesselv1.Timer) *tesselv1.Message {
	return &tesselv1.Message{To: t.GetQuestion().GetSubject(), Answer: &tesselv1.Answer{Question: t.GetQuestion().GetId(), Command: t.GetCommand()}}
}

// checkEnding has a step handle an answer as such only while its question is open, and then end that. taken may be nil.
func (m *Machine) checkEnding(d *draft, taken *tesselv1.Delivery) *tesselv1.Refusal {
	var open, ends bool
	if answer := taken.GetAnswer(); answer != nil {
		e := m.schedule.editTimer(d, answer.Question)
		open, ends = Awaits(e.before, taken), e.after == nil || d.taken.Discard != nil
	}
	if open != (d.entry.Cause.GetQuestion().GetPart() == tesselv1.QuestionPart_ANSWER) || open && !ends {
		return wrongState("an answer ends its question if that is open, and otherwise comes late")
	}
	return nil
}

func weighQuestion(set *tesselv1.SetTimer) usage {
	if set.GetTimer().GetQuestion() == nil {
		return usage{}
	}
	return weighTimer(set)
}

// openQuestions is the part of a subject's timers that are questions'.
func (h *head) openQuestions() usage { return usage{h.rare().QuestionItems, h.rare().QuestionBytes} }

// checkRoomApart gives questions a limit of their own. Only a subject that is past that of timers with them needs it.
func (d *draft) checkRoomApart(all, growth usage) *tesselv1.Refusal {
	open, more := d.head.openQuestions(), d.timers.growth(weighQuestion)
	return cmp.Or(
		checkRoom("timers", usage{all.items - open.items, all.bytes - open.bytes}, usage{growth.items - more.items, growth.bytes - more.bytes}, timerLimit),
		checkRoom("open questions", open, more, usage{limits.Questions, limits.QuestionBytes}))
}

func (d *draft) countQuestions() {
	if more := d.timers.growth(weighQuestion); more != (usage{}) {
		d.head.rare().QuestionItems += more.items
		d.head.rare().QuestionBytes += more.bytes
	}
}

// countMisses takes the cause of any step, which may be nil.
func (a *Applied) countMisses(cause *tesselv1.QuestionCause) {
	if part := cause.GetPart(); part == tesselv1.QuestionPart_TIMEOUT {
		a.Timeouts++
	} else if part == tesselv1.QuestionPart_RETURNED_ANSWER {
		a.Returns++
	}
}

// DescribeTimers lists a subject's timers, and its questions apart from them.
func DescribeTimers(d *tesselv1.Description, all func(visit func(*tesselv1.SetTimer) bool)) {
	timers := page{items: describedItems, bytes: limits.PageBytes / 4}
	fits := true
	all(func(set *tesselv1.SetTimer) bool {
		q, list := set.Timer.Question, &d.Asked
		if q == nil {
			fits = fits && gather(&timers, &d.Timers, set)
			return true
		}
		if d.QuestionsCount++; q.Unanswered {
			list = &d.Unanswered
		}
		*list = append(*list, &tesselv1.OpenQuestion{Id: q.Id, Subject: q.Subject, Command: set.Timer.Command, By: set.Timer.Due, Position: set.SetAt})
		return true
	})
	for _, list := range []*[]*tesselv1.OpenQuestion{&d.Asked, &d.Unanswered} {
		slices.SortStableFunc(*list, func(a, b *tesselv1.OpenQuestion) int { return cmp.Compare(a.Position, b.Position) })
		*list = (*list)[:min(len(*list), describedItems)]
	}
}
