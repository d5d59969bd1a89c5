package actor

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/host/crashguard"
	"github.com/tessel-freight/tessel/internal/host/decide"
)

// Suspect names the input of the handler that the subject's turn is in.
func (a *Subject) Suspect() uint64 { return crashguard.InputSuspect(a.ID, &a.scratch.input) }

// GiveUp ends a turn whose goroutine was lost in a handler. hurried says that the handler may be sound.
func (a *Subject) GiveUp(why *tesselv1.Refusal, hurried bool) Ending {
	a.dropStep(why, hurried)
	return a.endTurn(true)
}

// dropStep takes back the step that was being decided. Its input is decided again, with why in place of the one handler.
func (a *Subject) dropStep(why *tesselv1.Refusal, hurried bool) {
	f, lost := a.scratch.drafted, decide.Lost{Handler: a.draft.Latest(), Why: why, CutShort: hurried}
	a.HandlerFailed(decide.Failure{Handler: a.draft.Handler(), Why: why})
	a.noteReleases(f, a.draft.Step().Released)
	a.undo(f)
	a.holdCancelled(f.cause, a.draft.Cancels())
	a.discard()
	called := f.request != nil && f.cause == any(f.request) // A queued one is still in the inbox.
	if called && hurried {
		// Its handler may be sound, and a failure in the journal would be final.
		a.refuse(f.request, a.noTime())
		return
	}
	a.amendRefusals(f.cause, func(r *refusals) { r.lost = append(r.lost, lost) })
	if called {
		a.redo.push(f.request)
		a.requeue()
	}
}

func (a *Subject) noTime() *tesselv1.Refusal {
	if a.shard.EndingActions.Load() {
		return refusal.New(refusal.Unavailable, "the tractor %s is stopping, and had no time for the handler", a.Self().Name)
	}
	return a.moving()
}
