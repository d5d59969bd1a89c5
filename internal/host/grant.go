package host

// grant is the word of a key's shard that a commitment has its key. Through the inbox it
// would take another round, so the leader offers it to its own host first.
type grant struct {
	commitment string
	done       func(recorded bool)
	next       *grant
	flight     flight
}

// Grant has a subject that is held here record that a commitment was granted its key. It never blocks. If it
// returns true it calls done once, unless the host closes, and says whether such a step is saved. done must not block.
func (h *Host) Grant(subject, commitment string, done func(recorded bool)) bool {
	t := h.table(subject)
	t.mu.Lock()
	defer t.mu.Unlock()
	a := t.subjects.find(subject)
	if a == nil || t.closed || a.heldBy.Load() != t.Run.Load() {
		return false
	}
	t.schedule(a)
	a.mail.grants.push(&grant{commitment: commitment, done: done})
	return true
}

// stepGrant leaves a grant to the inbox if that holds anything, such as a wish to cancel, which must come first.
func (a *incarnation) stepGrant() bool {
	if a.grants.empty() {
		return false
	}
	g := a.grants.pop()
	c := a.view.Commitment(g.commitment)
	if !c.GetAwaitingKey() || c.EchoMs > 0 || a.view.Begins() || a.moreItems || a.wakesRead != a.wakes {
		g.done(false)
		return true
	}
	f := a.draftStep(g)
	a.draft.Grant(c.Id)
	a.takeOff(f)
	return true
}

// declineGrants ends a turn. No grant waits for a later one, since the inbox will do as well.
func (a *incarnation) declineGrants() {
	for !a.grants.empty() {
		a.grants.pop().done(false)
	}
}

// reportGrant says what became of a step, if it was for a grant.
func (f *flight) reportGrant(recorded bool) {
	if g, granting := f.cause.(*grant); granting {
		g.done(recorded)
	}
}
