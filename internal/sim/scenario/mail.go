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
)

// mailing is the part of a load entry that makes messages and timers.
type mailing struct {
	// Tell and Timer are shares of the steps.
	Tell, Timer float64
	// TellTo lists the subjects that may get the messages.
	TellTo []uint32
	Due    Range[time.Duration]
}

func (p *Plan) parseMailing(f fields, to Members) mailing {
	m := mailing{
		Tell: optional(f, "tell", 0, share), Timer: optional(f, "timer", 0, share),
		Due: optional(f, "due", Range[time.Duration]{time.Second, time.Second}, rangeOf(timeSpan)),
	}
	if m.Due.Max > MostDue {
		fail(f.at["due"], "due may be at most %v, so that every timer fires before the run has settled", MostDue)
	}
	to = optional(f, "tell_to", to, p.subjectsOf)
	if m.Tell > 0 {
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
		receiver := newRandom(s.plan.Seed, forMail, uint64(subject), r.next()%receivers, 0)
		m.Messages, m.To = uint8(1+r.next()%mostMessages), s.TellTo[receiver.next()%uint64(len(s.TellTo))]
	}
	if r.unit() < s.Timer {
		m.Timer, m.Cancel, m.Due = uint8(1+r.next()%timerNames), r.next()%cancelEvery == 0, s.Due.draw(r)
	}
	return m
}
