package checker

import (
	"cmp"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/sim/record"
)

// stopTime is how long before the audit work may have been both cancelled and accepted, with its stop yet to be answered.
const stopTime = 30 * time.Second

// stopping is what the journal says of a commitment's stop.
type stopping struct {
	// cancelledAt is the time of the entry that marked it, and dueAt that of the first which left it accepted too. Either may be 0.
	cancelledAt, dueAt record.Time
	// releases has the position of each.
	releases []uint64
	// calledOff says that it has missed its deadline, at which its subject cancels it, and answered that an entry records an answer.
	calledOff, answered bool
}

// foldStopping comes after foldReporting, and before fold.
func (s *subject) foldStopping(m *commitment, change *tesselv1.CommitmentChange, e *tesselv1.Entry) (problem string) {
	if plan := s.checker.plan; plan == nil || !plan.Stops {
		return ""
	}
	at := record.TimeOf(e.Time.AsTime())
	switch change.Change.(type) {
	case *tesselv1.CommitmentChange_Release:
		m.releases = append(m.releases, e.Position)
	case *tesselv1.CommitmentChange_Overdue:
		m.calledOff = true
	case *tesselv1.CommitmentChange_CancelRequested:
		m.cancelledAt = cmp.Or(m.cancelledAt, at)
	case *tesselv1.CommitmentChange_Stop:
		if m.cancelledAt == 0 || isFinal(m.state) {
			return "has a stop, though it is not waiting for the end of a cancel"
		}
		m.answered = m.answered || change.GetStop().GetAnswer() != tesselv1.Stop_UNANSWERED
	}
	if m.cancelledAt != 0 && m.acceptedAt != 0 {
		m.dueAt = cmp.Or(m.dueAt, at)
	}
	return ""
}

func (s *subject) loadStop(stop record.Stop) {
	if s.stops == nil {
		s.stops = map[string][]record.Stop{}
	}
	s.stops[stop.Commitment] = append(s.stops[stop.Commitment], stop)
}

// checkStops compares a commitment with the stops that the outside system got. That none settles it follows from checkOutcome and checkReports.
func (s *subject) checkStops(m *commitment) {
	c, stops := s.checker, s.stops[m.id]
	for _, stop := range stops {
		if problem := s.wrongWithStop(m, stop); problem != "" && stop.At.Add(c.Skew) < s.journal.began {
			s.broke(Commitments, problem, c.seen(stop.At, "the outside system is told to stop commitment %s, under key %q and the release at position %d", m.id, stop.Key, stop.Released), m.fact())
		}
	}
	if c.gaps {
		return
	}
	if m.answered && !slices.ContainsFunc(stops, func(stop record.Stop) bool { return stop.Answered }) {
		s.broke(Commitments, "a stop is recorded as answered, which the outside system never did", m.fact())
	}
	reached := func(stop record.Stop) bool { return stop.Answered && m.action != nil && stop.At >= m.action.At }
	waited := m.dueAt != 0 && m.dueAt.Add(stopTime) < s.journal.began
	if waited && !isFinal(m.state) && c.audited && !slices.ContainsFunc(stops, reached) {
		s.broke(Commitments, "cancelled work was accepted, and was not told to stop until it answered", m.fact(), found("the outside system got %d stops for it", len(stops)))
	}
}

// wrongWithStop allows for a tractor's cancel, which stops work before it is saved, and may then be rejected.
func (s *subject) wrongWithStop(m *commitment, stop record.Stop) string {
	_, oldKey := m.oldKeys[stop.Key]
	switch onBoard := s.journal.wasOnBoard; {
	case !slices.Contains(m.releases, stop.Released) || stop.Step != m.step || stop.Key != m.key && !oldKey:
		return "a stop names no release of its commitment"
	case m.cancelledAt == 0 && (!onBoard || !m.step.CalledOff()):
		return "work was told to stop, though nobody cancelled it"
	default:
		return when(stop.At.Add(siteTimeSlack+s.checker.Skew) < m.cancelledAt && s.timesAreTrue(), "work was told to stop before it was cancelled")
	}
}
