package host

import "time"

// schedule makes sure that a turn of the subject starts after now. Until then, mail may be left with its work.
func (t *table) schedule(a *incarnation) {
	a.stirred, t.now = true, time.Time{}
	if !a.scheduled {
		t.engage(a)
		t.queueTurn(a)
	}
}

// engage readies a subject for a turn.
func (t *table) engage(a *incarnation) {
	a.scheduled, a.idle = true, false
	if a.work == nil {
		a.work = t.takeWork()
	}
}

// tell runs a note, which may be nil, in the subject's next turn. A subject
// that waits for a note stays in memory, so only needless ones are dropped.
func (a *incarnation) tell(note func()) {
	t := a.table
	t.mu.Lock()
	defer t.mu.Unlock()
	if a.gone {
		return
	}
	if t.schedule(a); note != nil {
		a.mail.notes = append(a.mail.notes, note)
	}
}

// runTurn hands a subject its mail, and lets go of the lock while it acts. A closed table gives each subject one last turn.
func (t *table) runTurn(a *incarnation, kit *kit) {
	m := a.mail
	a.mail, a.stirred = mail{}, false
	if a.cutShort.Load() {
		a.cutShort.Store(false)
	}
	t.lendDuties(a)
	if t.closed {
		t.remove(a)
		t.mu.Unlock()
		a.abandon(m, kit)
		t.mu.Lock()
		return
	}
	if t.now.IsZero() {
		t.now = t.Clock.Now()
	}
	kit.now = t.now
	t.mu.Unlock()
	how := a.takeTurn(m, kit)
	t.mu.Lock()
	t.endTurn(a, how)
}

// claimTurn gives the caller a subject's turn, without its mail, if none is due.
// Otherwise it makes sure that one starts after now.
func (t *table) claimTurn(a *incarnation) bool {
	if a.gone || a.scheduled {
		a.stirred = true
		return false
	}
	t.engage(a)
	t.lendDuties(a)
	return true
}

// ending is how a turn leaves its subject.
type ending uint8

const (
	endEmpty   ending = iota // It holds nothing worth keeping.
	endBare                  // It may leave memory, and needs no work.
	endIdle                  // It may leave memory.
	endWaiting               // It waits for an answer or an action.
	endReady                 // It has more to do at once.
)

// endClaim ends a claimed turn. If the host has closed meanwhile its crew may be gone, so the last turn runs here.
func (t *table) endClaim(a *incarnation, how ending, kit *kit) {
	if t.closed {
		t.runTurn(a, kit)
	} else {
		t.endTurn(a, how)
	}
}

func (t *table) endTurn(a *incarnation, how ending) {
	t.reclaimDuties(a)
	if a.stirred || how == endReady {
		t.queueTurn(a)
		return
	}
	// The next turn, or the next subject to have this work, is in no hurry.
	a.scheduled, a.mail.hurried = false, false
	t.weighLater(a)
	if how == endEmpty || how == endBare {
		t.spareWork.give(a.work)
		a.work = nil
	}
	switch how {
	case endEmpty:
		t.remove(a)
	case endBare, endIdle:
		t.noteIdle(a)
		t.evictOverBudget()
	}
}
