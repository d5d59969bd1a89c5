package tessel

import (
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/subject"
)

// Label gives the subject a label by which listings find it, in place of any of that name. An empty value removes it.
// A label stays when the subject retires. Handlers cannot read it, so keep in the state whatever they need.
//
// The whole decision fails as too_large if it leaves the subject with over 16 labels.
func (d *Decision) Label(name, value string) {
	if label := (&tesselv1.Label{Name: name, Value: value}); d.check(subject.CheckLabels([]*tesselv1.Label{label})) {
		d.out.SetLabel(label)
	}
}

// Due says by when the subject should have gone on, and what it waits for. It replaces an earlier due time, and the zero time clears that.
// Past it the subject is listed as late, until a step sets another or clears it, or the subject retires. No handler runs, as one would for a timer.
func (d *Decision) Due(by time.Time, reason string) {
	due := new(tesselv1.Due)
	if d.check(setTime(&due.By, by)) && due.By != nil {
		due.Reason = reason
	}
	if d.check(subject.CheckDue(due)) {
		d.out.Due = due
	}
}

// ClearDue removes the subject's due time, if it has one.
func (d *Decision) ClearDue() { d.Due(time.Time{}, "") }

// DropsLateMessages declares, to [Define], that messages to the kind's retired subjects are counted and dropped. Without it they are parked for an operator.
func DropsLateMessages() Option {
	return func(h *history) { h.dropsLate = true }
}
