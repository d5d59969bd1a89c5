package decide

import (
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// A step may run many handlers, since each may cancel commitments. If the step is lost, to a hang or to its shard's
// refusal, it is decided again. Only the handler at fault may fail then, or it would undo the cancel that led to it.

// Handler names one of a step's handlers, alike at each try. Its zero value names none.
type Handler struct {
	sort       handlerSort
	commitment string
}

type handlerSort uint8

const (
	ofCommand handlerSort = iota + 1
	ofOverdue
	ofOutcome
)

func overdueOf(id string) Handler { return Handler{ofOverdue, id} }

// Lost is a handler that did not return in an earlier try of a step.
type Lost struct {
	Handler Handler
	Why     *tesselv1.Refusal
	// CutShort means that it may be sound, and that there is no time for it or for those after it.
	CutShort bool
}

var errAfterLost = refusal.New(refusal.Unavailable, "it was put off, since other handlers of its step did not return")

// Veto runs no handler in this step, and stands as their failure. It is the way past an input whose step the shard refuses.
func (d *Draft) Veto(why *tesselv1.Refusal) { d.veto = why }

// Blame names the handler, or none, that is the cause of the veto. A settlement ends the tries of an overdue
// handler that is blamed. Any other that the veto skips is put off, and runs before its outcome handler.
func (d *Draft) Blame(h Handler) { d.blamed = h }

// Spare names the handler, or none, that runs in spite of the veto.
func (d *Draft) Spare(h Handler) { d.spared = h }

// Skip has some handlers fail without being run.
func (d *Draft) Skip(lost []Lost) { d.lost = lost }

// BarRetirement fails each handler that retires, unless why is nil.
func (d *Draft) BarRetirement(why *tesselv1.Refusal) { d.cannotRetire = why }

// Latest is the handler that the draft last came to.
func (d *Draft) Latest() Handler {
	switch {
	case d.in.Overdue != nil:
		return overdueOf(d.in.Overdue.Id)
	case d.in.Settled == nil:
		return Handler{sort: ofCommand}
	case d.in.Settled.OpenedAt == d.step.Entry.Position:
		return Handler{sort: ofOutcome} // It has another id at each try.
	default:
		return Handler{ofOutcome, d.in.Settled.Id}
	}
}

// WorthSparing is the step's first handler, or none if a refusal of the step leaves no doubt about it.
// An overdue handler always has that doubt, since blame may end its tries.
func (d *Draft) WorthSparing() Handler {
	if d.first == d.Latest() && d.first.sort != ofOverdue {
		return Handler{}
	}
	return d.first
}

// vetoed reports whether the handler for d.in may not run.
func (d *Draft) vetoed() bool { return d.veto != nil && d.Latest() != d.spared }

// putsOffOverdue reports whether the veto skips a commitment's overdue handler through no fault of that.
func (d *Draft) putsOffOverdue(id string) bool {
	return d.veto != nil && d.blamed != overdueOf(id) && d.spared != overdueOf(id)
}

// standIn returns the failure that takes the place of the handler for d.in, or nil if that is to run.
func (d *Draft) standIn() *tesselv1.Refusal {
	i := slices.IndexFunc(d.lost, func(l Lost) bool { return l.Handler == d.Latest() })
	switch {
	case i < 0 && d.vetoed():
		return final(d.veto)
	case i < 0:
		return nil
	case d.lost[i].CutShort:
		d.veto, d.spared = d.lost[i].Why, Handler{}
	case i > 0: // The rest may well hang too, and the step would wait for each.
		d.veto, d.blamed = errAfterLost, d.Latest()
	}
	return final(d.lost[i].Why)
}
