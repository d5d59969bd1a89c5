package host

import (
	"time"

	"github.com/tessel-freight/tessel/internal/host/actor"
)

// All of this file runs under the runner's lock.

// schedule makes sure that a turn of the subject starts after now. Until then, mail may be left with it.
func (t *runner) schedule(a *resident) {
	a.stirred, t.now = true, time.Time{}
	if !a.scheduled {
		t.engage(a)
		t.queueTurn(a)
	}
}

// engage readies a subject for a turn.
func (t *runner) engage(a *resident) {
	a.scheduled, a.idle = true, false
	t.spares.Engage(&a.Subject)
}

func (t *runner) post(a *resident, e actor.Event) {
	if !a.gone {
		t.schedule(a)
		a.Mail().Add(e)
	}
}

// runTurn hands a subject its mail, and lets go of the lock while it acts. A closed runner gives each subject one last turn.
func (t *runner) runTurn(a *resident, s *scratch) {
	s.mail, *a.Mail() = *a.Mail(), actor.Mail{}
	s.serving, a.stirred, a.hurried = a, false, false
	if a.cutShort.Load() {
		a.cutShort.Store(false)
	}
	t.spares.Trade(&s.Scratch)
	if t.closed {
		t.remove(a)
		t.mu.Unlock()
		a.Abandon(&s.mail, &s.Scratch)
		s.Flush(false)
		t.mu.Lock()
		return
	}
	if t.now.IsZero() {
		t.now = t.Clock.Now()
	}
	s.Now = t.now
	t.mu.Unlock()
	how := a.Turn(&s.mail, &s.Scratch)
	s.flushAllButSteps()
	t.mu.Lock()
	t.addSteps(s)
	t.endTurn(a, how)
}

// claimTurn gives the caller a subject's turn, without its mail, if none is due.
// Otherwise it makes sure that one starts after now.
func (t *runner) claimTurn(a *resident) bool {
	if a.gone || a.scheduled {
		a.stirred = true
		return false
	}
	t.engage(a)
	return true
}

// endClaim ends a claimed turn. If the host has closed meanwhile its workers may be gone, so the last turn runs here.
func (t *runner) endClaim(a *resident, how actor.Ending, s *scratch) {
	if t.closed {
		t.runTurn(a, s)
	} else {
		t.endTurn(a, how)
	}
}

func (t *runner) endTurn(a *resident, how actor.Ending) {
	a.CountAnswered()
	if a.stirred || how == actor.EndReady {
		t.queueTurn(a)
		return
	}
	a.scheduled, a.hurried = false, false
	t.weighLater(a)
	if how == actor.EndEmpty || how == actor.EndBare {
		t.spares.Disengage(&a.Subject)
	}
	switch how {
	case actor.EndEmpty:
		t.remove(a)
	case actor.EndBare, actor.EndIdle:
		t.noteIdle(a)
		t.evictOverBudget()
	}
}
