package host

// schedule makes sure that a turn of the subject starts after now.
func (t *table) schedule(a *incarnation) {
	a.stirred = true
	if !a.scheduled {
		t.engage(a)
		t.host.turns.submit(a)
	}
}

// engage readies a subject for a turn.
func (t *table) engage(a *incarnation) {
	a.scheduled, a.idle = true, false
	if a.work != nil {
		return
	}
	if last := len(t.spareWork) - 1; last >= 0 {
		a.work, t.spareWork = t.spareWork[last], t.spareWork[:last]
	} else {
		a.work = new(work)
		a.reset()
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
	if note != nil {
		a.mail.notes = append(a.mail.notes, note)
	}
	t.schedule(a)
}

// claimTurn gives the caller a subject's turn, without its mail, if none is due.
// Otherwise it makes sure that one starts after now.
func (t *table) claimTurn(a *incarnation) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if a.gone || a.scheduled {
		a.stirred = true
		return false
	}
	t.engage(a)
	return true
}

// beginTurn hands a subject its mail. A closed table gives each subject one last turn.
func (t *table) beginTurn(a *incarnation) (_ mail, last bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	m := a.mail
	a.mail, a.cue, a.stirred = mail{}, nil, false
	if t.closed {
		t.remove(a)
	}
	return m, t.closed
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

func (t *table) endTurn(a *incarnation, how ending) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.afterTurn(a, how)
}

// endClaim ends a claimed turn. If the host has closed meanwhile its pool may be gone, so the last turn runs here.
func (t *table) endClaim(a *incarnation, how ending) {
	t.mu.Lock()
	closed := t.closed
	if !closed {
		t.afterTurn(a, how)
	}
	t.mu.Unlock()
	if closed {
		a.do()
	}
}

func (t *table) afterTurn(a *incarnation, how ending) {
	if a.stirred || how == endReady {
		t.host.turns.submit(a)
		return
	}
	a.scheduled = false
	if how == endEmpty || how == endBare {
		t.spareWork, a.work = append(t.spareWork, a.work), nil
	}
	switch how {
	case endEmpty:
		t.remove(a)
	case endBare, endIdle:
		t.noteIdle(a)
		t.evictOverBudget()
	}
}
