package decide

import (
	"cmp"
	"errors"
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/shard"
)

// These are a holder's part in questions. shard/questions.go says how they are kept.

// exchanged decides a message that is a question or an answer. One that no handler takes is turned back, unless it is parked.
func (d *Draft) exchanged(message *tesselv1.Delivery, discard *tesselv1.Refusal) {
	entry, in := &d.step.Entry, kind.Input{From: message.From}
	var open *tesselv1.SetTimer
	if asked := message.Question; asked != nil {
		in.Command, in.Data = message.Command, message.Data
		in.Question = &kind.Question{Part: tesselv1.QuestionPart_QUESTION, ID: asked.Id, Command: message.Command, By: asked.By.AsTime()}
	} else {
		answer := message.Answer
		in.Question = &kind.Question{
			Part: tesselv1.QuestionPart_LATE_ANSWER, ID: answer.Question, Command: answer.Command, Reply: message.Data, Refusal: answer.Refusal, Returned: answer.Returned,
		}
		if set := d.view.timers[answer.Question]; answer.Returned != nil {
			in.Question.Part = tesselv1.QuestionPart_RETURNED_ANSWER
		} else if shard.Awaits(set, message) {
			in.Question.Part, in.Data = tesselv1.QuestionPart_ANSWER, set.Timer.Data
			if discard == nil { // Otherwise the timeout is still to come.
				open = set
				d.view.dropTimer(set.Timer.Name)
				d.echo(shard.EchoIn(set))
			}
		}
	}
	q := in.Question
	q.Subject = message.From
	d.command(in, &tesselv1.Cause{Command: q.Command, From: message.From, FromPosition: message.Position, Question: &tesselv1.QuestionCause{Id: q.ID, Part: q.Part}}, discard)
	if open != nil && entry.Parked != nil {
		d.view.putTimer(open)
	} else if open != nil {
		entry.Timers = slices.Insert(entry.Timers, 0, &tesselv1.Timer{Name: open.Timer.Name})
	}
	// A discard has no handler that could be parked until there is room.
	if why := entry.Request.GetRefusal(); why != nil && (discard == nil || !message.MayRepeat && !d.host.OutboxFull()) {
		if back := shard.TurnBack(message, why); back != nil {
			entry.Messages = append(entry.Messages, back)
		}
	}
}

// timedOut makes a timer's input and cause those of the question that it stands for.
func timedOut(timer *tesselv1.Timer, in *kind.Input, cause *tesselv1.Cause) {
	in.Command, in.Question = "", &kind.Question{Part: tesselv1.QuestionPart_TIMEOUT, ID: timer.Question.Id, Subject: timer.Question.Subject, Command: timer.Command}
	cause.Question = &tesselv1.QuestionCause{Id: timer.Question.Id, Part: tesselv1.QuestionPart_TIMEOUT}
}

// completeQuestions adds to a decision what follows from it: the reply to the question that it decides or else its timer,
// and the end of each timer whose question it answers. own says that the refusal is the question's answer.
func (d *Draft) completeQuestions(out *kind.Output) (_ *tesselv1.Refusal, own bool) {
	if err := d.checkQuestionTimers(out.Timers); err != nil {
		return refusal.New(refusal.HandlerFailed, "%v", err), false
	}
	var kept *tesselv1.Timer
	if q := d.in.Question; q.Asks() && out.AnswersLater {
		kept = shard.Unanswered(q.ID, q.Subject, q.Command, q.By)
	}
	var answered map[string]bool
	for _, message := range out.Messages {
		if message.Question != nil && d.host.Format() < shard.HasQuestions {
			return shard.QuestionsAwaitFinish(), false
		} else if message.Answer == nil {
			continue
		}
		switch name := tesselv1.UnansweredTimer(message.Answer.Question); {
		case answered[name]:
			return refusal.New(refusal.HandlerFailed, "question %q is answered twice", message.Answer.Question), false
		case shard.Ends(kept, message):
			kept = nil
		case shard.Ends(d.view.timers[name].GetTimer(), message):
			out.Timers = append(out.Timers, &tesselv1.Timer{Name: name})
		default:
			return refusal.New(refusal.HandlerFailed, "%s has no unanswered question %q from %q", d.view.subject, message.Answer.Question, message.To), false
		}
		if answered == nil {
			answered = map[string]bool{}
		}
		answered[tesselv1.UnansweredTimer(message.Answer.Question)] = true
	}
	if q := d.in.Question; q.Asks() && !out.AnswersLater {
		out.Answer(q.ID, q.Subject, q.Command, out.Reply, nil)
		out.Reply = nil
	}
	if d.in.Question.Asks() && d.host.Format() < shard.HasQuestions { // It has yet to hear of the finish.
		return refusal.New(refusal.Unavailable, "%s", shard.QuestionsAwaitFinish().Reason), false
	}
	if kept == nil {
		return nil, false
	}
	if d.view.timers[kept.Name] != nil {
		return refusal.New(refusal.Invalid, "%s has yet to answer an earlier question with the id %q", d.view.subject, kept.Question.Id), true
	}
	out.Timers = append(out.Timers, kept)
	_, questions := d.timersAfter(out.Timers)
	return d.checkQuestionRoom(questions), true
}

// checkQuestionTimers lets a handler cancel the timer of a question that it has asked, and do nothing else to a question's.
func (d *Draft) checkQuestionTimers(timers []*tesselv1.Timer) error {
	if d.view.questions.count == 0 {
		return nil
	}
	for _, timer := range timers {
		if q := d.view.timers[timer.GetName()].GetTimer().GetQuestion(); q != nil && (q.Unanswered || timer.Due != nil) {
			return kind.NamesAQuestion(timer.Name)
		}
	}
	return nil
}

// checkQuestionRoom takes the questions that a step leaves open.
func (d *Draft) checkQuestionRoom(open amount) *tesselv1.Refusal {
	if open.count <= limits.Questions && open.bytes <= limits.QuestionBytes {
		return nil
	}
	code := refusal.Overloaded // It can be tried again once some have ended.
	if open.count-d.view.questions.count > limits.Questions {
		code = refusal.TooLarge
	}
	return refusal.New(code, "the step leaves %s with %d open questions of %d bytes; the limits are %d and %d",
		d.view.subject, open.count, open.bytes, limits.Questions, limits.QuestionBytes)
}

// checkAnswer is for a message that is one.
func checkAnswer(answer *tesselv1.Answer) (err error) {
	if answer.Refusal != nil {
		given := refusal.New(refusal.Code(answer.Refusal.Code), "%s", answer.Refusal.Reason) // This says whether the code is retryable.
		if final := kind.FinalRefusal(given); final != given {
			return errors.New(final.Reason)
		}
		err = subject.CheckName("a refusal's code", answer.Refusal.Code)
	}
	return cmp.Or(err, subject.CheckName("command", answer.Command))
}
