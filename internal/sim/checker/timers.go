package checker

import (
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

// clockMemory is how long a server may go by what another last said of its clock.
const clockMemory = 5 * time.Second

// timer is one that is set.
type timer struct {
	setAt, content uint64
	step           record.StepID
	due            record.Time
	// askedAt is when that step was meant for, if it is another subject's question that the timer is to answer.
	askedAt record.Time
}

func (c *checker) timerFact(name string, t timer) Fact {
	return c.seen(t.due, "the timer %q, set at position %d, is due", name, t.setAt)
}

func (s *subject) foldTimers(e *tesselv1.Entry) {
	j := &s.journal
	for _, set := range e.Timers {
		delete(j.timers, set.Name)
		if set.Due == nil || set.Question.GetUnanswered() {
			continue
		}
		if j.timers == nil {
			j.timers = map[string]timer{}
		}
		step, _ := record.Tag(set.Data)
		j.timers[strings.Clone(set.Name)] = timer{e.Position, xxhash.Sum64(set.Data), step, record.TimeOf(set.Due.AsTime()), record.AskedAt(set.Name, set.Data)}
	}
}

func (s *subject) checkFiring(e *tesselv1.Entry, event []byte) {
	c, name := s.checker, e.Cause.Timer
	firing, _ := record.ParseFiring(event)
	fact := func() Fact { return c.seen(firing.At, "position %d handles the timer %q", e.Position, name) }
	t, set := s.journal.timers[name]
	if !set || t.content != xxhash.Sum64(firing.Data) {
		s.broke(Timers, "a timer fired that was not set, or had fired, or was replaced", fact())
		return
	}
	delete(s.journal.timers, name)
	early := time.Duration(t.due-firing.At) - c.Skew
	if early <= 0 {
		return
	}
	if s.clocksOff(t.step, firing.At, false) <= 1 && (t.askedAt == 0 || s.clocksOffSince(t.askedAt, firing.At, false) <= 1) {
		s.broke(Timers, "a timer fired early", fact(), c.timerFact(name, t))
	}
}

// clocksOff counts the servers whose clocks a fault had put forward, or either way, between a step and a later time.
func (s *subject) clocksOff(step record.StepID, until record.Time, eitherWay bool) int {
	if st := s.sent(step); st != nil {
		return s.clocksOffSince(st.meant, until, eitherWay)
	}
	return 0
}

func (s *subject) clocksOffSince(since, until record.Time, eitherWay bool) int {
	c := s.checker
	if c.plan == nil {
		return 0
	}
	var servers []string
	for _, f := range c.faults {
		back := int(f.Hit) < len(c.plan.Hits) && c.plan.Hits[f.Hit].Fault.By < 0
		if f.Verb == string(scenario.Clock) && (eitherWay || !back) && f.At.Add(-c.Skew) <= until && since <= f.until.Add(clockMemory+c.Skew) {
			servers = append(servers, f.Targets...)
		}
	}
	var ahead int
	for _, server := range c.plan.Sites[c.plan.SiteOf(s.number)].Servers {
		ahead += int(count(slices.Contains(servers, c.plan.ServerName(server))))
	}
	return ahead
}

func (s *subject) concludeTimers() {
	for name, t := range s.journal.timers {
		if c := s.checker; c.audited && t.due < s.journal.began {
			s.broke(Timers, "a timer never fired", c.timerFact(name, t), found("the journal ends at position %d with it still set", s.journal.position))
		}
	}
}
