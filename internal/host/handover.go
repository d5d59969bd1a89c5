package host

import (
	"context"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
)

// departure is a planned move under way.
type departure struct {
	to, reason string
	callers    []chan<- *tesselv1.Refusal
	// wish is the inbox item that asked for the move, if one did.
	wish *tesselv1.InboxItem
}

// HandOver gives a subject up by a planned move, pinning it to a host unless to
// is empty. It returns nil once this host does not hold the subject. Actions
// under way finish and report. If ctx ends first, the move still goes on.
func (h *Host) HandOver(ctx context.Context, id, to, reason string) error {
	if to != "" {
		if err := subject.CheckLabel("host", to); err != nil {
			return refusal.New(refusal.Invalid, "%v", err)
		}
	}
	done := make(chan *tesselv1.Refusal, 1)
	refused := h.table(id).visit(id, func(a *incarnation) {
		if a.leaving == nil {
			a.leaving = &departure{to: to, reason: refusal.Clip(reason)}
		}
		a.leaving.callers = append(a.leaving.callers, done)
	})
	if refused == nil {
		h.table(id).hurry(id)
		select {
		case refused = <-done:
		case <-ctx.Done():
			return ctx.Err()
		case <-h.Ctx.Done():
			return h.Ctx.Err()
		}
	}
	// A host holds no subject of a kind that it does not run.
	if refused == nil || refusal.Is(refused, refusal.NoHost) {
		return nil
	}
	return refused
}

// leave writes the epoch's last entry, once every other step has landed.
func (a *incarnation) leave() {
	a.heldBy.Store(0)
	a.refuseAll(a.moving())
	a.withdrawAll()
	switch {
	case a.inFlight.Len() > 0:
	case a.view == nil || a.epoch == 0:
		a.view = nil
		a.load(true)
	default:
		f := a.draftStep(a.leaving)
		if wish := a.leaving.wish; wish != nil {
			a.draft.Take(wish, nil)
		}
		if a.putOff[a.leaving] == nil {
			a.handBackUnstarted(f)
		}
		a.draft.HandOver(a.leaving.to, a.leaving.reason)
		a.takeOff(f)
		a.discard()
	}
}

// handBackUnstarted leaves the other outcomes to go by reports.
func (a *incarnation) handBackUnstarted(f *flight) {
	a.handBackOrphans()
	unstarted := a.ended.extract(func(at *attempt) bool { return at.report.GetUnstarted() && a.current(at) })
	for at := range unstarted.drain() {
		a.draft.Report(a.view.Commitment(at.commitment.Id), &at.report.Report)
		f.outcomes.push(at)
	}
}

// depart ends the planned move, if there is one.
func (a *incarnation) depart(failure *tesselv1.Refusal) {
	if a.leaving == nil {
		return
	}
	for _, caller := range a.leaving.callers {
		caller <- failure
	}
	a.leaving = nil
}
