package dispatch

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/subject"
)

func (d *Dispatcher) noteKinds() {
	for _, member := range d.Roster.View().Heard {
		for _, kind := range member.GetKinds() {
			d.kinds.LoadOrStore(kind, nil)
		}
	}
}

// wasInUse reports whether a subject has a journal, or its kind has had a host.
func (d *Dispatcher) wasInUse(id string, authority *pb.Authority) bool {
	parsed, _ := subject.Parse(id)
	if _, hosted := d.kinds.Load(parsed.Kind); hosted {
		return true
	}
	return authority.GetEpoch() > 0
}

// Stalled counts the subjects that were wanted lately, and have no host for their kind.
func (d *Dispatcher) Stalled() *tesselv1.Stalled {
	stalled := new(tesselv1.Stalled)
	stalled.NotRunning, stalled.NotRunningExample = d.unhosted.Summary(d.Clock.Uptime())
	return stalled
}
