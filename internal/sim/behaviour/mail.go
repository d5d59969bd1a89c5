package behaviour

import (
	"fmt"
	"time"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

// mailBytes is the size of a message's data, and of a timer's.
const mailBytes = record.TagBytes + 8

// mail is a step's messages and timer, as its command carries them.
type mail struct {
	scenario.Mail
	// Meant is by the caller's clock, so a host's wrong clock does not move the timer.
	Meant record.Time
}

func mailOf(step *scenario.Step, meant record.Time) *mail {
	if step.Mail == (scenario.Mail{}) {
		return nil
	}
	return &mail{step.Mail, meant}
}

func questionOf(step *scenario.Step) *scenario.Question {
	if step.Question.Within == 0 {
		return nil
	}
	return new(step.Question)
}

// post has the commands that subjects send to each other and to themselves.
type post struct {
	plan                *scenario.Plan
	message, ring       *tessel.CommandType[blob, tessel.None]
	question, unwelcome *tessel.CommandType[blob, blob]
	answered            *tessel.AnswerHandler[blob, blob]
}

func definePost(kind *tessel.Kind[state], noted *tessel.EventType[blob], plan *scenario.Plan) post {
	return post{
		plan: plan,
		message: tessel.Command(kind, "message", func(d *tessel.Decision, _ state, data blob) error {
			noted.Record(d, data)
			return nil
		}),
		question: tessel.CommandWithReply(kind, record.Question, func(d *tessel.Decision, _ state, data blob) (blob, error) {
			noted.Record(d, data)
			return data, nil
		}),
		unwelcome: tessel.CommandWithReply(kind, record.Unwelcome, func(*tessel.Decision, state, blob) (blob, error) {
			return nil, tessel.Refuse(record.Unwelcome, "as the scenario says")
		}),
		answered: tessel.OnAnswer(kind, "answered", func(d *tessel.Decision, _ state, a tessel.Answer[blob, blob]) {
			noted.Record(d, record.Answered(a.Question, a.Reply, a.Refusal.GetCode(), a.TimedOut))
		}),
		ring: tessel.Command(kind, "ring", func(d *tessel.Decision, _ state, data blob) error {
			// Not d.Now, which a fault may have moved.
			noted.Record(d, record.Firing{Data: data, At: record.TimeOf(time.Now())}.Marshal())
			return nil
		}),
	}
}

func (p post) send(d *tessel.Decision, step record.StepID, m *mail) {
	for i := range int(m.Messages) {
		p.message.Tell(d, p.plan.SubjectID(m.To), record.AppendPayload(nil, step, i, mailBytes))
	}
	switch name := fmt.Sprint("timer", m.Timer); {
	case m.Timer == 0:
	case m.Cancel:
		d.CancelTimer(name)
	default:
		p.ring.Schedule(d, name, time.Unix(0, int64(m.Meant.Add(m.Due))), record.AppendPayload(nil, step, 0, mailBytes))
	}
}

func (p post) ask(d *tessel.Decision, step record.StepID, q *scenario.Question) {
	command := p.question
	if q.Unwelcome {
		command = p.unwelcome
	}
	command.Ask(d, p.plan.SubjectID(q.To), record.AppendPayload(nil, step, 0, mailBytes), p.answered, q.Within)
}
