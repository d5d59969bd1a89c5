package checker

import (
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/sim/record"
)

// terms say when a commitment's action may start. A step owes those that have some beside its own.
type terms struct {
	after            string
	earliest, latest record.Time
	startsOffline    bool
}

func termsOf(p *tesselv1.Promise) terms {
	t := terms{after: strings.Clone(p.GetAfter()), startsOffline: p.GetStartsOffline()}
	if at := p.GetEarliestStart(); at != nil {
		t.earliest = record.TimeOf(at.AsTime())
	}
	if at := p.GetLatestStart(); at != nil {
		t.latest = record.TimeOf(at.AsTime())
	}
	return t
}

func (t terms) hasTerms() bool { return t != terms{} }

// checkCallOff is for an entry which says that a term can no longer be met.
func (s *subject) checkCallOff(m *commitment, unmet tesselv1.Term, e *tesselv1.Entry) {
	switch prior := s.journal.commitments[m.after]; {
	case unmet == tesselv1.Term_AFTER && prior != nil && prior.state == tesselv1.CommitmentState_CANCELLED:
	case unmet == tesselv1.Term_LATEST_START && m.latest != 0 && (record.TimeOf(e.Time.AsTime()) >= m.latest || s.clocksOff(m.step, never) > 1):
	default:
		s.broke(Commitments, "a commitment was called off, though its terms could still be met", m.fact(), found("position %d gives the term %v", e.Position, unmet))
	}
}

// checkStart comes once every commitment has its action.
func (s *subject) checkStart(m *commitment) {
	c, a := s.checker, m.action
	if a == nil || !m.hasTerms() {
		return
	}
	var problem string
	switch {
	case m.after != "" && !s.wasDoneBy(s.journal.commitments[m.after], a.At):
		problem = "an action started before the one that it follows was fulfilled"
	case s.clocksOff(m.step, a.At) > 1:
	case a.At.Add(c.Skew) < m.earliest:
		problem = "an action started before its earliest start"
	case m.latest != 0 && a.At >= m.latest.Add(c.Skew):
		problem = "an action started after its latest start"
	}
	if problem != "" {
		s.broke(AtMostOnce, problem, c.actionFact(a), m.fact(), found("it follows %q, and may start from %v until %v", m.after, c.offset(m.earliest), c.offset(m.latest)))
	}
}

// wasDoneBy goes by the outside system, since the step in which a tractor saw a commitment fulfilled may have been rejected.
func (s *subject) wasDoneBy(m *commitment, at record.Time) bool {
	switch {
	case m == nil:
		return false
	case m.basis == tesselv1.Basis_RULING && m.state == tesselv1.CommitmentState_FULFILLED, s.checker.gaps:
		return true
	case m.action == nil || m.action.TurnedAway:
		return false
	case m.basis == tesselv1.Basis_REPORT && !m.doubted:
		return m.action.At.Add(m.takes) <= at.Add(s.checker.Skew)
	default: // A check finds an action as soon as it has begun.
		return m.action.At <= at.Add(s.checker.Skew)
	}
}

// noteHalt adds a listed commitment to a set if it starts offline.
func (s *subject) noteHalt(listed *tesselv1.Commitment, known map[string]bool) {
	if !listed.Promise.GetStartsOffline() {
		return
	}
	known[listed.Id] = true
	if basis := listed.Settlement.GetBasis(); basis == tesselv1.Basis_UNSTARTED {
		s.broke(Commitments, "an action that starts offline is listed as never started", found("the list of commitments has %s as %v", listed.Id, basis))
	}
}

// checkHalt is checkAction for an action that needs no saved release, and may be repeated. Its step must have been on a disk.
func (s *subject) checkHalt(a *record.Action, startsOffline map[string]bool) {
	c, m, st := s.checker, s.journal.commitments[a.Commitment], s.sent(a.Step)
	switch listed := startsOffline[a.Commitment]; {
	case m != nil && !m.startsOffline:
		s.broke(AtMostOnce, "an action ran as a halt, though its commitment does not start offline", c.actionFact(a))
	case m != nil && !a.TurnedAway:
		m.action = a
	case m == nil && !listed && c.audited && !c.gaps && (st == nil || !s.lostDisk(st)):
		s.broke(AtMostOnce, "an action started offline, and its step is neither saved nor listed as rejected", c.actionFact(a))
	}
}

func isHalt(a *record.Action) bool { return strings.HasPrefix(a.Key, record.HaltPrefix) }
