package actor

import (
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// A late report that a call had no effect frees its chosen key, or has that sent again. But a check that is under way may have
// closed the key, or found it in use. So the report stands aside until the finding is recorded, and the inbox goes on.

type lateReport struct {
	item *tesselv1.InboxItem
	// After until, neither a refusal nor a move waits for the check.
	until time.Duration
}

// standsAside keeps an item that must wait for a check, and reports whether it did.
func (a *Subject) standsAside(item *tesselv1.InboxItem) bool {
	if item.GetReport() == nil {
		return false
	}
	late := lateReport{item, a.uptime() + findingWait}
	waits := a.awaitsFinding(late)
	if waits {
		a.aside = append(a.aside, late)
	}
	return waits
}

func (a *Subject) awaitsFinding(late lateReport) bool {
	report := late.item.GetReport()
	c, refused := a.view.Commitment(report.Commitment), report.GetSettled().GetState() == tesselv1.CommitmentState_CANCELLED
	switch {
	case !refused && !report.GetUnstarted(), !commitment.InDoubt.Has(c), c.Promise.Key == "", c.Reopened:
		return false
	case a.hasFinding(c.Id):
		return true
	default: // A hand-back loses nothing by waiting longer, since its next release would wait for the check too.
		return a.checking[c.Id] && (!refused || a.stillPatient(late))
	}
}

// stillPatient also arranges to look again.
func (a *Subject) stillPatient(late lateReport) bool {
	patient := a.before(late.until)
	if patient {
		a.setAlarm(late.until)
	}
	return patient
}

// stepAside takes a report that need wait no longer.
func (a *Subject) stepAside() bool {
	i := slices.IndexFunc(a.aside, func(late lateReport) bool { return !a.awaitsFinding(late) })
	if i < 0 {
		return false
	}
	item := a.aside[i].item
	needed, known := a.commitment(item.Needs())
	ready := known && a.mayDecide(pb.TrialInput_INBOX_INPUT, 0)
	if ready {
		a.aside = slices.Delete(a.aside, i, i+1)
		a.resumeTasks()
		a.takeItem(item, needed)
	}
	return ready
}
