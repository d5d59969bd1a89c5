package host

import (
	"slices"
	"strings"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/kind"
)

// ReportWithin implements decide.Host.
func (a *incarnation) ReportWithin(c *tesselv1.Commitment) time.Duration {
	if !a.kind.HasLongActions {
		return 0
	}
	return a.kind.Actions[c.Promise.Action].ReportWithin
}

// accepts reports whether a call or a check has found the outside system at work. That needs a release whose token it was given.
func accepts(c *tesselv1.Commitment, result kind.Result) bool {
	return result.Ending == kind.Accepted && c.ReportWithinMs > 0
}

// takenOn begins the doubt of an action that was accepted though it is not long. Journals have these words, so they must not change.
const takenOn = "the outside system has taken the work on, and has no way to report its end: "

// wasTakenOn reports whether a repeat would only be accepted again, and so for ever.
func wasTakenOn(c *tesselv1.Commitment) bool {
	return commitment.InDoubt.Has(c) && strings.Contains(c.Doubt, takenOn)
}

// Hear has a tractor's subject record an outside report that was given on board. It is dropped if the subject is lost first.
func (h *Host) Hear(subject string, report *tesselv1.Report) {
	_ = h.table(subject).visit(subject, func(a *incarnation) {
		repeats := func(found *finding) bool {
			heard, onBoard := found.evidence.(heardOnBoard)
			return onBoard && found.commitment == report.Commitment && heard.report.GetOutside().State == report.GetOutside().State
		}
		if a.woken = true; !slices.ContainsFunc(a.findings, repeats) {
			a.addFinding(report.Commitment, heardOnBoard{report, a.Format()})
		}
	})
}
