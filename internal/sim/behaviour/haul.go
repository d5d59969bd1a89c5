package behaviour

import (
	"time"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/internal/sim/record"
)

// haul is the long action that a step may owe beside its work.
type haul struct {
	*tessel.ActionType[state, blob]
	callsOff bool
}

// defineHaul has one that fails ask for its chosen key again, which the site must deny.
func defineHaul(kind *tessel.Kind[state], callsOff bool) (h haul) {
	h.callsOff = callsOff
	h.ActionType = tessel.Action(kind, record.LongAction, func(d *tessel.Decision, _ state, o tessel.Outcome[blob]) {
		if !o.Fulfilled && o.Basis == tessel.ByOutsideReport && o.Key != "" {
			h.Owe(d, o.Payload, tessel.Key(o.Key))
		}
	}).ReportsWithin(record.ReportWithin).OnOverdue(func(d *tessel.Decision, _ state, o tessel.Owed[blob]) { d.Cancel(o.ID) })
	return h
}

// owe has a cancel come at any stage, from before the release until after the end. A tractor makes it with no link too.
func (h haul) owe(d *tessel.Decision, now time.Time, order record.Order) {
	var terms []tessel.OweOption
	if order.Step.Seq%2 == 0 {
		terms = append(terms, tessel.Key(record.LongAction+" "+order.Step.String()))
	}
	if h.callsOff && order.Step.CalledOff() {
		terms = append(terms, tessel.Deadline(now.Add(order.Takes*time.Duration(order.Step.Seq%5)/3)))
	}
	h.Owe(d, order.Marshal(), terms...)
}
