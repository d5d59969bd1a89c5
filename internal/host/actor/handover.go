package actor

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// departure is a planned move under way.
type departure struct {
	to, reason string
	callers    []Asker
	// wish is the inbox item that asked for the move, if one did.
	wish *tesselv1.InboxItem
}

func (a *Subject) beginLeaving(move HandOver) {
	if a.leaving == nil {
		a.leaving = &departure{to: move.To, reason: refusal.Clip(move.Reason)}
	}
	a.leaving.callers = append(a.leaving.callers, move.Asker)
}

// leave writes the epoch's last entry, once every other step has its result.
func (a *Subject) leave() {
	a.setHeld(false)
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
		a.propose(f)
		a.discard()
	}
}

// handBackUnstarted leaves the other outcomes to go by reports.
func (a *Subject) handBackUnstarted(f *InFlight) {
	a.handBackOrphans()
	unstarted := a.ended.extract(func(at *attempt) bool { return at.report.GetUnstarted() && a.current(at) })
	for at := range unstarted.drain() {
		a.draft.Report(a.view.Commitment(at.Commitment.Id), &at.report.Report)
		f.outcomes.push(at)
	}
}

// depart ends the planned move, if there is one.
func (a *Subject) depart(failure *tesselv1.Refusal) {
	if a.leaving == nil {
		return
	}
	for _, caller := range a.leaving.callers {
		a.emit(Answer{To: caller, Yes: failure == nil, Why: failure})
	}
	a.leaving = nil
}
