package behaviour

import (
	"fmt"
	"time"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

// mailBytes is the size of a message's data, and of a timer's.
const mailBytes = record.MailBytes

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

// post has the commands that subjects send to each other and to themselves.
type post struct {
	plan          *scenario.Plan
	message, ring *tessel.CommandType[blob, tessel.None]
	// desk is nil unless the plan has questions.
	desk *desk
}

func definePost(kind *tessel.Kind[state], noted *tessel.EventType[blob], plan *scenario.Plan) post {
	p := post{
		plan: plan,
		message: tessel.Command(kind, "message", func(d *tessel.Decision, _ state, data blob) error {
			noted.Record(d, data)
			return nil
		}),
		ring: tessel.Command(kind, "ring", func(d *tessel.Decision, _ state, data blob) error {
			noted.Record(d, firing(data))
			return nil
		}),
	}
	if plan.Questions {
		p.desk = defineDesk(kind, noted)
	}
	return p
}

// firing does not go by d.Now, which a fault may have moved.
func firing(data blob) blob {
	return record.Firing{Data: data, At: record.TimeOf(time.Now())}.Marshal()
}

func (p post) send(d *tessel.Decision, step record.StepID, m *mail) {
	for i := range int(m.Messages) {
		if to, data := p.plan.SubjectID(m.To), record.AppendPayload(nil, step, i, mailBytes); p.desk == nil || !p.desk.ask(d, to, data, m.Meant) {
			p.message.Tell(d, to, data)
		}
	}
	switch name := fmt.Sprint("timer", m.Timer); {
	case m.Timer == 0:
	case m.Cancel:
		d.CancelTimer(name)
	default:
		p.ring.Schedule(d, name, time.Unix(0, int64(m.Meant.Add(m.Due))), record.AppendPayload(nil, step, 0, mailBytes))
	}
}
