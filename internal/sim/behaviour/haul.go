package behaviour

import (
	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/internal/sim/record"
)

// haul is the long action that a step may owe beside its work.
type haul struct {
	*tessel.ActionType[state, blob]
}

// defineHaul has one that fails ask for its chosen key again, which the site must deny.
func defineHaul(kind *tessel.Kind[state]) (h haul) {
	h.ActionType = tessel.Action(kind, record.LongAction, func(d *tessel.Decision, _ state, o tessel.Outcome[blob]) {
		if !o.Fulfilled && o.Basis == tessel.ByOutsideReport && o.Key != "" {
			h.Owe(d, o.Payload, tessel.Key(o.Key))
		}
	}).ReportsWithin(record.ReportWithin)
	return h
}

func (h haul) owe(d *tessel.Decision, order record.Order) {
	if order.Step.Seq%2 == 0 {
		h.Owe(d, order.Marshal(), tessel.Key(record.LongAction+" "+order.Step.String()))
	} else {
		h.Owe(d, order.Marshal())
	}
}
