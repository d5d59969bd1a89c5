package scenario

import "time"

const (
	// MostDue bounds how far ahead a timer is set, so that it fires while the run settles.
	MostDue      = Settling / 2
	mostMessages = 3
	// A subject has few receivers and few timers, so that order and replacing matter.
	receivers, timerNames = 2, 3
	// One timer in cancelEvery is cancelled, and not set.
	cancelEvery = 8
	// One question in refuseEvery is refused.
	refuseEvery = 4
)

// mailing is the part of a load entry that makes messages and timers.
type mailing struct {
	// Tell, Ask and Timer are shares of the steps.
	Tell, Ask, Timer float64
	// TellTo lists the subjects that may get the messages and questions.
	TellTo []uint32
	Due    Range[time.Duration]
}

func (p *Plan) parseMailing(f fields, to Members) mailing {
	m := mailing{
		Tell: optional(f, "tell", 0, share), Ask: optional(f, "ask", 0, share), Timer: optional(f, "timer", 0, share),
		Due: optional(f, "due", Range[time.Duration]{time.Second, time.Second}, rangeOf(timeSpan)),
	}
	if m.Due.Max > MostDue {
		fail(f.at["due"], "due may be at most %v, so that every timer fires before the run has settled", MostDue)
	}
	to = optional(f, "tell_to", to, p.subjectsOf)
	if m.Tell > 0 || m.Ask > 0 {
		m.TellTo = to.AllSubjects()
	}
	return m
}

// Mail is the messages and the timer of one step.
type Mail struct {
	// Messages is how many it sends to the subject To.
	Messages uint8
	To       uint32
	// Timer, unless 0, numbers the timer that it cancels, or else sets for Due after the step's time.
	Timer  uint8
	Cancel bool
	Due    time.Duration
}

// MailOf gives the mail of one of the stream's steps.
func (s *Stream) MailOf(subject, seq uint32) (m Mail) {
	if s.Tell == 0 && s.Timer == 0 {
		return m
	}
	r := newRandom(s.plan.Seed, forMail, uint64(s.Index), uint64(subject)<<32|uint64(seq))
	if r.unit() < s.Tell {
		m.To, m.Messages = s.receiver(subject, r.next()), uint8(1+r.next()%mostMessages)
	}
	if r.unit() < s.Timer {
		m.Timer, m.Cancel, m.Due = uint8(1+r.next()%timerNames), r.next()%cancelEvery == 0, s.Due.draw(r)
	}
	return m
}

// Question is what one step asks, after its messages. It is zero if that asks nothing.
type Question struct {
	To     uint32
	Within time.Duration
	// Unwelcome says that it is refused.
	Unwelcome bool
}

// QuestionOf gives the question of one of the stream's steps.
func (s *Stream) QuestionOf(subject, seq uint32) Question {
	if s.Ask == 0 {
		return Question{}
	}
	r := newRandom(s.plan.Seed, forMail, uint64(s.Index), uint64(subject)<<32|uint64(seq), 1)
	if r.unit() >= s.Ask {
		return Question{}
	}
	return Question{s.receiver(subject, r.next()), max(s.Due.draw(r), time.Millisecond), r.next()%refuseEvery == 0}
}

func (s *Stream) receiver(subject uint32, draw uint64) uint32 {
	r := newRandom(s.plan.Seed, forMail, uint64(subject), draw%receivers, 0)
	return s.TellTo[r.next()%uint64(len(s.TellTo))]
}
