package host

import (
	"fmt"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/subject"
)

// noteUnperformed lists a subject whose commitment waits for other code or settings, and arranges to look again.
func (a *incarnation) noteUnperformed(c *tesselv1.Commitment, why string) {
	a.table.Unperformed.Note(a.id, fmt.Sprintf("%q on %s: %s", c.Promise.Action, a.Self().Name, why), a.uptime())
	a.setAlarm(a.uptime() + unperformedEvery)
}

// noteAshore lists a subject whose commitment waits for a tractor, and arranges to look again.
func (a *incarnation) noteAshore(c *tesselv1.Commitment) {
	a.table.Ashore.Note(a.id, fmt.Sprintf("%q on %s", c.Promise.Action, a.Self().Name), a.uptime())
	a.setAlarm(a.uptime() + unperformedEvery)
}

// Unreadable counts, by kind, the subjects that the host has lately refused for want of newer code.
func (h *Host) Unreadable() (kinds []*tesselv1.Unreadable) {
	for id, why := range h.Unreadables.Reasons(h.Clock.Uptime()) {
		parsed, _ := subject.Parse(id)
		kinds = kind.Tally(kinds, &tesselv1.Unreadable{Kind: parsed.Kind, Subjects: 1, Subject: id, Reason: why})
	}
	return kinds
}

// Reconsider takes a tractor's subject off that list, and reports true, unless an event put it there. An action may have been settled since.
func (h *Host) Reconsider(id string) bool {
	if h.LacksEvent.Load() {
		return false
	}
	h.Unreadables.Forget(id)
	return true
}
