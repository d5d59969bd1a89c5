package host

import (
	"fmt"
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
)

// checkReadable stops a subject that needs newer code, and lists it.
func (a *incarnation) checkReadable(needs kind.Forms) error {
	why := kind.CannotRead(a.kind.code, needs)
	if why == "" {
		return nil
	}
	h := a.table.host
	if !slices.ContainsFunc(needs, (*tesselv1.Form).GetAction) {
		h.lacksEvent.Store(true)
	}
	h.unreadable.Note(a.id, why, a.uptime())
	return refusal.New(refusal.Stopped, "%s cannot read %s: %s", h.self.Name, a.id, why)
}

// stop stops a subject whose code fails to rebuild its state, and lists it.
func (a *incarnation) stop(format string, args ...any) error {
	why := refusal.New(refusal.Stopped, format, args...)
	a.table.host.stopped.Note(a.id, why.Reason, a.uptime())
	return why
}

// noteUnperformed lists a subject whose commitment waits for other code or settings, and arranges to look again.
func (a *incarnation) noteUnperformed(c *tesselv1.Commitment, why string) {
	a.table.host.unperformed.Note(a.id, fmt.Sprintf("%q on %s: %s", c.Promise.Action, a.Self().Name, why), a.uptime())
	a.setAlarm(a.uptime() + unperformedEvery)
}

// noteAshore lists a subject whose commitment waits for a tractor, and arranges to look again.
func (a *incarnation) noteAshore(c *tesselv1.Commitment) {
	a.table.host.ashore.Note(a.id, fmt.Sprintf("%q on %s", c.Promise.Action, a.Self().Name), a.uptime())
	a.setAlarm(a.uptime() + unperformedEvery)
}

// Unreadable counts, by kind, the subjects that the host has lately refused for want of newer code.
func (h *Host) Unreadable() (kinds []*tesselv1.Unreadable) {
	for id, why := range h.unreadable.Reasons(h.clock.Uptime()) {
		parsed, _ := subject.Parse(id)
		kinds = kind.Tally(kinds, &tesselv1.Unreadable{Kind: parsed.Kind, Subjects: 1, Subject: id, Reason: why})
	}
	return kinds
}

// Reconsider takes a tractor's subject off that list, and reports true, unless an event put it there. An action may have been settled since.
func (h *Host) Reconsider(id string) bool {
	if h.lacksEvent.Load() {
		return false
	}
	h.unreadable.Forget(id)
	return true
}
