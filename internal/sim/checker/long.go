package checker

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

const (
	// silenceReason is in the reason for the only doubt that accepted work may have.
	silenceReason = "no report came"
	// siteTimeSlack is how far two sound servers' readings of their site's time may differ.
	siteTimeSlack = 250 * time.Millisecond
	// doubtTime is how long before the audit a report may have been due, with the doubt yet to come.
	doubtTime = 20 * time.Second
)

// reporting is what the journal says of a long action.
type reporting struct {
	long bool
	// acceptedAt is the time of the last acceptance under the present key, or 0.
	acceptedAt            record.Time
	contradicted, strayed bool
}

func (m *commitment) awaitsReport() bool {
	return m.acceptedAt != 0 && m.state == tesselv1.CommitmentState_OPEN
}

// timesAreTrue reports whether the subject's entries bear the true time.
func (s *subject) timesAreTrue() bool {
	return !s.journal.wasOnBoard && !slices.ContainsFunc(s.checker.faults, func(f *fault) bool { return f.Verb == string(scenario.Clock) })
}

// foldReporting comes before fold.
func (s *subject) foldReporting(m *commitment, change *tesselv1.CommitmentChange, e *tesselv1.Entry) (problem string) {
	switch at := record.TimeOf(e.Time.AsTime()); change.Change.(type) {
	case *tesselv1.CommitmentChange_Accept:
		if isFinal(m.state) || m.released == 0 {
			return "is accepted, though it is not released"
		}
		m.state, m.acceptedAt, m.changed = tesselv1.CommitmentState_OPEN, at, e.Position
	case *tesselv1.CommitmentChange_Doubt:
		if m.awaitsReport() && (!strings.Contains(change.GetDoubt(), silenceReason) || at.Add(siteTimeSlack) < m.acceptedAt.Add(record.ReportWithin) && s.timesAreTrue()) {
			return "is put in doubt, though it is accepted and its report is not late"
		}
	case *tesselv1.CommitmentChange_HandBack, *tesselv1.CommitmentChange_Release:
		if m.acceptedAt != 0 {
			return "is to be sent again under a key whose work was accepted"
		}
	case *tesselv1.CommitmentChange_FreshKey:
		m.acceptedAt = 0
	case *tesselv1.CommitmentChange_Contradict:
		m.contradicted = true
	case *tesselv1.CommitmentChange_StrayReport:
		m.strayed = true
	}
	return ""
}

func (s *subject) loadReport(r record.Report) {
	if s.reports == nil {
		s.reports = map[string][]record.Report{}
	}
	s.reports[r.Commitment] = append(s.reports[r.Commitment], r)
}

func endingOf(r record.Report) tesselv1.CommitmentState {
	switch tesselv1.ReportCommitmentRequest_Outcome(r.Outcome) {
	case tesselv1.ReportCommitmentRequest_DONE:
		return tesselv1.CommitmentState_FULFILLED
	case tesselv1.ReportCommitmentRequest_FAILED:
		return tesselv1.CommitmentState_CANCELLED
	default:
		return tesselv1.CommitmentState_OPEN
	}
}

// checkReports compares a commitment with what the outside system said of it, one report after another.
func (s *subject) checkReports(m *commitment) {
	c, reports := s.checker, s.reports[m.id]
	if m.awaitsReport() && c.audited && m.acceptedAt.Add(record.ReportWithin+doubtTime) < s.journal.began && s.timesAreTrue() {
		s.broke(Commitments, "accepted work is not in doubt, though its report is late", m.fact())
	}
	slices.SortStableFunc(reports, func(x, y record.Report) int { return cmp.Compare(x.At, y.At) })
	var first tesselv1.CommitmentState
	for _, r := range reports {
		if !r.Stray && isFinal(endingOf(r)) {
			first = cmp.Or(first, endingOf(r))
		}
		if problem := m.mishandles(r); problem != "" && r.Answered != 0 && r.Answered.Add(c.Skew) < s.journal.began {
			s.broke(Commitments, problem, c.seen(r.At, "the outside system reports %v on commitment %s%s", endingOf(r), m.id, when(r.Refused, ", and is refused")), m.fact())
		}
	}
	if m.basis == tesselv1.Basis_OUTSIDE_REPORT && m.state != first && !c.gaps {
		s.broke(Commitments, "a commitment is settled by another report than the first with its token", m.fact())
	}
}

// mishandles is for a report that was answered before the audit.
func (m *commitment) mishandles(r record.Report) string {
	switch ending := endingOf(r); {
	case r.Stray && !r.Refused:
		return "a report that matches no release was taken"
	case r.Stray:
		return when(!m.strayed, "a report that matches no release is not shown")
	case r.Refused && (!isFinal(m.state) || m.state == ending):
		return "a sound report was refused"
	case isFinal(ending) && !isFinal(m.state):
		return "a report was taken, and settled nothing"
	default:
		return when(isFinal(ending) && ending != m.state && !m.contradicted, "a report that contradicts a settlement is not shown")
	}
}
