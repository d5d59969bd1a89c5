package actor

import (
	"slices"
	"strings"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/host/calls"
)

// ReportWithin implements decide.Host.
func (a *Subject) ReportWithin(c *tesselv1.Commitment) time.Duration {
	if !a.Kind.HasLongActions {
		return 0
	}
	return a.Kind.Actions[c.Promise.Action].ReportWithin
}

// wasTakenOn reports whether a repeat would only be accepted again, and so for ever.
func wasTakenOn(c *tesselv1.Commitment) bool {
	return commitment.InDoubt.Has(c) && strings.Contains(c.Doubt, calls.TakenOn)
}

// hear takes an outside report that was given on board. It is dropped if the subject is lost first.
func (a *Subject) hear(report *tesselv1.Report) {
	repeats := func(found *finding) bool {
		heard, onBoard := found.evidence.(heardOnBoard)
		return onBoard && found.commitment == report.Commitment && heard.report.GetOutside().State == report.GetOutside().State
	}
	if a.woken = true; !slices.ContainsFunc(a.findings, repeats) {
		a.addFinding(report.Commitment, heardOnBoard{report, a.Format()})
	}
}
