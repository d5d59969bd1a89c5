package dispatch

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// notePlacing takes the refusal, which may be nil, for a subject that has work pending.
func (d *Dispatcher) notePlacing(id string, refused *tesselv1.Refusal) {
	if refusal.Is(refused, refusal.NoHost) {
		d.unhosted.Note(id, refused.Reason, d.Clock.Uptime())
	} else {
		d.unhosted.Forget(id)
	}
}

// Stalled counts the subjects that have work pending, and no host for their kind.
func (d *Dispatcher) Stalled() *tesselv1.Stalled {
	stalled := new(tesselv1.Stalled)
	stalled.NotRunning, stalled.NotRunningExample = d.unhosted.Summary(d.Clock.Uptime())
	return stalled
}
